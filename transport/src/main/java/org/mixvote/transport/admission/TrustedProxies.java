package org.mixvote.transport.admission;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import io.vertx.core.MultiMap;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.common.MalformedDataException;

/**
 * The reverse proxies that may state a client's address.
 *
 * @param header the only header that is read, because a proxy forwards the others as clients sent
 *     them
 */
public record TrustedProxies(List<Predicate<InetAddress>> networks, Header header) {
  public static final TrustedProxies NONE = new TrustedProxies(List.of(), Header.X_FORWARDED_FOR);

  private static final Pattern FOR_PARAMETER = Pattern.compile("(?i)\\s*for=\"?([^\";]*)");
  private static final Pattern ADDRESS_WITH_PORT =
      Pattern.compile("^(?:\\[([^\\]]*)]|([0-9.]+))(?::[\\w.-]+)?$");

  /** How a proxy states the address. */
  public enum Header {
    X_FORWARDED_FOR,
    /** RFC 7239. */
    FORWARDED,
    /** Version 1 or 2, before the TLS handshake. */
    PROXY_PROTOCOL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Parses {@code networks}, each an IP address with an optional prefix length. */
  public static TrustedProxies parse(List<String> networks, Header header) {
    return new TrustedProxies(networks.stream().map(TrustedProxies::parseNetwork).toList(), header);
  }

  static Optional<InetAddress> parseAddress(String text) {
    String literal = ADDRESS_WITH_PORT.matcher(text.strip()).replaceFirst("$1$2");
    return Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(literal));
  }

  boolean containsAddress(InetAddress address) {
    return networks.stream().anyMatch(network -> network.test(address));
  }

  /** Returns the last hop that is not a trusted proxy; a client can forge all earlier ones. */
  Optional<InetAddress> findClientAddress(MultiMap headers) {
    if (header == Header.PROXY_PROTOCOL) {
      return Optional.empty();
    }
    String hops = String.join(",", headers.getAll(header.toString()));
    for (String hop : splitFromEnd(hops, ',')) {
      Optional<InetAddress> address = parseHop(hop);
      if (address.filter(this::containsAddress).isEmpty()) {
        return address;
      }
    }
    return Optional.empty();
  }

  private Optional<InetAddress> parseHop(String hop) {
    if (header == Header.X_FORWARDED_FOR) {
      return parseAddress(hop);
    }
    return splitFromEnd(hop, ';').reversed().stream()
        .map(FOR_PARAMETER::matcher)
        .filter(Matcher::lookingAt)
        .findFirst()
        .flatMap(parameter -> parseAddress(parameter.group(1)));
  }

  /**
   * Splits at each {@code separator} outside a quoted string, last part first. It scans backwards,
   * so that a client's unclosed quote cannot affect what proxies append.
   */
  private static List<String> splitFromEnd(String text, char separator) {
    List<String> parts = new ArrayList<>();
    boolean isQuoted = false;
    int endIndex = text.length();
    for (int index = endIndex - 1; index >= 0; index--) {
      if (text.charAt(index) == '"') {
        isQuoted = !isQuoted || text.startsWith("\\", index - 1);
      } else if (text.charAt(index) == separator && !isQuoted) {
        parts.add(text.substring(index + 1, endIndex));
        endIndex = index;
      }
    }
    parts.add(text.substring(0, endIndex));
    return parts;
  }

  /** Parses {@code ADDRESS[/PREFIX]}. */
  public static Predicate<InetAddress> parseNetwork(String text) {
    String[] parts = text.split("/", 2);
    try {
      InetAddress network = InetAddress.ofLiteral(parts[0]);
      int byteCount = network.getAddress().length;
      int prefixLength = parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * byteCount;
      IpSubnetFilterRule rule =
          new IpSubnetFilterRule(network, prefixLength, IpFilterRuleType.ACCEPT);
      return address ->
          address.getAddress().length == byteCount
              && rule.matches(new InetSocketAddress(address, 0));
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException(
          "trusted proxy \"%s\" is not an IP address or a network such as 192.0.2.0/24"
              .formatted(text),
          exception);
    }
  }
}
