package org.mixvote.node.benchmark;

import java.time.Duration;
import org.mixvote.election.manifest.ShuffleScheme;

/** A short run of the benchmark. */
public final class SpeedSample {
  private static final int RUN_COUNT = 3;

  private SpeedSample() {}

  /** Returns the wall time to shuffle the ballots and to verify that shuffle, after a warm-up. */
  public static Duration measureCascadeStep(ShuffleScheme scheme, int ballotCount) {
    long fastestNanos = Long.MAX_VALUE;
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      StepTimer timer = BenchmarkRun.measureSteps(scheme, ballotCount);
      // Without commitments, the preparation depends on the input's id, so it is part of a turn.
      long preparationNanos =
          scheme.hasCommitments() ? 0 : timer.getWallNanoseconds(Step.PRECOMPUTE);
      fastestNanos =
          Math.min(
              fastestNanos,
              preparationNanos
                  + timer.getWallNanoseconds(Step.SHUFFLE)
                  + timer.getWallNanoseconds(Step.VERIFY_SHUFFLE));
    }
    return Duration.ofNanos(fastestNanos);
  }
}
