package org.mixvote.cli;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import org.mixvote.transport.VertxFactory;

/** Forwards requests to a replica, but never lets it collect its peers' statements. */
final class NonCollectingProxy implements AutoCloseable {
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final HttpClient client = vertx.createHttpClient();
  private final URI replicaUrl;
  private final HttpServer server;

  NonCollectingProxy(URI replicaUrl) {
    this.replicaUrl = replicaUrl;
    server =
        vertx
            .createHttpServer()
            .requestHandler(this::forwardRequest)
            .listen(0, "127.0.0.1")
            .await();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.actualPort());
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private void forwardRequest(HttpServerRequest request) {
    String target =
        request.uri().replace("?collect=true&", "?").replaceFirst("[?&]collect=true", "");
    request
        .body()
        .compose(
            body ->
                client
                    .request(request.method(), replicaUrl.getPort(), replicaUrl.getHost(), target)
                    .compose(forwarded -> forwarded.send(body))
                    .onSuccess(response -> request.response().setStatusCode(response.statusCode()))
                    .compose(HttpClientResponse::body))
        .onSuccess(request.response()::end)
        .onFailure(_ -> request.response().setStatusCode(502).end());
  }
}
