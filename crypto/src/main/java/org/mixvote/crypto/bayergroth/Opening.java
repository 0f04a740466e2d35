package org.mixvote.crypto.bayergroth;

import java.util.List;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** The equation {@code commitment = com(values; randomness)}. */
record Opening(ShuffleCheck check, PointSum commitment, ScalarArray values, Scalar randomness) {
  /** Checks the sum of {@code openings} under {@code weights}, and names the first false one. */
  static void verifyMerged(List<Opening> openings, List<Scalar> weights, CommitmentKey key) {
    Point commitment =
        PointSum.combine(weights, openings.stream().map(Opening::commitment).toList()).evaluate();
    ScalarArray values =
        ScalarArray.combine(weights, openings.stream().map(Opening::values).toList());
    Scalar randomness =
        Vectors.combineScalars(weights, openings.stream().map(Opening::randomness).toList());
    if (!key.commitWithoutTable(values, randomness).equals(commitment)) {
      openings.forEach(opening -> opening.verify(key));
      throw new IllegalStateException("the weighted sum is false although each equation holds");
    }
  }

  void verify(CommitmentKey key) {
    check.require(key.commitWithoutTable(values, randomness).equals(commitment.evaluate()));
  }
}
