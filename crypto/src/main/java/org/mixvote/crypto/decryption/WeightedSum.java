package org.mixvote.crypto.decryption;

import java.util.function.Function;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** Sums a list under the weights of a seed, with one segment in memory at a time. */
record WeightedSum(Hash seed, int size, int segmentSize) {
  /** Calls {@code reader} once for each segment, in ascending order. */
  Point sumPoints(Function<IndexRange, PointArray> reader) {
    Point sum = Point.IDENTITY;
    for (IndexRange segment : new IndexRange(0, size).splitEvenly(segmentSize)) {
      sum =
          sum.add(
              MultiScalarMultiplication.compute(
                  reader.apply(segment), Challenge.deriveWeights(seed, segment)));
    }
    return sum;
  }
}
