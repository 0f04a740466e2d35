package org.mixvote.replica.status;

import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.LeaseRecord;

/**
 * The expected time from a lease to its shuffle, from the steps so far.
 *
 * @param slowMs for a mixer with a waiver
 */
record StepDurations(double regularMs, double slowMs) {
  /** A step on 8 cores with 1 Gbit/s, which stands in until one has been measured. */
  private static final double REFERENCE_BASE_MS = 300;

  private static final double REFERENCE_MS_PER_BALLOT = 0.001;
  private static final int SLOW_FACTOR = 3;

  /** A step of more than this many usual ones is a fault, which predicts no later step. */
  static final int OUTLIER_FACTOR = 3;

  static StepDurations estimate(Cascade cascade) {
    List<LeaseRecord> steps =
        cascade.getLeaseHistory().stream()
            .filter(step -> step.endTimeMs().isPresent() && !step.hasExpired() && !step.isVoided())
            // The first step loads the input, and overlaps with no predecessor.
            .skip(1)
            .toList();
    double regularMs =
        computeMeanMs(listDurationsMs(cascade, steps, /* hasWaiver= */ false))
            .orElse(
                REFERENCE_BASE_MS + REFERENCE_MS_PER_BALLOT * cascade.getInput().getBallotCount());
    return new StepDurations(
        regularMs,
        computeMeanMs(listDurationsMs(cascade, steps, /* hasWaiver= */ true))
            .orElse(SLOW_FACTOR * regularMs));
  }

  double getDurationMs(Cascade cascade, TrusteeId holder) {
    return cascade.hasWaiver(holder) ? slowMs : regularMs;
  }

  private static List<Long> listDurationsMs(
      Cascade cascade, List<LeaseRecord> steps, boolean hasWaiver) {
    return steps.stream()
        .filter(step -> cascade.hasWaiver(step.lease().holder()) == hasWaiver)
        .map(step -> step.endTimeMs().orElseThrow() - step.lease().startTimeMs())
        .toList();
  }

  /** Two mixers overlap, so steps alternate between short and long, and only pairs are regular. */
  private static OptionalDouble computeMeanMs(List<Long> durationsMs) {
    if (durationsMs.size() < 2) {
      return durationsMs.stream().mapToLong(Long::longValue).average();
    }
    List<Double> pairMeansMs =
        IntStream.range(1, durationsMs.size())
            .mapToObj(index -> (durationsMs.get(index - 1) + durationsMs.get(index)) / 2.0)
            .sorted()
            .toList();
    // Times have the resolution of a tick, so a pair of short steps can take no time.
    double limitMs = OUTLIER_FACTOR * Math.max(1000, pairMeansMs.get(pairMeansMs.size() / 4));
    return pairMeansMs.stream()
        .mapToDouble(Double::doubleValue)
        .filter(meanMs -> meanMs <= limitMs)
        .average();
  }
}
