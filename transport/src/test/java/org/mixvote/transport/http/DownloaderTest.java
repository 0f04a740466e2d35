package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.transport.VertxFactory;

class DownloaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final int port =
      vertx
          .createHttpServer()
          .requestHandler(this::answerRequest)
          .listen(0, "127.0.0.1")
          .await()
          .actualPort();
  private final Downloader downloader =
      new Downloader(
          vertx,
          HttpEndpoint.open(vertx, URI.create("http://localhost:" + port + "/board/")),
          url -> !url.getPath().equals("/forbidden"));

  @AfterEach
  void closeClient() {
    downloader.close();
    vertx.close().await();
  }

  @Test
  void followsRedirectsAndKeepsAskingCachesToRevalidate() throws IOException {
    assertThat(downloader.downloadCurrentFile("/moved", 100, TIMEOUT)).asString().isEqualTo("file");

    assertThat(requests)
        .containsExactly(
            "localhost /board/moved no-cache",
            "localhost /relative no-cache",
            "127.0.0.1 /store/a%2Fb?signature=c%3D no-cache");
  }

  @Test
  void followsARedirectWithUnescapedCharactersAndLargeHeaders() throws IOException {
    assertThat(downloader.revalidateFile("/gateway", 100, TIMEOUT)).asString().isEqualTo("file");

    assertThat(requests).endsWith("localhost /a%20b?token=c%7Cd no-cache");
  }

  @Test
  void copiesOnlyTheFinalBodyUnderALimitAboveTheIntRange() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    downloader.copyCurrentFile("/moved", 1L << 32, TIMEOUT, output);

    assertThat(output.toByteArray()).asString().isEqualTo("file");
    assertThatThrownBy(() -> downloader.copyCurrentFile("/moved", 3, TIMEOUT, output))
        .hasCauseInstanceOf(ResponseSizeException.class);
  }

  @Test
  void failedWriteEndsACopy() throws IOException {
    OutputStream output = OutputStream.nullOutputStream();
    output.close();

    assertThatThrownBy(() -> downloader.copyCurrentFile("/moved", 100, TIMEOUT, output))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Stream closed");
  }

  @Test
  void refusesEndlessFilteredAndForeignRedirects() {
    assertThat(getRefusal("/loop")).hasMessageContaining("redirects to loop");
    assertThat(requests).hasSize(11);
    assertThat(getRefusal("/filtered")).hasMessageContaining("redirects to /forbidden");
    assertThat(getRefusal("/foreign")).hasMessageContaining("redirects to file:");
    assertThat(requests).hasSize(13);
  }

  @Test
  void sendsNothingBeforeTheEndOfRetryAfter() {
    assertThat(getRefusal("/limited").getRetryAfter()).contains(Duration.ofSeconds(200));

    assertThat(getRefusal("/other").getRetryAfter().orElseThrow())
        .isBetween(Duration.ofSeconds(100), Duration.ofSeconds(201));
    assertThat(requests).hasSize(1);
  }

  @Test
  void refusesAPartialOrOversizedFile() {
    assertThat(getRefusal("/partial").getStatusCode()).isEqualTo(206);
    assertThatThrownBy(() -> downloader.downloadFile("/moved", 3, TIMEOUT))
        .hasCauseInstanceOf(ResponseSizeException.class);
  }

  private HttpStatusException getRefusal(String path) {
    return catchThrowableOfType(
        HttpStatusException.class, () -> downloader.downloadFile(path, 100, TIMEOUT));
  }

  private void answerRequest(HttpServerRequest request) {
    requests.add(
        request.authority().host()
            + " "
            + request.uri()
            + " "
            + request.getHeader("cache-control"));
    switch (request.path()) {
      case "/board/moved" -> sendRedirect(request, "../relative");
      case "/relative" ->
          sendRedirect(request, "//127.0.0.1:" + port + "/store/a%2Fb?signature=c%3D");
      case "/board/gateway" -> {
        request.response().putHeader("set-cookie", "session=" + "x".repeat(20_000));
        sendRedirect(request, "/a b?token=c|d");
      }
      case "/board/loop" -> sendRedirect(request, "loop");
      case "/board/filtered" -> sendRedirect(request, "/forbidden");
      case "/board/foreign" -> sendRedirect(request, "file:///absent");
      case "/board/partial" -> request.response().setStatusCode(206).end("fi");
      case "/board/limited" ->
          request
              .response()
              .setStatusCode(429)
              .putHeader("retry-after", "200")
              .end("a large error page".repeat(10_000));
      default -> request.response().end("file");
    }
  }

  private static void sendRedirect(HttpServerRequest request, String location) {
    request.response().setStatusCode(302).putHeader("location", location).end();
  }
}
