package org.mixvote.trustee.duty;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.math.Point;

/**
 * Holds the re-encryption factors of one election key and generation. They stay in memory: they
 * reveal the permutation, and a restarted trustee recomputes them from its key file.
 */
final class FactorCache {
  private final DutyContext context;
  private volatile @Nullable ShuffleFactors cachedFactors;

  FactorCache(DutyContext context) {
    this.context = context;
  }

  /** Returns the cached factors, after replacing those of any other key or generation. */
  synchronized ShuffleFactors prepareFactors(Point electionKey, int generation) {
    return findFactors(electionKey, generation)
        .orElseGet(() -> computeFactors(electionKey, generation));
  }

  /** Returns the cached factors if they match. It never waits for a computation. */
  Optional<ShuffleFactors> findFactors(Point electionKey, int generation) {
    return Optional.ofNullable(cachedFactors)
        .filter(factors -> factors.getGeneration() == generation)
        .filter(factors -> factors.getElectionKey().equals(electionKey));
  }

  void discardFactors() {
    cachedFactors = null;
  }

  private ShuffleFactors computeFactors(Point electionKey, int generation) {
    discardFactors();
    StepTimer timer = context.startStep("precompute_factors", context.self());
    ShuffleFactors factors = context.prover().precomputeFactors(electionKey, generation);
    cachedFactors = factors;
    timer.endStep("compute");
    return factors;
  }
}
