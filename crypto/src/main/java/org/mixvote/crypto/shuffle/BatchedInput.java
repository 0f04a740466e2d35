package org.mixvote.crypto.shuffle;

import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/**
 * {@code A = sum e_j·u_j} and {@code B = sum e_j·w_j}, for the exponents {@code e} of {@code seed}.
 * They need neither the output nor the proof, once the seed is known.
 */
public record BatchedInput(Hash seed, Point a, Ciphertext b) {
  /**
   * Computes the sums.
   *
   * @param u the prover's commitment, shrunk to the size of {@code input}
   * @param deferred what remains of the shuffles that led to {@code input}
   * @throws CancellationException if {@code isCancelled} holds at the start of a segment
   */
  public static BatchedInput compute(
      ShuffleSession session,
      Hash seed,
      PointArray u,
      CiphertextList input,
      DeferredSums deferred,
      BooleanSupplier isCancelled) {
    ScalarArray exponents = session.deriveExponents(seed, input.size());
    DeferredSums.Weighted weighted = deferred.applyWeight(() -> seed);
    Queue<ProofSums> segmentSums = new ConcurrentLinkedQueue<>();
    Segments.forEachSegment(
        Segments.splitList(input.size()),
        segment -> {
          if (isCancelled.getAsBoolean()) {
            throw new CancellationException("the sums for seed " + seed + " were cancelled");
          }
          ScalarArray e = segment.slice(exponents);
          CiphertextList list = input.slice(segment);
          segmentSums.add(
              weighted
                  .addCoefficients(segment, DeferredSums.Coefficients::ofList, e)
                  .map(merged -> ProofSums.compute(segment.slice(u), e, list, merged))
                  .orElseGet(() -> ProofSums.compute(segment.slice(u), list, e)));
        });
    ProofSums sums = segmentSums.stream().reduce(ProofSums.ZERO, ProofSums::add);
    ProofSums excess = weighted.expectedSums();
    return new BatchedInput(
        seed,
        sums.opening(),
        new Ciphertext(
            sums.first().subtract(excess.first()), sums.second().subtract(excess.second())));
  }

  ProofSums toSums() {
    return new ProofSums(a, b.first(), b.second());
  }
}
