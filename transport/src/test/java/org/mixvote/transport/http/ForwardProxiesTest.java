package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.net.ProxyOptions;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardProxiesTest {
  @ParameterizedTest
  @CsvSource({
    "http_proxy, http://proxy:3128/, http://mirror.test, HTTP proxy:3128",
    "HTTP_PROXY, web_proxy:3128, http://mirror.test, HTTP web_proxy:3128",
    "https_proxy, https://proxy, https://mirror.test, HTTPS proxy:443",
    "ALL_PROXY, socks5h://[fd00::1], https://mirror.test, SOCKS5 [fd00::1]:1080",
    "http_proxy, http://proxy:3128, https://mirror.test, direct",
    "http_proxy, '', http://mirror.test, direct",
    "all_proxy, http://proxy:3128, http://localhost:8080, direct",
    "all_proxy, http://proxy:3128, http://127.0.0.9, direct",
    "all_proxy, http://proxy:3128, http://[::1], direct"
  })
  void selectsTheProxyOfTheScheme(String variable, String value, String url, String expected) {
    assertThat(
            findProxy(Map.of(variable, value), url)
                .map(proxy -> proxy.getType() + " " + proxy.getHost() + ":" + proxy.getPort())
                .orElse("direct"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "*, mirror.test, false",
    "'other.test, MIRROR.test', mirror.test, false",
    "test, mirror.test., false",
    ".mirror.test, a.mirror.test, false",
    "*.test, mirror.test, false",
    "mirror.test:80, mirror.test, false",
    "'mirror.test,192.0.2.0/24', 192.0.2.7, false",
    "fd00::1, [fd00::1], false",
    "[fd00::1]:80, [fd00::1], false",
    "mirror.test:81, mirror.test, true",
    "ror.test, mirror.test, true",
    "'2.7,192.0.3.0/24', 192.0.2.7, true",
    "',', mirror.test, true"
  })
  void appliesNoProxy(String exclusions, String host, boolean expectsProxy) {
    Map<String, String> environment = Map.of("http_proxy", "proxy:3128", "no_proxy", exclusions);

    assertThat(findProxy(environment, "http://" + host).isPresent()).isEqualTo(expectsProxy);
  }

  @Test
  void decodesCredentials() {
    ProxyOptions proxy =
        findProxy(Map.of("http_proxy", "http://a%40b:p+%3A:w@web_proxy:1"), "http://mirror.test")
            .orElseThrow();

    assertThat(proxy.getUsername()).isEqualTo("a@b");
    assertThat(proxy.getPassword()).isEqualTo("p+::w");
  }

  @Test
  void namesAnInvalidVariableWithoutItsValue() {
    assertThatThrownBy(
            () -> findProxy(Map.of("http_proxy", "http://a:se cret@proxy"), "http://mirror.test"))
        .hasMessageStartingWith("http_proxy is invalid")
        .hasMessageNotContaining("cret")
        .hasNoCause();
  }

  private static Optional<ProxyOptions> findProxy(Map<String, String> environment, String url) {
    return new ForwardProxies(environment).findProxy(URI.create(url));
  }
}
