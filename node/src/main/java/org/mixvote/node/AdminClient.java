package org.mixvote.node;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.mixvote.election.participant.Address;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** Sends one request to the admin listener of the operator's own node. */
public final class AdminClient {
  private AdminClient() {}

  public static Response sendRequest(
      Address admin, Function<HttpEndpoint, CompletableFuture<Response>> request)
      throws IOException {
    Vertx vertx = VertxFactory.createVertx(1);
    try (HttpEndpoint endpoint = HttpEndpoint.open(vertx, URI.create("http://" + admin))) {
      return Futures.await(request.apply(endpoint));
    } catch (HttpStatusException refusal) {
      throw new IOException(refusal.getMessage(), refusal);
    } finally {
      vertx.close();
    }
  }
}
