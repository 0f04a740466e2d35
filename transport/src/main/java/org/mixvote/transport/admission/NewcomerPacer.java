package org.mixvote.transport.admission;

import java.time.Duration;

/**
 * Limits the rate of one event loop's newcomers to that of the voters whom it can serve to the end.
 * Most of a voter's cost comes after think times, so a loop that admitted newcomers whenever it was
 * idle would alternate between twice its capacity and nothing. Not thread-safe.
 *
 * <p>A voter's cost is a multiple of that of a resumed handshake, which measures the machine
 * whatever the certificate. There is no limit until voters have resumed sessions. The multiple
 * falls while only this limit delays newcomers, and rises while the processors do.
 */
final class NewcomerPacer {
  /** Measured on replicas that do not host the page; see journal/voter-overload.md. */
  private static final double VOTER_COST_FACTOR = 12;

  private static final double MINIMUM_CORRECTION = 0.25;
  private static final double MAXIMUM_CORRECTION = 1.3;

  /** The time constant of a rising rate, far above the two think times that its effect takes. */
  private static final long ADAPTATION_NANOS = Duration.ofMinutes(5).toNanos();

  /** With a ratio of 2, the waves of a first estimate that is too low last for minutes. */
  private static final int SLOWDOWN_RATIO = 8;

  /** Newcomers may spend the unused share of this much time at once. */
  private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();

  /** These two steps track the 20th percentile, which preemption and cold caches do not raise. */
  private static final double ESTIMATE_INCREASE = 1.005;

  private static final double ESTIMATE_DECREASE = 0.98;
  private static final double MINIMUM_HANDSHAKE_NANOS = 50_000;

  private final double costFactor;
  private double handshakeNanos;
  private double correction = 1;
  private long nextNewcomerNanos;

  NewcomerPacer(int processorCount, long nowNanos) {
    costFactor = computeCostFactor(processorCount);
    nextNewcomerNanos = nowNanos - BURST_NANOS;
  }

  /** Consensus and the other replicas' ballots take about one processor at any size. */
  static double computeCostFactor(int processorCount) {
    return VOTER_COST_FACTOR * (1 + 1.0 / Math.max(1, processorCount - 1));
  }

  /** Returns the time until the next newcomer may start, which is negative if it is unused. */
  long getDelayNanos(long nowNanos) {
    return nextNewcomerNanos - nowNanos;
  }

  /** Records the first flight of a returning voter's resumed handshake. */
  void recordResumption(long durationNanos) {
    double step = durationNanos > handshakeNanos ? ESTIMATE_INCREASE : ESTIMATE_DECREASE;
    handshakeNanos = Math.max(MINIMUM_HANDSHAKE_NANOS, handshakeNanos * step);
  }

  /** Charges a newcomer that starts while {@code queuedCount} others wait. */
  void recordNewcomer(long nowNanos, int queuedCount) {
    long intervalNanos = (long) (correction * costFactor * handshakeNanos);
    long creditNanos = Math.min(-getDelayNanos(nowNanos), BURST_NANOS);
    nextNewcomerNanos = nowNanos - creditNanos + intervalNanos;
    double change = 0;
    if (creditNanos < BURST_NANOS / 10) {
      // Only the limit delays newcomers.
      change = -1;
    } else if (queuedCount * intervalNanos > BURST_NANOS) {
      // The loop has had no time to spend its credit.
      change = SLOWDOWN_RATIO;
    }
    correction =
        Math.clamp(
            correction * (1 + change * intervalNanos / ADAPTATION_NANOS),
            MINIMUM_CORRECTION,
            MAXIMUM_CORRECTION);
  }
}
