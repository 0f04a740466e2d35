package org.mixvote.election.participant;

import static org.mixvote.election.json.Constraints.requireRange;
import static org.mixvote.election.json.Constraints.requireText;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;

/** An unresolved TCP endpoint, written {@code host:port} or {@code [IPv6]:port}. */
public record Address(String host, int port) {
  private static final int MAXIMUM_HOST_LENGTH = 253;

  public Address {
    requireText("host", host, MAXIMUM_HOST_LENGTH);
    requireRange("port", port, 1, 0xffff);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    String error = "address is '" + text + "', expected host:port or [IPv6]:port";
    try {
      return UrlAuthority.find(new URI("tcp://" + text))
          .filter(authority -> text.equals(authority.host() + ":" + authority.port()))
          .map(authority -> new Address(authority.getBareHost(), authority.port()))
          .orElseThrow(() -> new MalformedDataException(error));
    } catch (URISyntaxException exception) {
      throw new MalformedDataException(error, exception);
    }
  }

  /**
   * Returns the address that serves this one on {@code bindHost}, or on its own host by default.
   */
  public Address toListener(@Nullable String bindHost) {
    return bindHost == null ? this : new Address(bindHost, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
