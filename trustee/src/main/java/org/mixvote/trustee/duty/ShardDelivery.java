package org.mixvote.trustee.duty;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.mixvote.crypto.decryption.DecryptionProof;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;

/**
 * Sends one shard of a decryption share to the replica of its index, then to the following ones.
 */
final class ShardDelivery {
  /** A shard that was not sent at once waits this fraction of the timeout for its slices. */
  private static final int FIRST_TIMEOUT_DIVISOR = 8;

  private final Publisher publisher;
  private final int replicaCount;
  private final Blob points;
  private final DecryptionProof proof;

  /**
   * By replica index. Earlier uploads continue, so a link too slow for the timeout still delivers.
   */
  private final Map<Integer, CompletableFuture<?>> uploads = new HashMap<>();

  private int nextReplicaIndex;
  private CompletableFuture<?> newestUpload = new CompletableFuture<>();
  private long timeoutStartUptimeMs;

  ShardDelivery(Publisher publisher, int replicaCount, int shardIndex, ProvenShare share) {
    this.publisher = publisher;
    this.replicaCount = replicaCount;
    this.points = BlobRecords.toBlob(share.share());
    this.proof = share.proof();
    this.nextReplicaIndex = shardIndex;
  }

  ShareShard getShard() {
    return new ShareShard(points.getReference(), proof);
  }

  void sendToNextReplica(BoardClock clock) throws InterruptedException {
    CompletableFuture<?> previous = uploads.get(nextReplicaIndex);
    newestUpload =
        previous == null || previous.isDone()
            ? publisher.sendBlob(nextReplicaIndex, points)
            : previous;
    uploads.put(nextReplicaIndex, newestUpload);
    nextReplicaIndex = (nextReplicaIndex + 1) % replicaCount;
    restartTimeout(clock);
  }

  boolean isUnsent() {
    return uploads.isEmpty();
  }

  void restartTimeout(BoardClock clock) {
    timeoutStartUptimeMs = clock.uptimeMs();
  }

  /**
   * While {@code isNeeded}, repeats failed uploads, and adds a recipient if the newest one is
   * unreachable or has had {@code timeoutMs} to combine. Without the repeats, transient failures
   * would split the shares between replicas, so that none could combine before the timeout.
   */
  void resendShard(BoardClock clock, long timeoutMs, BooleanSupplier isNeeded)
      throws InterruptedException {
    long delayMs = isUnsent() ? timeoutMs / FIRST_TIMEOUT_DIVISOR : timeoutMs;
    boolean isNextRecipientDue =
        newestUpload.isCompletedExceptionally()
            || clock.uptimeMs() - timeoutStartUptimeMs >= delayMs;
    for (Map.Entry<Integer, CompletableFuture<?>> upload : uploads.entrySet()) {
      if (upload.getValue().isCompletedExceptionally() && isNeeded.getAsBoolean()) {
        var _ = upload.setValue(publisher.sendBlob(upload.getKey(), points));
      }
    }
    if (isNextRecipientDue && isNeeded.getAsBoolean()) {
      sendToNextReplica(clock);
    }
  }

  /** Waits until the newest upload has ended, at most until {@code deadlineNanos}. */
  void awaitUpload(long deadlineNanos) throws InterruptedException {
    try {
      newestUpload.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // resendShard handles both.
    }
  }

  void cancelUploads() {
    uploads.values().forEach(upload -> upload.cancel(false));
  }
}
