package org.mixvote.transport.http;

import io.netty.util.NetUtil;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.ProxyType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;
import org.mixvote.transport.admission.TrustedProxies;

/**
 * Finds the proxy for a public URL, in the JVM's properties or else in the variables {@code
 * http_proxy}, {@code https_proxy}, {@code all_proxy} and {@code no_proxy}, in either letter case.
 * A proxy cannot reach this machine's loopback, so that is never proxied.
 */
record ForwardProxies(Map<String, String> environment) {
  private static final int DEFAULT_SOCKS_PORT = 1080;

  Optional<ProxyOptions> findProxy(URI url) {
    UrlAuthority target = UrlAuthority.ofHttpUrl(url);
    String host = normalizeName(target.getBareHost());
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal == null
        ? host.equals("localhost")
        : literal.isLoopbackAddress() || literal.isAnyLocalAddress()) {
      return Optional.empty();
    }
    String scheme = url.getScheme().toLowerCase(Locale.ROOT);
    if (Stream.of(scheme + ".proxyHost", "socksProxyHost")
        .anyMatch(name -> System.getProperty(name) != null)) {
      return convertProxy(ProxySelector.getDefault().select(url).getFirst());
    }
    String exclusions = findVariable("no_proxy").map(environment::get).orElse("");
    return Arrays.stream(exclusions.split("[,\\s]+"))
            .anyMatch(entry -> matchesEntry(entry, host, literal, target.port()))
        ? Optional.empty()
        : findVariable(scheme + "_proxy").or(() -> findVariable("all_proxy")).map(this::parseProxy);
  }

  /** Returns the spelling of {@code name} that has a value. */
  private Optional<String> findVariable(String name) {
    return Stream.of(name, name.toUpperCase(Locale.ROOT))
        .filter(spelling -> !environment.getOrDefault(spelling, "").isBlank())
        .findFirst();
  }

  /** An entry is {@code *}, a network, or a domain with its subdomains and an optional port. */
  private static boolean matchesEntry(
      String entry, String host, @Nullable InetAddress literal, int port) {
    if (entry.equals("*")) {
      return true;
    }
    String pattern =
        NetUtil.isValidIpV6Address(entry) ? entry : entry.replaceFirst(":" + port + "$", "");
    if (literal == null) {
      return ("." + host).endsWith("." + normalizeName(pattern.replaceFirst("^\\*?\\.", "")));
    }
    try {
      return TrustedProxies.parseNetwork(pattern).test(literal);
    } catch (MalformedDataException _) {
      return false;
    }
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }

  private static Optional<ProxyOptions> convertProxy(Proxy proxy) {
    return proxy.address() instanceof InetSocketAddress address
        ? Optional.of(
            new ProxyOptions()
                .setType(proxy.type() == Proxy.Type.SOCKS ? ProxyType.SOCKS5 : ProxyType.HTTP)
                .setHost(address.getHostString())
                .setPort(address.getPort()))
        : Optional.empty();
  }

  private ProxyOptions parseProxy(String variable) {
    // The value may contain a password, so no message repeats it.
    MalformedDataException invalidValue =
        new MalformedDataException(
            variable + " is invalid, expected [http|https|socks5://][USER:PASSWORD@]HOST[:PORT]");
    String text = environment.getOrDefault(variable, "").strip();
    URI url;
    try {
      url = new URI(text.contains("://") ? text : "http://" + text);
    } catch (URISyntaxException _) {
      throw invalidValue;
    }
    ProxyType type =
        switch (String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT)) {
          case "http" -> ProxyType.HTTP;
          case "https" -> ProxyType.HTTPS;
          case "socks5", "socks5h" -> ProxyType.SOCKS5;
          default -> throw invalidValue;
        };
    UrlAuthority authority = UrlAuthority.find(url).orElseThrow(() -> invalidValue);
    authority =
        type == ProxyType.SOCKS5
            ? authority.withDefaultPort(DEFAULT_SOCKS_PORT)
            : UrlAuthority.ofHttpUrl(url);
    ProxyOptions options =
        new ProxyOptions().setType(type).setHost(authority.host()).setPort(authority.port());
    int userEnd = url.getRawAuthority().lastIndexOf('@');
    if (userEnd >= 0) {
      String[] credentials = url.getRawAuthority().substring(0, userEnd).split(":", 2);
      options
          .setUsername(decodeComponent(credentials[0]))
          .setPassword(credentials.length > 1 ? decodeComponent(credentials[1]) : "");
    }
    return options;
  }

  private static String decodeComponent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
