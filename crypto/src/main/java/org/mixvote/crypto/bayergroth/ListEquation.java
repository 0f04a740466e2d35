package org.mixvote.crypto.bayergroth;

import java.util.List;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The terms of {@code list.sum}: {@code sum (s_i·w'_i - inputWeight·x^i·w_i) = expectedSum}, where
 * block k of {@code s} is {@code blockWeights[k]·kF}.
 *
 * @param blockWeights {@code f} of section 6
 * @param inputWeight {@code v·U}
 * @param expectedSum {@code S}
 */
record ListEquation(
    ProofDimensions dimensions,
    List<Scalar> blockWeights,
    ScalarArray kF,
    Scalar inputWeight,
    Scalar x,
    Ciphertext expectedSum) {
  /** Computes {@code f}, {@code v·U} and {@code S} of section 6. */
  static ListEquation derive(CascadeParameters parameters, ProofFields proof) {
    Ciphertext c = Ciphertext.IDENTITY;
    List<Scalar> f = List.of(Scalar.ONE);
    Scalar productOfU = Scalar.ONE;
    for (ProofFields.Round round : proof.rounds()) {
      c =
          Vectors.combinePairs(
              Vectors.listPowers(round.u(), 3), List.of(round.e0(), c, round.e2()));
      f = Vectors.splitWeights(f, round.u(), Scalar.ONE);
      productOfU = productOfU.multiply(round.u());
    }
    ProofFields.Base base = proof.base();
    Ciphertext s =
        base.f()
            .add(c.multiplyVariableTime(base.v()))
            .subtract(parameters.encrypt(base.kM(), base.kTau()));
    return new ListEquation(
        parameters.dimensions(), f, base.kF(), base.v().multiply(productOfU), proof.x(), s);
  }

  /** Returns this equation with both sides multiplied by {@code gamma}. */
  ListEquation multiply(Scalar gamma) {
    return new ListEquation(
        dimensions,
        blockWeights.stream().map(gamma::multiply).toList(),
        kF,
        inputWeight.multiply(gamma),
        x,
        expectedSum.multiplyVariableTime(gamma));
  }

  /** Adds the scalars of the output's {@code segment} to {@code target}. */
  void addOutputScalars(IndexRange segment, ScalarArray target) {
    addRepeated(blockWeights, kF, segment, target);
  }

  /** Adds the scalars of the input's {@code segment} to {@code target}. */
  void addInputScalars(IndexRange segment, ScalarArray target) {
    int n = dimensions.getColumnCount();
    ScalarArray powers = ScalarArray.ofPowers(x, n + 1);
    List<Scalar> rowWeights =
        Vectors.listPowers(powers.get(n), dimensions.getRowCount()).stream()
            .map(inputWeight.negate()::multiply)
            .toList();
    addRepeated(rowWeights, powers.slice(0, n), segment, target);
  }

  /** Adds a segment of the concatenation of all {@code weights[k]·vector} to {@code target}. */
  private static void addRepeated(
      List<Scalar> weights, ScalarArray vector, IndexRange segment, ScalarArray target) {
    int size = vector.size();
    int firstPart = segment.from() / size;
    Parallelism.forEachIndex(
        Math.ceilDiv(segment.to(), size) - firstPart,
        index -> {
          int start = (firstPart + index) * size;
          int from = Math.max(start, segment.from());
          int to = Math.min(start + size, segment.to());
          target
              .slice(from - segment.from(), to - segment.from())
              .addScaledInPlace(
                  weights.get(firstPart + index), vector.slice(from - start, to - start));
        });
  }
}
