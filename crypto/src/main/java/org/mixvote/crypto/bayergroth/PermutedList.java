package org.mixvote.crypto.bayergroth;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.ListHandle.Component;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/**
 * A shuffle's output, stored in the order of its input: ciphertext i is {@code
 * points[permutation[i]]}, and {@code outputIndexes} is the inverse. Secret, except through reads.
 */
@SuppressWarnings("ArrayRecordComponent") // Large, and never compared or modified.
record PermutedList(CiphertextList points, int[] permutation, int[] outputIndexes)
    implements ListHandle {
  @Override
  public int size() {
    return points.size();
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    Objects.checkFromToIndex(range.from(), range.to(), size());
    return points
        .readPoints(component, new IndexRange(0, size()))
        .gather(Arrays.copyOfRange(permutation, range.from(), range.to()));
  }

  /** Returns the sum of {@code scalars[j]} times ciphertext {@code range.from() + j}. */
  Ciphertext sumProducts(IndexRange range, ScalarArray scalars) {
    List<Point> sums =
        MultiScalarMultiplication.computeGathered(
            List.of(points.first(), points.second()),
            Arrays.copyOfRange(permutation, range.from(), range.to()),
            scalars);
    return new Ciphertext(sums.get(0), sums.get(1));
  }

  @Override
  public String toString() {
    return "PermutedList[redacted]";
  }
}
