package org.mixvote.crypto.shuffle;

import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The sums that remain to be computed for a chain of shuffles, and the values that they have if the
 * chain is valid. Immutable.
 *
 * <p>They are sums over the generators and over the chain's output, which the next shuffle's
 * verification multiplies anyway. It adds their coefficients to its own under a weight, and
 * subtracts their expected values. If one of those is wrong, the next shuffle's equations hold with
 * probability at most 2^-255.
 *
 * <p>The weight hashes the chain's proofs and what has arrived of the next shuffle. It is used
 * before that shuffle's {@code k_A} and {@code k_B} are fixed, which could cancel an error under a
 * public weight. So it also hashes a secret salt.
 */
public final class DeferredSums {
  public static final DeferredSums NONE =
      new DeferredSums(Map.of(), ProofSums.ZERO, WeightChain.EMPTY);

  record Coefficients(ScalarArray ofGenerators, ScalarArray ofList) {
    ProofSums computeSums(ShuffleSession session, CiphertextList list, IndexRange segment) {
      return ProofSums.compute(
          segment.slice(session.getGenerators()), ofGenerators, list.slice(segment), ofList);
    }
  }

  /** The deferred terms under {@code weight}; a valid chain contributes {@code expectedSums}. */
  record Weighted(
      Map<IndexRange, Coefficients> coefficients, Scalar weight, ProofSums expectedSums) {
    /** Adds the weighted {@code part} to {@code scalars}, if {@code segment} is deferred. */
    Optional<ScalarArray> addCoefficients(
        IndexRange segment, Function<Coefficients, ScalarArray> part, ScalarArray scalars) {
      return Optional.ofNullable(coefficients.get(segment))
          .map(deferred -> scalars.addScaled(weight, part.apply(deferred)));
    }

    /** Returns the start of the first deferred segment, or {@code size} if there is none. */
    int findFirstDeferredIndex(int size) {
      return coefficients.keySet().stream().mapToInt(IndexRange::from).min().orElse(size);
    }

    /** Adds the weighted coefficients of the list to {@code scalars}, which cover all of it. */
    void addListCoefficientsInPlace(ScalarArray scalars) {
      coefficients.forEach(
          (segment, deferred) -> {
            ScalarArray target = segment.slice(scalars);
            target.copyFrom(target.addScaled(weight, deferred.ofList()));
          });
    }
  }

  private final Map<IndexRange, Coefficients> coefficients;
  private final ProofSums expectedSums;
  private final WeightChain weightChain;

  private DeferredSums(
      Map<IndexRange, Coefficients> coefficients, ProofSums expectedSums, WeightChain weightChain) {
    this.coefficients = coefficients;
    this.expectedSums = expectedSums;
    this.weightChain = weightChain;
  }

  /** {@code weightChain} must cover every proof that contributes to the other arguments. */
  static DeferredSums of(
      Map<IndexRange, Coefficients> coefficients, ProofSums expectedSums, WeightChain weightChain) {
    return new DeferredSums(
        Map.copyOf(coefficients), expectedSums, weightChain.appendHash(Hash.generateNonce()));
  }

  /** Computes the sums without a next shuffle, and tells whether the chain is valid. */
  public boolean checkSums(ShuffleSession session, CiphertextList output) {
    return coefficients.entrySet().stream()
        .map(entry -> entry.getValue().computeSums(session, output, entry.getKey()))
        .reduce(ProofSums.ZERO, ProofSums::add)
        .equals(expectedSums);
  }

  WeightChain getWeightChain() {
    return weightChain;
  }

  /** {@code successorHash} must determine the scalars to which the coefficients are added. */
  Weighted applyWeight(Supplier<Hash> successorHash) {
    Scalar weight =
        this == NONE ? Scalar.ONE : weightChain.appendHash(successorHash.get()).deriveWeight();
    return new Weighted(coefficients, weight, expectedSums.multiply(weight));
  }
}
