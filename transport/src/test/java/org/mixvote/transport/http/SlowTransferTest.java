package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerResponse;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bodies that arrive in parts, and take longer than the timeout in all. */
@Timeout(120)
class SlowTransferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int PART_COUNT = 65;
  private static final int PART_INTERVAL_MILLIS = 100;
  private static final String PART = "a".repeat(8192);
  private static final int BODY_BYTE_COUNT = PART_COUNT * PART.length();

  @AutoClose private final TestListener server = new TestListener();

  @Test
  void clientCompletesASlowDownloadButNotATrickle() {
    int port =
        server
            .vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    sendParts(
                        request.response().setChunked(true),
                        request.path().equals("/slow") ? PART : "a",
                        PART_COUNT))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    URI url = URI.create("http://127.0.0.1:" + port);
    try (HttpEndpoint endpoint = HttpEndpoint.open(server.vertx, url);
        HttpEndpoint trickler = HttpEndpoint.open(server.vertx, url)) {
      CompletableFuture<Response> slow =
          endpoint.downloadResource("/slow", BODY_BYTE_COUNT, TIMEOUT);
      CompletableFuture<Response> trickle =
          trickler.downloadResource("/trickle", BODY_BYTE_COUNT, TIMEOUT);
      CompletableFuture<Response> query = endpoint.get("/slow", BODY_BYTE_COUNT, TIMEOUT);

      assertThat(slow.join().getBody()).hasSize(BODY_BYTE_COUNT);
      assertThatThrownBy(trickle::join).hasRootCauseInstanceOf(TimeoutException.class);
      assertThatThrownBy(query::join).hasRootCauseInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void listenerCompletesASlowUploadAndASlowDownload() throws Exception {
    // The download must exceed the sockets' buffers by far.
    int downloadPartByteCount = 1 << 20;
    Response download = Response.ofBytes(new byte[PART_COUNT * downloadPartByteCount]);
    RequestLimit limit = new RequestLimit("blob", 2);
    server.router.addGet("/blob", limit, _ -> CompletableFuture.completedFuture(download));
    server.router.addPut(
        "/blob",
        BODY_BYTE_COUNT,
        limit,
        _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
    server.listener =
        HttpListener.start(
                server.vertx,
                new HttpServerOptions().setHost("127.0.0.1").setPort(0),
                server.router,
                new ListenerLimits(1, ListenerLimits.PUBLIC.connections(), 64, TIMEOUT))
            .join();
    Socket downloader = server.connectSocket("127.0.0.1");
    Socket uploader = server.connectSocket("127.0.0.1");

    assertThat(TestListener.requestHead(downloader, "GET /blob")).startsWith("HTTP/1.1 200");
    TestListener.sendRequest(uploader, "PUT /blob", "Content-Length: " + BODY_BYTE_COUNT);
    for (int index = 0; index < PART_COUNT; index++) {
      Thread.sleep(PART_INTERVAL_MILLIS);
      TestListener.sendText(uploader, PART);
      downloader.getInputStream().skipNBytes(downloadPartByteCount);
    }

    assertThat(TestListener.readHead(uploader)).startsWith("HTTP/1.1 204");
    assertThat(server.listener.getRefusalCounts()).containsEntry("slow_transfer", 0L);
  }

  @ParameterizedTest
  @CsvSource({"0, 10, 10, 20", "10240, 35, 0, 5", "1048576, 100, 20, 10", "16777216, 330, 0, 0"})
  void deadlineFollowsTheSizeAndTheLastProgress(
      int byteCount, long elapsedSeconds, long idleSeconds, long expectedSeconds) {
    long remainingNanos =
        TransferDeadline.computeRemainingNanos(
            Duration.ofSeconds(30),
            byteCount,
            Duration.ofSeconds(elapsedSeconds).toNanos(),
            Duration.ofSeconds(idleSeconds).toNanos());

    assertThat(Duration.ofNanos(remainingNanos)).hasSeconds(expectedSeconds);
  }

  private void sendParts(HttpServerResponse response, String part, int partCount) {
    if (partCount == 0) {
      response.end();
    } else if (!response.closed()) {
      response.write(part);
      server.vertx.setTimer(PART_INTERVAL_MILLIS, _ -> sendParts(response, part, partCount - 1));
    }
  }
}
