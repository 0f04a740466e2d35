package org.mixvote.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.json.JsonObject;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class InvalidRequestTest {
  @AutoClose private final TestListener server = new TestListener();

  @BeforeEach
  void startListener() {
    server.router.allowCrossOriginRequests();
    server.startListener(new HttpServerOptions());
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP_1_1, 5000, 1, 414, uri_too_long",
    "HTTP_1_1, 1, 9000, 431, headers_too_large",
    "HTTP_2, 9000, 1, 414, uri_too_long",
    "HTTP_2, 1, 9000, 431, headers_too_large"
  })
  void oversizedHeadGetsAJsonErrorThatAPageCanRead(
      HttpVersion version, int queryLength, int headerLength, int statusCode, String errorCode) {
    HttpClient client =
        server.vertx.createHttpClient(
            new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));

    Map.Entry<HttpClientResponse, Buffer> result =
        client
            .request(
                HttpMethod.GET,
                server.listener.getPort(),
                "127.0.0.1",
                "/?" + "a".repeat(queryLength))
            .compose(
                request ->
                    request
                        .putHeader("cookie", "a".repeat(headerLength))
                        .send()
                        .compose(head -> head.body().map(body -> Map.entry(head, body))))
            .await();

    assertThat(result.getKey().statusCode()).isEqualTo(statusCode);
    assertThat(result.getKey().getHeader("access-control-allow-origin")).isEqualTo("*");
    assertThat(new JsonObject(result.getValue()).getString("error")).isEqualTo(errorCode);
    client.close().await();
  }

  @Test
  void clientThatExpectsContinueIsAskedForItsBody() throws Exception {
    server.router.addPost(
        "/upload",
        1,
        new RequestLimit("upload", 1, 1),
        _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
    Socket socket = server.connectSocket("127.0.0.1");

    assertThat(
            TestListener.requestHead(
                socket, "POST /upload", "Expect: 100-continue\r\nContent-Length: 1"))
        .startsWith("HTTP/1.1 100");
    TestListener.sendText(socket, "a");
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 204");
    assertThat(
            TestListener.requestHead(
                server.connectSocket("127.0.0.1"),
                "POST /upload",
                "Expect: 100-continue\r\nContent-Length: 2"))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void unparsableHeadGetsAJsonErrorAndEndsTheConnection() throws Exception {
    Socket socket = server.connectSocket("127.0.0.1");

    assertThat(TestListener.requestHead(socket, "GET /", "Content-Length: many"))
        .startsWith("HTTP/1.1 400")
        .contains("access-control-allow-origin: *");
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .startsWith("{\"error\":\"malformed\"");
  }
}
