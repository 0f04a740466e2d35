package org.mixvote.trustee.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.mixvote.election.participant.TrusteeId;

/**
 * Releases a holder's chunks in order, with a fixed number in flight. TCP shares a link unevenly:
 * left to it, some stripes end after half the time and the slowest, which ends the transfer, after
 * twice the time. Thread-safe.
 */
final class ChunkPacer {
  private record Delivery(TrusteeId recipient, int sequenceNumber) {}

  private record Waiter(
      Delivery delivery, int priority, int recipientLimit, CompletableFuture<Void> release) {}

  private final int windowSize;
  private final Duration receiptTimeout;
  private final LongSupplier clockNanos;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<Delivery, Long> releaseTimesNanos = new HashMap<>();
  private boolean isStopped;

  /** A chunk without a receipt leaves the window after {@code receiptTimeout}. */
  ChunkPacer(int windowSize, Duration receiptTimeout, LongSupplier clockNanos) {
    this.windowSize = windowSize;
    this.receiptTimeout = receiptTimeout;
    this.clockNanos = clockNanos;
  }

  /**
   * Returns a future that succeeds when the chunk may be sent; lower priorities go first. It waits
   * while its recipient has {@code recipientLimit} chunks in flight, so that one who withholds
   * receipts cannot fill the window.
   */
  CompletableFuture<Void> awaitRelease(
      TrusteeId recipient, int sequenceNumber, int priority, int recipientLimit) {
    Waiter waiter =
        new Waiter(
            new Delivery(recipient, sequenceNumber),
            priority,
            recipientLimit,
            new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
      waiters.sort(Comparator.comparingInt(Waiter::priority));
    }
    releaseChunks();
    return waiter.release();
  }

  void recordReceipt(TrusteeId recipient, int sequenceNumber) {
    synchronized (this) {
      releaseTimesNanos.remove(new Delivery(recipient, sequenceNumber));
    }
    releaseChunks();
  }

  /** Releases every present and later chunk at once. */
  void stopPacing() {
    synchronized (this) {
      isStopped = true;
    }
    releaseChunks();
  }

  /** Must be called periodically, because only this notices the missing receipts. */
  void releaseChunks() {
    List<Waiter> released = new ArrayList<>();
    synchronized (this) {
      long nowNanos = clockNanos.getAsLong();
      releaseTimesNanos.values().removeIf(time -> nowNanos - time > receiptTimeout.toNanos());
      Iterator<Waiter> candidates = waiters.iterator();
      while (candidates.hasNext() && (isStopped || releaseTimesNanos.size() < windowSize)) {
        Waiter waiter = candidates.next();
        if (isStopped || countInFlight(waiter.delivery().recipient()) < waiter.recipientLimit()) {
          candidates.remove();
          released.add(waiter);
          releaseTimesNanos.put(waiter.delivery(), nowNanos);
        }
      }
    }
    released.forEach(waiter -> waiter.release().complete(null));
  }

  private long countInFlight(TrusteeId recipient) {
    return releaseTimesNanos.keySet().stream()
        .filter(delivery -> delivery.recipient().equals(recipient))
        .count();
  }
}
