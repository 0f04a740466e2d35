package org.mixvote.client.status;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mixvote.client.query.ReplicaPool;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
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
