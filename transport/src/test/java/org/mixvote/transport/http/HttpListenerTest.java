package org.mixvote.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.ConnectionLimits;

class HttpListenerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Vertx VERTX = VertxFactory.createVertx(2);

  private final RequestLimit limit = new RequestLimit("test", 1);
  private final CompletableFuture<Request> suspendedRequest = new CompletableFuture<>();
  private final CompletableFuture<Response> suspendedResponse = new CompletableFuture<>();
  private final Router router =
      new Router()
          .addPost(
              "/echo",
              16,
              limit,
              request -> CompletableFuture.completedFuture(Response.ofBytes(request.getBody())))
          .addGet(
              "/items/:index/*rest",
              limit,
              RouteHandler.runOn(
                  Runnable::run,
                  request ->
                      Response.ofText(
                          request.getLongPathParameter("index")
                              + " "
                              + request.getPathParameter("rest")
                              + " "
                              + request.getLongQueryParameter("size", 7))))
          .addGet(
              "/suspend",
              limit,
              request -> {
                suspendedRequest.complete(request);
                return suspendedResponse;
              });

  @AfterAll
  static void closeVertx() {
    VERTX.close().await();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainingAnswersRequestsInFlightAndRefusesNewOnes(boolean usesHttp2)
      throws InterruptedException {
    HttpListener listener = startListener(createLimits(2, TIMEOUT, TIMEOUT));
    URI url = getUrl(listener);
    HttpEndpoint endpoint =
        usesHttp2 ? HttpEndpoint.openMultiplexed(VERTX, url) : HttpEndpoint.open(VERTX, url);
    CompletableFuture<Response> response = endpoint.get("/suspend", 99, TIMEOUT);
    suspendedRequest.join();

    Thread drainer =
        Thread.ofPlatform()
            .start(
                new FutureTask<>(
                    () -> {
                      listener.drainRequests(TIMEOUT);
                      return listener;
                    }));
    HttpStatusException refusal;
    do {
      refusal =
          (HttpStatusException)
              endpoint.get("/absent", 99, TIMEOUT).handle((_, failure) -> failure).join();
    } while (refusal.getStatusCode() == 404);
    assertThat(refusal.getErrorCode()).isEqualTo("stopping");
    assertThat(refusal.getRetryAfter()).isPresent();
    assertThat(drainer.join(Duration.ofMillis(100))).isFalse();
    suspendedResponse.complete(Response.ofText("receipt"));
    assertThat(drainer.join(TIMEOUT.dividedBy(2))).isTrue();
    listener.close();
    assertThat(response.join().getBody()).asString(UTF_8).isEqualTo("receipt");
  }

  @Test
  void servesRoutesAndJsonErrorsOverBothProtocols() {
    URI url = getUrl(startListener(ListenerLimits.PUBLIC));
    for (HttpEndpoint endpoint :
        List.of(HttpEndpoint.open(VERTX, url), HttpEndpoint.openMultiplexed(VERTX, url))) {
      assertThat(endpoint.get("/items/3/a/b?size=9", 99, TIMEOUT).join().getBody())
          .asString(UTF_8)
          .isEqualTo("3 a/b 9");
      assertError(endpoint.get("/items/-3/a", 99, TIMEOUT), 400, "malformed");
      assertError(endpoint.get("/items/3/a?size=%zz", 99, TIMEOUT), 400, "malformed");
      assertError(endpoint.get("/unknown", 99, TIMEOUT), 404, "not_found");
      assertError(endpoint.get("/echo", 99, TIMEOUT), 405, "method_not_allowed");
      assertError(endpoint.post("/echo", new byte[17], 99, TIMEOUT), 413, "body_too_large");
      assertError(endpoint.post("/echo", new byte[1 << 20], 99, TIMEOUT), 413, "body_too_large");
      assertThat(endpoint.post("/echo", new byte[16], 16, TIMEOUT).join().getBody()).hasSize(16);
      assertThatThrownBy(endpoint.post("/echo", new byte[16], 15, TIMEOUT)::join)
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("exceeds 15 bytes");
    }
    assertThat(limit.getActiveCount()).isZero();
  }

  @Test
  void refusesAndCountsRequestsBeyondTheLimit() throws IOException {
    HttpListener listener = startListener(ListenerLimits.PUBLIC);
    HttpEndpoint endpoint = HttpEndpoint.openMultiplexed(VERTX, getUrl(listener));
    CompletableFuture<Response> first = endpoint.get("/suspend", 99, TIMEOUT);
    suspendedRequest.join();
    try (Socket socket =
        sendText(listener, "GET /suspend HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")) {
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains("503", "retry-after: 1", "cache-control: no-store", "overloaded")
          .doesNotContain("access-control");
    }
    assertThat(limit.getRefusedCount()).isEqualTo(1);
    suspendedResponse.complete(Response.ofNoContent());
    assertThat(first.join().getStatusCode()).isEqualTo(204);
    assertThat(endpoint.get("/suspend", 99, TIMEOUT).join().getStatusCode()).isEqualTo(204);
  }

  @Test
  void disconnectsSlowSenderWhichHoldsNoPermit() throws IOException {
    HttpListener listener =
        startListener(createLimits(2, Duration.ofSeconds(2), Duration.ofHours(1)));
    try (Socket socket =
            sendText(listener, "POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nabc");
        HttpEndpoint endpoint = HttpEndpoint.open(VERTX, getUrl(listener))) {
      assertThat(endpoint.post("/echo", new byte[3], 9, TIMEOUT).join().getBody()).hasSize(3);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void discardsTheResponseOfAClientThatDoesNotRead() throws IOException, InterruptedException {
    int bodyByteCount = 16 << 20;
    HttpListener listener =
        startListener(createLimits(1, Duration.ofSeconds(1), Duration.ofHours(1)));
    try (Socket socket = sendText(listener, "GET /suspend HTTP/1.1\r\nHost: a\r\n\r\n")) {
      suspendedRequest.join();
      suspendedResponse.complete(Response.ofBytes(new byte[bodyByteCount]));
      while (limit.getActiveCount() > 0) {
        Thread.sleep(10);
      }
      // The only event loop answers this request after it has aborted the transfer.
      try (HttpEndpoint endpoint = HttpEndpoint.open(VERTX, getUrl(listener))) {
        assertError(endpoint.get("/unknown", 99, TIMEOUT), 404, "not_found");
      }
      assertThat(socket.getInputStream().readNBytes(bodyByteCount).length)
          .isLessThan(bodyByteCount);
    }
  }

  @Test
  void cancellingAllOtherStreamsKeepsTheConnectionOpen() throws InterruptedException {
    int cancelledCount = HttpListener.MAXIMUM_STREAM_COUNT - 2;
    CountDownLatch arrivals = new CountDownLatch(cancelledCount);
    router.addGet(
        "/stall",
        new RequestLimit("stall", cancelledCount),
        _ -> {
          arrivals.countDown();
          return new CompletableFuture<>();
        });
    URI url = getUrl(startListener(ListenerLimits.NODE));
    try (HttpEndpoint endpoint =
        HttpEndpoint.openNode(
            VERTX, url, new HttpClientOptions(), HttpListener.MAXIMUM_STREAM_COUNT)) {
      CompletableFuture<Response> remaining = endpoint.get("/suspend", 99, TIMEOUT);
      List<CompletableFuture<Response>> stalled =
          Stream.generate(() -> endpoint.get("/stall", 99, TIMEOUT)).limit(cancelledCount).toList();
      arrivals.await();

      stalled.forEach(response -> response.cancel(false));
      // The first request may overtake the resets; the second follows them.
      assertError(endpoint.get("/unknown", 99, TIMEOUT), 404, "not_found");
      assertError(endpoint.get("/unknown", 99, TIMEOUT), 404, "not_found");

      suspendedResponse.complete(Response.ofNoContent());
      assertThat(remaining.join().getStatusCode()).isEqualTo(204);
    }
  }

  @Test
  void disconnectsClientsThatSendNoCompleteRequest() throws IOException {
    HttpListener listener = startListener(createLimits(1, TIMEOUT, Duration.ofMillis(200)));
    for (String text : List.of("", "GET /echo HTTP/1.1\r\nHost:")) {
      try (Socket socket = sendText(listener, text)) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void refusesOversizedChunkedBody() throws IOException {
    String text =
        "POST /echo HTTP/1.1\r\nHost: a\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
            + "9\r\n123456789\r\n".repeat(2)
            + "0\r\n\r\n";
    try (Socket socket = sendText(startListener(ListenerLimits.PUBLIC), text)) {
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains("413", "body_too_large");
    }
  }

  @Test
  void answersPreflightWhenCrossOriginRequestsAreAllowed() throws IOException {
    router.allowCrossOriginRequests();
    try (Socket socket =
        sendText(
            startListener(ListenerLimits.PUBLIC),
            "OPTIONS /echo HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")) {
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains("204", "access-control-allow-origin: *");
    }
  }

  @Test
  void failsRequestAfterItsTimeout() {
    try (HttpEndpoint endpoint =
        HttpEndpoint.open(VERTX, getUrl(startListener(ListenerLimits.PUBLIC)))) {
      assertThatThrownBy(endpoint.get("/suspend", 99, Duration.ofMillis(100))::join)
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("100 ms");
    }
  }

  @Test
  void refusesPlainHttpOutsideLoopback() {
    HttpServerOptions options = new HttpServerOptions().setHost("0.0.0.0").setPort(0);
    assertThatThrownBy(HttpListener.start(VERTX, options, router, ListenerLimits.PUBLIC)::join)
        .hasMessageContaining("only on loopback");
  }

  private static ListenerLimits createLimits(
      int eventLoopCount, Duration transferTimeout, Duration idleTimeout) {
    return new ListenerLimits(
        eventLoopCount, new ConnectionLimits(64, 64, 64, idleTimeout), 64, transferTimeout);
  }

  private HttpListener startListener(ListenerLimits limits) {
    return HttpListener.start(
            VERTX, new HttpServerOptions().setHost("127.0.0.1").setPort(0), router, limits)
        .join();
  }

  private static URI getUrl(HttpListener listener) {
    return URI.create("http://127.0.0.1:" + listener.getPort());
  }

  private static Socket sendText(HttpListener listener, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static void assertError(
      CompletableFuture<Response> response, int statusCode, String errorCode) {
    assertThatThrownBy(response::join)
        .cause()
        .isInstanceOfSatisfying(
            HttpStatusException.class,
            error -> {
              assertThat(error.getStatusCode()).isEqualTo(statusCode);
              assertThat(error.getErrorCode()).isEqualTo(errorCode);
            });
  }
}
