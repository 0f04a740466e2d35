package org.mixvote.common;

import java.net.URI;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The host and port of a URL. {@link URI#getHost} follows RFC 2396, and returns null for names that
 * containers use, such as {@code vote_replica_1} and {@code replica.1}.
 *
 * @param host a name, an IPv4 address, or an IPv6 address in brackets
 * @param port the URL's port, or -1 if it has none
 */
public record UrlAuthority(String host, int port) {
  private static final int MAXIMUM_PORT = 0xffff;

  /** Digits and dots alone are a mistyped IPv4 address. */
  private static final Pattern NAME_AND_PORT =
      Pattern.compile("(?:[^@]*@)?(?![0-9.]+(?::|$))((?:[\\w-]++\\.?+)++)(?::([0-9]{1,5}))?");

  public static Optional<UrlAuthority> find(URI url) {
    Optional<UrlAuthority> authority =
        url.getHost() == null
            ? parseName(Objects.requireNonNullElse(url.getRawAuthority(), ""))
            : Optional.of(new UrlAuthority(url.getHost(), url.getPort()));
    return authority.filter(value -> value.port() <= MAXIMUM_PORT);
  }

  /** Returns whether {@code url} has the scheme http or https, and a valid authority. */
  public static boolean isHttpUrl(URI url) {
    return String.valueOf(url.getScheme()).matches("(?i)https?") && find(url).isPresent();
  }

  /** Returns the authority of an http or https URL, with the scheme's default port. */
  public static UrlAuthority ofHttpUrl(URI url) {
    if (!isHttpUrl(url)) {
      throw new MalformedDataException(
          "URL " + url + " must start with http://HOST or https://HOST");
    }
    return find(url)
        .orElseThrow()
        .withDefaultPort("https".equalsIgnoreCase(url.getScheme()) ? 443 : 80);
  }

  public UrlAuthority withDefaultPort(int defaultPort) {
    return port < 0 ? new UrlAuthority(host, defaultPort) : this;
  }

  /** Returns the host without the brackets of an IPv6 address. */
  public String getBareHost() {
    return host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
  }

  private static Optional<UrlAuthority> parseName(String authority) {
    Matcher match = NAME_AND_PORT.matcher(authority);
    return match.matches()
        ? Optional.of(
            new UrlAuthority(
                match.group(1), match.group(2) == null ? -1 : Integer.parseInt(match.group(2))))
        : Optional.empty();
  }
}
