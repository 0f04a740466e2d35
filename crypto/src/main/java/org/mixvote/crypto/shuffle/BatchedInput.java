package org.mixvote.crypto.shuffle;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.MultiScalarMultiplication;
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
   * @throws CancellationException if {@code isCancelled} holds before a sum or one of its windows
   */
  public static BatchedInput compute(
      ShuffleSession session,
      Hash seed,
      PointArray u,
      CiphertextList input,
      DeferredSums deferred,
      BooleanSupplier isCancelled) {
    ScalarArray scalars = session.deriveExponents(seed, input.size());
    DeferredSums.Weighted weighted = deferred.applyWeight(() -> seed);
    int deferredIndex = weighted.findFirstDeferredIndex(input.size());
    IndexRange head = new IndexRange(0, deferredIndex);
    IndexRange tail = new IndexRange(deferredIndex, input.size());
    // All operands are known, so the sums are not segmented: longer ones cost less for each term.
    List<Point> headSums =
        sumRange(head, List.of(u, input.first(), input.second()), scalars, isCancelled);
    Point tailOpening = sumRange(tail, List.of(u), scalars, isCancelled).getFirst();
    weighted.addListCoefficientsInPlace(scalars);
    List<Point> tailSums =
        sumRange(tail, List.of(input.first(), input.second()), scalars, isCancelled);
    // The deferred sum over the generators is left to ReplySums.
    ProofSums excess = weighted.expectedSums();
    ProofSums sums =
        new ProofSums(headSums.get(0), headSums.get(1), headSums.get(2))
            .add(new ProofSums(tailOpening, tailSums.get(0), tailSums.get(1)))
            .subtract(new ProofSums(Point.IDENTITY, excess.first(), excess.second()));
    return new BatchedInput(seed, sums.opening(), new Ciphertext(sums.first(), sums.second()));
  }

  private static List<Point> sumRange(
      IndexRange range, List<PointArray> lists, ScalarArray scalars, BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      throw new CancellationException("the sums over " + range + " were cancelled");
    }
    return MultiScalarMultiplication.computeAll(
        lists.stream().map(range::slice).toList(), range.slice(scalars), isCancelled);
  }

  ProofSums toSums() {
    return new ProofSums(a, b.first(), b.second());
  }
}
