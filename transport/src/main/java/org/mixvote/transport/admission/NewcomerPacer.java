package org.mixvote.transport.admission;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the rate of one event loop's newcomers to that of the voters whom it can serve to the end.
 * Most of a voter's cost comes after think times, so a loop that admitted newcomers whenever it was
 * idle would alternate between twice its capacity and nothing. Not thread-safe.
 *
 * <p>The limit is the higher of two rates. The measured one is a sustained rate of newcomers,
 * divided by the utilization of the processors, so it follows any mix of voters, watchers and
 * checkers. The estimated one covers a step from a low load. It takes a voter's cost as a multiple
 * of a resumed handshake's, and there is no limit until voters have resumed sessions.
 */
final class NewcomerPacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(NewcomerPacer.class);

  /** Measured on replicas that do not host the page; see journal/decisions/voter-overload.md. */
  private static final double VOTER_COST_FACTOR = 12;

  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** A rate counts as sustained after this many windows, which exceed two short think times. */
  private static final int WINDOW_COUNT = 4;

  /** The measured rate keeps this fraction for each window that does not confirm it. */
  private static final double RATE_RETENTION = 0.95;

  /**
   * A higher utilization counts as this one. Larger batches make room, and other work may cause it,
   * so the limit stays somewhat above the sustained rate.
   */
  private static final double HIGH_UTILIZATION = 0.9;

  /**
   * Above that utilization the estimated rate counts with this factor, which corrects one that is
   * too high.
   */
  private static final double ESTIMATE_DISCOUNT = 0.8;

  /** Newcomers may spend the unused share of this much time at once. */
  private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();

  /** These two steps track the 20th percentile, which preemption and cold caches do not raise. */
  private static final double ESTIMATE_INCREASE = 1.005;

  private static final double ESTIMATE_DECREASE = 0.98;
  private static final double MINIMUM_HANDSHAKE_NANOS = 50_000;

  private final int processorCount;
  private final DoubleSupplier utilizationMeter;

  /** Like all rates here, in newcomers a nanosecond. */
  private final double[] windowRates = new double[WINDOW_COUNT];

  private int windowIndex;
  private int windowNewcomerCount;
  private long windowStartNanos;
  private double utilization;
  private double measuredRate;
  private double handshakeNanos;
  private long nextNewcomerNanos;

  /** {@code utilizationMeter} returns the processors' utilization since its last call. */
  NewcomerPacer(int processorCount, DoubleSupplier utilizationMeter, long nowNanos) {
    this.processorCount = processorCount;
    this.utilizationMeter = utilizationMeter;
    windowStartNanos = nowNanos;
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

  void recordNewcomer(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(nowNanos);
    }
    windowNewcomerCount++;
    double intervalNanos = 1 / Math.max(measuredRate, estimateRate());
    long creditNanos = Math.min(-getDelayNanos(nowNanos), BURST_NANOS);
    nextNewcomerNanos = nowNanos - creditNanos + (long) intervalNanos;
  }

  private double estimateRate() {
    double discount = utilization > HIGH_UTILIZATION ? ESTIMATE_DISCOUNT : 1;
    return discount / computeCostFactor(processorCount) / handshakeNanos;
  }

  private void closeWindow(long nowNanos) {
    double durationNanos = (double) (nowNanos - windowStartNanos);
    utilization = utilizationMeter.getAsDouble();
    windowRates[windowIndex] = windowNewcomerCount / durationNanos;
    windowIndex = (windowIndex + 1) % WINDOW_COUNT;
    measuredRate *= RATE_RETENTION;
    if (utilization > 0) {
      double sustainedRate = Arrays.stream(windowRates).min().orElseThrow();
      measuredRate =
          Math.max(measuredRate, sustainedRate / Math.min(utilization, HIGH_UTILIZATION));
    }
    LOGGER.debug(
        "utilization {}%; newcomers a second: {} admitted, limit {} measured and {} estimated",
        Math.round(100 * utilization),
        Math.round(1e9 * windowNewcomerCount / durationNanos),
        Math.round(1e9 * measuredRate),
        Math.round(1e9 * estimateRate()));
    windowNewcomerCount = 0;
    windowStartNanos = nowNanos;
  }
}
