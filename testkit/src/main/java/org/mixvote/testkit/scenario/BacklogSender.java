package org.mixvote.testkit.scenario;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Builds a backlog at replicas by sending them copies of ballots, which voters would otherwise
 * spread over all replicas. Replies are ignored. Thread-safe.
 */
final class BacklogSender implements AutoCloseable {
  /** Below the number of concurrent requests that one endpoint's connections allow. */
  private static final int REQUESTS_PER_ENDPOINT = 4096;

  private static final int MAXIMUM_RESPONSE_BYTE_COUNT = 1 << 16;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final Vertx vertx = VertxFactory.createVertx(3);
  private final Map<URI, HttpEndpoint> endpoints = new HashMap<>();
  private final Map<URI, Integer> requestCounts = new HashMap<>();

  synchronized void sendCopy(URI replicaUrl, Ballot ballot) {
    if (requestCounts.merge(replicaUrl, 1, Integer::sum) % REQUESTS_PER_ENDPOINT == 0) {
      endpoints.remove(replicaUrl);
    }
    var _ =
        endpoints
            .computeIfAbsent(replicaUrl, url -> HttpEndpoint.openMultiplexed(vertx, url))
            .post(
                "/v1/ballots",
                new BallotEntry(ballot).toEntry(),
                MAXIMUM_RESPONSE_BYTE_COUNT,
                REQUEST_TIMEOUT);
  }

  @Override
  public void close() {
    vertx.close();
  }
}
