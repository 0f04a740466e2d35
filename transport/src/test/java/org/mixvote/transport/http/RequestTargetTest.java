package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class RequestTargetTest {
  @AutoClose private final TestListener fixture = new TestListener();

  @ParameterizedTest
  @CsvSource({
    "/märz, /checkpoint, /m%C3%A4rz/checkpoint",
    "/m%C3%A4rz/, /checkpoint, /m%C3%A4rz/checkpoint",
    "/ma\u0308rz, /checkpoint, /ma%CC%88rz/checkpoint",
    "/да/🗳, /checkpoint, /%D0%B4%D0%B0/%F0%9F%97%B3/checkpoint",
    "/, /märz/?a=é+b, /m%C3%A4rz/?a=%C3%A9+b"
  })
  void nonAsciiCharactersArePercentEncodedWithoutNormalization(
      String basePath, String path, String expectedTarget) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        HttpEndpoint endpoint =
            HttpEndpoint.open(
                fixture.vertx,
                URI.create("http://127.0.0.1:" + server.getLocalPort() + basePath))) {
      var _ = endpoint.get(path, 0, Duration.ofMinutes(1));

      try (Socket connection = server.accept()) {
        assertThat(TestListener.readHead(connection))
            .startsWith("GET " + expectedTarget + " HTTP/1.1\r\n");
      }
    }
  }
}
