package org.mixvote.client.voting;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.query.Attempt;
import org.mixvote.client.query.ReplicaPool;
import org.mixvote.client.query.ReplyCollector;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.http.Downloader;
import org.mixvote.transport.http.HttpStatusException;

/** Downloads the manifest whose hash is the pinned election id. */
public final class ManifestFetcher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  private ManifestFetcher() {}

  /**
   * Returns the manifest from any replica that has it. Fails the check {@code manifest.election_id}
   * if a majority serve another one, and otherwise with an {@code IOException} at the timeout.
   */
  public static CompletableFuture<Manifest> fetchManifest(
      Vertx vertx, List<URI> replicaUrls, Hash pinnedElectionId, Duration timeout) {
    ReplicaPool pool = new ReplicaPool(vertx, replicaUrls);
    CompletableFuture<Manifest> result = new CompletableFuture<>();
    AtomicReference<@Nullable VerificationException> mismatch = new AtomicReference<>();
    Set<URI> failedUrls = ConcurrentHashMap.newKeySet();
    Set<URI> mismatchedUrls = ConcurrentHashMap.newKeySet();
    ReplyCollector<Manifest> collector =
        response -> {
          if (!Json.isWellFormed(response.getBody())) {
            throw new HttpStatusException(502, "http_error", Downloader.FOREIGN_BODY_MESSAGE);
          }
          try {
            return Optional.of(Manifest.decode(response.getBody(), pinnedElectionId));
          } catch (VerificationException exception) {
            mismatch.set(exception);
            throw exception;
          }
        };
    // Once every replica has been tried, retrying cannot fix a mistyped election id.
    Consumer<Attempt> mismatchDetector =
        attempt -> {
          if (!attempt.outcome().equals("ok")) {
            failedUrls.add(attempt.replicaUrl());
          }
          if (attempt.outcome().equals("invalid_response")) {
            mismatchedUrls.add(attempt.replicaUrl());
          }
          VerificationException exception = mismatch.get();
          if (exception != null
              && failedUrls.containsAll(replicaUrls)
              && mismatchedUrls.size() > failedUrls.size() / 2) {
            result.completeExceptionally(exception);
          }
        };
    var _ =
        pool.runQuery(
                endpoint ->
                    endpoint.get(
                        "/" + BoardPaths.MANIFEST, Manifest.MAXIMUM_BYTE_COUNT, REQUEST_TIMEOUT),
                collector,
                timeout,
                mismatchDetector)
            .thenApply(result::complete)
            .exceptionally(result::completeExceptionally);
    return result.whenComplete((_, _) -> pool.close());
  }
}
