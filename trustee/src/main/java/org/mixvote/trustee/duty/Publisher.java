package org.mixvote.trustee.duty;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one path by which entries and blobs leave a trustee. It closes when the trustee stops. */
public final class Publisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);
  private static final Duration RESUBMISSION_INTERVAL = Duration.ofMillis(500);

  /** Shorter than restoring a quorum of replicas two at a time, which discards unlogged blobs. */
  private static final Duration ACKNOWLEDGEMENT_LIFETIME = Duration.ofSeconds(5);

  private final TrusteeBoard board;
  private final BooleanSupplier isStopped;

  /** Bounded by the number of entries that the election's rules allow one trustee. */
  private final Map<TrusteeMessage, Submission> submissions = new ConcurrentHashMap<>();

  private final Map<BlobReference, Long> acknowledgementTimesNanos = new ConcurrentHashMap<>();

  private record Submission(CompletableFuture<?> outcome, long startNanos) {
    boolean isRetryDue() {
      return outcome.isCompletedExceptionally()
          && System.nanoTime() - startNanos >= RESUBMISSION_INTERVAL.toNanos();
    }
  }

  public Publisher(TrusteeBoard board, BooleanSupplier isStopped) {
    this.board = board;
    this.isStopped = isStopped;
  }

  /**
   * Submits {@code message} without waiting, unless it is in flight or logged. A duty calls this
   * for every snapshot that lacks the message, so no replica's refusal is taken as final.
   */
  public void publishMessage(TrusteeMessage message) throws InterruptedException {
    requireRunning();
    Submission previous = submissions.get(message);
    if (previous != null) {
      if (!previous.isRetryDue()) {
        return;
      }
      LOGGER.warn(
          "{} is submitted again after: {}",
          message.getClass().getSimpleName(),
          previous.outcome().handle((_, failure) -> String.valueOf(failure)).join());
    }
    submissions.put(message, new Submission(board.submitMessage(message), System.nanoTime()));
  }

  void recordAcknowledgements(BlobReference reference) {
    acknowledgementTimesNanos.put(reference, System.nanoTime());
  }

  /** Tells whether the next submission of {@code message} needs a new upload of its blobs first. */
  boolean hasStaleAcknowledgements(TrusteeMessage message) {
    Submission previous = submissions.get(message);
    long nowNanos = System.nanoTime();
    return (previous == null || previous.isRetryDue())
        && message.getBlobs().stream()
            .mapToLong(blob -> acknowledgementTimesNanos.getOrDefault(blob.reference(), nowNanos))
            .allMatch(timeNanos -> nowNanos - timeNanos > ACKNOWLEDGEMENT_LIFETIME.toNanos());
  }

  CompletableFuture<StoredBlob> uploadBlob(Blob blob) throws InterruptedException {
    requireRunning();
    return board.uploadBlob(blob);
  }

  void announceSeed(Hash seed) throws InterruptedException {
    requireRunning();
    board.announceSeed(seed);
  }

  /** Sends nothing once the trustee has stopped. */
  void previewOutput(TrusteeId successor, Hash outputHash) {
    if (!isStopped.getAsBoolean()) {
      board.previewOutput(successor, outputHash);
    }
  }

  void sendAhead(Hash inputHash, Blob blob) throws InterruptedException {
    requireRunning();
    board.sendAhead(inputHash, blob);
  }

  CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) throws InterruptedException {
    requireRunning();
    return board.sendBlob(replicaIndex, blob);
  }

  boolean isStopped() {
    return isStopped.getAsBoolean();
  }

  private void requireRunning() throws InterruptedException {
    if (isStopped.getAsBoolean()) {
      throw new InterruptedException("the trustee has stopped");
    }
  }
}
