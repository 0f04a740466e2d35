package org.mixvote.client.query;

import java.time.Duration;

/**
 * A token bucket that limits the rate of one query's retries, but never their number. Times are
 * {@link QueryClock} values. Not thread-safe.
 */
final class RetryBudget {
  static final Duration REFILL_INTERVAL = Duration.ofSeconds(2);

  private final long burstNanos;
  private long refillTime;

  /** Creates a full budget of {@code retryCount} retries. */
  RetryBudget(int retryCount, long now) {
    burstNanos = retryCount * REFILL_INTERVAL.toNanos();
    refillTime = now;
  }

  /** Returns the earliest time of the next retry. */
  long getRetryTime() {
    return refillTime + REFILL_INTERVAL.toNanos() - burstNanos;
  }

  void recordRetry(long now) {
    refillTime = Math.max(refillTime, now) + REFILL_INTERVAL.toNanos();
  }
}
