package org.mixvote.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mixvote.transport.VertxFactory;

class UnreferencedEndpointTest {
  @Test
  void aQueuedRequestSurvivesTheCollectionOfItsEndpoint() {
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      CompletableFuture<HttpServerRequest> request = new CompletableFuture<>();
      int port =
          vertx
              .createHttpServer()
              .requestHandler(
                  next -> {
                    if (!request.complete(next)) {
                      next.response().end("ok");
                    }
                  })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      CompletableFuture<Response> response = sendQueuedRequest(vertx, port);
      HttpServerRequest received = request.join();

      System.gc();
      vertx.setTimer(500, _ -> received.response().end("ok"));

      assertThat(response.join().getBody()).asString(UTF_8).isEqualTo("ok");
    } finally {
      vertx.close().await();
    }
  }

  /** Sends two requests on one connection, and returns the response to the second. */
  private static CompletableFuture<Response> sendQueuedRequest(Vertx vertx, int port) {
    HttpEndpoint endpoint =
        HttpEndpoint.open(
            vertx, URI.create("http://127.0.0.1:" + port), new HttpClientOptions(), 1);
    var _ = endpoint.get("/", 100, Duration.ofSeconds(60));
    return endpoint.get("/", 100, Duration.ofSeconds(60));
  }
}
