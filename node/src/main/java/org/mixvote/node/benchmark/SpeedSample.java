package org.mixvote.node.benchmark;

import java.time.Duration;

/** A short run of the benchmark. */
public final class SpeedSample {
  private static final int RUN_COUNT = 3;

  private SpeedSample() {}

  /** Returns the wall time to shuffle the ballots and to verify that shuffle, after a warm-up. */
  public static Duration measureCascadeStep(int ballotCount) {
    long fastestNanos = Long.MAX_VALUE;
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      StepTimer timer = BenchmarkRun.measureSteps(ballotCount);
      fastestNanos =
          Math.min(
              fastestNanos,
              timer.getWallNanoseconds(Step.SHUFFLE)
                  + timer.getWallNanoseconds(Step.VERIFY_SHUFFLE));
    }
    return Duration.ofNanos(fastestNanos);
  }
}
