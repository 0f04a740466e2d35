package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates one processor whose voters return twice, and whose newcomers never run out. */
class NewcomerPacerTest {
  private static final long HANDSHAKE_NANOS = 200_000;
  private static final long THINK_NANOS = Duration.ofSeconds(13).toNanos();
  private static final int PROCESSOR_COUNT = 8;
  private static final int INTERVAL_SECONDS = 5;

  private long busyNanos;
  private long elapsedNanos;
  private final NewcomerPacer pacer =
      new NewcomerPacer(PROCESSOR_COUNT, this::measureUtilization, 0);

  @Test
  void delaysNobodyUntilVotersHaveReturned() {
    for (int index = 0; index < 100_000; index++) {
      pacer.recordNewcomer(0);
    }

    assertThat(pacer.getDelayNanos(0)).isNegative();
  }

  @Test
  void stepOfOverloadCausesNoWaves() {
    assertThat(simulateCasts(1, 120)).allSatisfy(share -> assertThat(share).isGreaterThan(0.8));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 1.2})
  void findsTheCapacityFromAWrongEstimate(double relativeCost) {
    Double[] shares = simulateCasts(relativeCost, 900);

    assertThat(Arrays.copyOfRange(shares, shares.length - 24, shares.length))
        .allSatisfy(share -> assertThat(share).isGreaterThan(0.8));
  }

  /** The page of release 0.2.0 is a newcomer at three replicas. */
  @Test
  void findsAThreeTimesHigherCapacityWithinAMinute() {
    Double[] shares = simulateCasts(0.33, 180);

    assertThat(Arrays.copyOfRange(shares, 60 / INTERVAL_SECONDS, shares.length))
        .allSatisfy(share -> assertThat(share).isGreaterThan(0.8));
  }

  /**
   * Returns the casts of each interval from 30 s on, as a share of the capacity.
   *
   * @param relativeCost a voter's true cost divided by the pacer's first estimate
   */
  private Double[] simulateCasts(double relativeCost, int durationSeconds) {
    for (int index = 0; index < 1000; index++) {
      pacer.recordResumption(HANDSHAKE_NANOS);
    }
    long stepNanos =
        (long)
            (relativeCost * NewcomerPacer.computeCostFactor(PROCESSOR_COUNT) * HANDSHAKE_NANOS / 3);
    Deque<Long> signInTimes = new ArrayDeque<>();
    Deque<Long> castTimes = new ArrayDeque<>();
    Double[] shares = new Double[durationSeconds / INTERVAL_SECONDS];
    Arrays.fill(shares, 0.0);
    long intervalNanos = TimeUnit.SECONDS.toNanos(INTERVAL_SECONDS);
    for (long now = 0; now < shares.length * intervalNanos; now += stepNanos) {
      elapsedNanos += stepNanos;
      if (pollDueTime(castTimes, now)) {
        shares[(int) (now / intervalNanos)] += 3.0 * stepNanos / intervalNanos;
      } else if (pollDueTime(signInTimes, now)) {
        castTimes.add(now + THINK_NANOS);
      } else if (pacer.getDelayNanos(now) <= 0) {
        pacer.recordNewcomer(now);
        signInTimes.add(now + THINK_NANOS);
      } else {
        continue;
      }
      busyNanos += stepNanos;
    }
    return Arrays.copyOfRange(shares, 30 / INTERVAL_SECONDS, shares.length);
  }

  private double measureUtilization() {
    double utilization = (double) busyNanos / elapsedNanos;
    busyNanos = 0;
    elapsedNanos = 0;
    return utilization;
  }

  private static boolean pollDueTime(Deque<Long> times, long now) {
    return !times.isEmpty() && times.getFirst() <= now && times.poll() != null;
  }
}
