package org.mixvote.client.query;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Follows the mean latency of one kind of query, so that hedging adds no load to a slow board. */
final class HedgeDelay {
  private static final long MINIMUM_NANOS = Duration.ofMillis(350).toNanos();
  private static final long MAXIMUM_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int SAMPLE_COUNT = 16;
  private static final int MAXIMUM_EXPONENT = 4;

  private final AtomicLong meanNanos;

  HedgeDelay(Duration initialMean) {
    meanNanos = new AtomicLong(initialMean.toNanos());
  }

  /** Returns 1.5 times the mean, doubled {@code exponent} times if that is positive. */
  long getNanos(int exponent) {
    long delayNanos = Math.max(MINIMUM_NANOS, meanNanos.get() * 3 / 2);
    return Math.min(MAXIMUM_NANOS, delayNanos << Math.clamp(exponent, 0, MAXIMUM_EXPONENT));
  }

  /** Caps the sample, so that one very late reply does not delay the next hedges. */
  void recordLatency(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, getNanos(1));
    meanNanos.updateAndGet(mean -> mean + (sampleNanos - mean) / SAMPLE_COUNT);
  }
}
