package org.mixvote.testkit.node;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;

/** Sends requests under a node's key that its own clients would not send. */
final class NodeRequests {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private NodeRequests() {}

  /**
   * Posts to the node listener of each of {@code peers}, waits for all, and returns the failures.
   */
  static List<Throwable> postToAll(
      NodeContext context, List<TrusteeId> peers, String path, Function<TrusteeId, byte[]> bodies) {
    Vertx vertx = VertxFactory.createVertx(1);
    List<HttpEndpoint> endpoints = new ArrayList<>();
    try {
      NodeTls tls =
          new NodeTls(context.getKey().getSigningKey(), context.getManifest().getElectionId());
      List<CompletableFuture<Optional<Throwable>>> failures = new ArrayList<>();
      for (TrusteeId peer : peers) {
        HttpClientOptions options =
            tls.configureClient(
                new HttpClientOptions(), context.getManifest().getIdentity(peer).signingKey());
        endpoints.add(
            HttpEndpoint.open(vertx, context.getAddresses().getNodeUrl(peer), options, 1));
        failures.add(
            endpoints
                .getLast()
                .post(path, bodies.apply(peer), Receipt.MAXIMUM_BYTE_COUNT, REQUEST_TIMEOUT)
                .handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrap)));
      }
      return failures.stream().flatMap(failure -> failure.join().stream()).toList();
    } finally {
      endpoints.forEach(HttpEndpoint::close);
      vertx.close();
    }
  }
}
