package org.mixvote.client.board;

import java.time.Duration;

/** The recent latency, load and failures of one server. Thread-safe. */
final class ServerStatistics {
  /** Pessimistic, so that a client connects to more servers only when those in use are busy. */
  private static final long UNKNOWN_LATENCY_NANOS = Duration.ofMillis(500).toNanos();

  private static final long EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

  private long latencyNanos;
  private long latencyExpiryNanos = System.nanoTime();
  private long suspicionExpiryNanos = System.nanoTime();
  private int activeCount;

  synchronized void recordStart() {
    activeCount++;
  }

  synchronized void recordEnd() {
    activeCount--;
  }

  synchronized void recordLatency(long sampleNanos) {
    latencyNanos =
        hasExpired(latencyExpiryNanos) ? sampleNanos : (3 * latencyNanos + sampleNanos) / 4;
    latencyExpiryNanos = System.nanoTime() + EXPIRY_NANOS;
  }

  /** Records a failure, or a response that came later than that of a hedged request. */
  synchronized void recordSuspicion() {
    suspicionExpiryNanos = System.nanoTime() + EXPIRY_NANOS;
  }

  /**
   * Records a timely response to a call of {@code startNanos}. A later suspicion stays, so that a
   * server cannot cover each stalled call with another one that it answers.
   */
  synchronized void clearSuspicion(long startNanos) {
    if (startNanos - (suspicionExpiryNanos - EXPIRY_NANOS) > 0) {
      suspicionExpiryNanos = System.nanoTime();
    }
  }

  synchronized long getRemainingSuspicionNanos() {
    return suspicionExpiryNanos - System.nanoTime();
  }

  synchronized boolean isSuspected() {
    return !hasExpired(suspicionExpiryNanos);
  }

  synchronized long getLatencyNanos() {
    return hasExpired(latencyExpiryNanos) ? UNKNOWN_LATENCY_NANOS : latencyNanos;
  }

  /** Returns a cost that is lowest for the server expected to answer one more request first. */
  synchronized long estimateCost() {
    return getLatencyNanos() * (activeCount + 1) + (isSuspected() ? EXPIRY_NANOS : 0);
  }

  private static boolean hasExpired(long expiryNanos) {
    return System.nanoTime() - expiryNanos >= 0;
  }
}
