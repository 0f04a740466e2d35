package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UrlAuthorityTest {
  @ParameterizedTest
  @CsvSource({
    "http://vote_replica_1:8080/board, vote_replica_1, 8080",
    "https://replica.1.4f2a, replica.1.4f2a, 443",
    "http://3f4e1a2b9c0d, 3f4e1a2b9c0d, 80",
    "HTTPS://user@replica-0.vote_default.:1, replica-0.vote_default., 1",
    "http://[::1]:2, [::1], 2"
  })
  void readsHostAndPort(String url, String expectedHost, int expectedPort) {
    assertThat(UrlAuthority.ofHttpUrl(URI.create(url)))
        .isEqualTo(new UrlAuthority(expectedHost, expectedPort));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ftp://host",
        "http:///path",
        "http://a_b:port",
        "http://a_b:65536",
        "http://host:65536",
        "http://a..b",
        "http://a;b",
        "http://10.0.0.256:80",
        "host:80"
      })
  void refusesAnInvalidUrl(String url) {
    assertThat(UrlAuthority.isHttpUrl(URI.create(url))).isFalse();
  }
}
