package org.mixvote.trustee.relay;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Delays the failure of a holder's delivery while its link is busy relaying. That failure starts a
 * direct upload, with which faulty replicas could otherwise take the link from the relay. They can
 * keep it busy only with the few copies that the {@link StripePlan} gives them. Thread-safe.
 */
final class FallbackGate {
  private final long busyChunkCount;
  private final Executor intervalTimer;
  private final AtomicInteger sentChunkCount = new AtomicInteger();

  /** {@code intervalTimer} runs each task after one interval. */
  FallbackGate(long busyChunkCount, Executor intervalTimer) {
    this.busyChunkCount = busyChunkCount;
    this.intervalTimer = intervalTimer;
  }

  /** The link is busy at the rate of one copy of {@code chunkCount} for each request timeout. */
  static FallbackGate create(int chunkCount, Duration interval) {
    return new FallbackGate(
        Math.ceilDiv(chunkCount * interval.toMillis(), RelayPeers.REQUEST_TIMEOUT.toMillis()),
        CompletableFuture.delayedExecutor(
            interval.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
  }

  void recordSentChunk() {
    sentChunkCount.incrementAndGet();
  }

  /**
   * Returns the result of {@code announcement}, with a {@link #delayFailure delayed} failure. It is
   * repeated meanwhile, because one that was sent ahead can time out before its lease.
   */
  <T> CompletableFuture<T> awaitDelivery(Supplier<CompletableFuture<T>> announcement) {
    return announcement
        .get()
        .exceptionallyCompose(
            failure -> {
              CompletableFuture<T> result = delayFailure(failure);
              repeatAnnouncement(announcement, result);
              return result;
            });
  }

  private <T> void repeatAnnouncement(
      Supplier<CompletableFuture<T>> announcement, CompletableFuture<T> result) {
    intervalTimer.execute(
        () -> {
          if (!result.isDone()) {
            var _ =
                announcement
                    .get()
                    .thenAccept(result::complete)
                    .whenComplete((_, _) -> repeatAnnouncement(announcement, result));
          }
        });
  }

  /** Returns a future that fails with {@code failure} after the first interval that is not busy. */
  <T> CompletableFuture<T> delayFailure(Throwable failure) {
    int startCount = sentChunkCount.get();
    return CompletableFuture.supplyAsync(() -> sentChunkCount.get() - startCount, intervalTimer)
        .thenCompose(
            count ->
                count >= busyChunkCount
                    ? delayFailure(failure)
                    : CompletableFuture.failedFuture(failure));
  }
}
