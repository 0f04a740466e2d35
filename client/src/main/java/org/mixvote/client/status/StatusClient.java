package org.mixvote.client.status;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mixvote.client.query.ReplicaPool;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.state.Phase;
import org.mixvote.transport.http.HttpEndpoint;

/** Reads the status document. */
public final class StatusClient {
  private StatusClient() {}

  public static CompletableFuture<ElectionStatus> fetchStatus(
      HttpEndpoint endpoint, Duration timeout) {
    return endpoint
        .get(ElectionStatus.PATH, ElectionStatus.MAXIMUM_BYTE_COUNT, timeout)
        .thenApply(response -> ElectionStatus.fromJson(response.getBody()));
  }

  /** Returns the status from the first of {@code replicaUrls} to answer for {@code electionId}. */
  public static CompletableFuture<ElectionStatus> fetchAnyStatus(
      Vertx vertx, List<URI> replicaUrls, Hash electionId, Duration timeout) {
    ReplicaPool pool = new ReplicaPool(vertx, replicaUrls);
    return pool.fetchDocument(
            ElectionStatus.PATH,
            ElectionStatus.MAXIMUM_BYTE_COUNT,
            json -> requireElection(ElectionStatus.fromJson(json), electionId),
            timeout)
        .whenComplete((_, _) -> pool.close());
  }

  /**
   * Asks all of {@code replicaUrls} at once, and tells whether any claims that the election has
   * finished. A replica that is stale, silent or failing cannot hide another's claim.
   */
  public static CompletableFuture<Boolean> isFinishedAtAnyReplica(
      Vertx vertx, List<URI> replicaUrls, Hash electionId, Duration timeout) {
    List<HttpEndpoint> endpoints =
        replicaUrls.stream().map(url -> HttpEndpoint.open(vertx, url)).toList();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Consumer<ElectionStatus> statusListener =
        status -> {
          if (requireElection(status, electionId).phase().equalsIgnoreCase(Phase.FINISHED.name())) {
            result.complete(true);
          }
        };
    var _ =
        CompletableFuture.allOf(
                endpoints.stream()
                    .map(endpoint -> fetchStatus(endpoint, timeout).thenAccept(statusListener))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(false));
    return result.whenComplete((_, _) -> endpoints.forEach(HttpEndpoint::close));
  }

  /** Returns {@code status} if it describes the election {@code electionId}. */
  public static ElectionStatus requireElection(ElectionStatus status, Hash electionId) {
    if (!status.electionId().equals(electionId.toHex())) {
      throw new VerificationException(
          "status.election_id",
          "the replica serves election %.64s, expected %s"
              .formatted(status.electionId(), electionId));
    }
    return status;
  }
}
