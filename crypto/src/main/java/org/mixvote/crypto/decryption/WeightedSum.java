package org.mixvote.crypto.decryption;

import java.util.function.Function;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** Sums a list under the weights of a seed, segment by segment. */
record WeightedSum(Hash seed, int size, int segmentSize) {
  /** Calls {@code reader} once for each segment, in ascending order. */
  Point sumPoints(Function<IndexRange, PointArray> reader) {
    return Parallelism.<IndexRange, Point>mapSegments(
            new IndexRange(0, size).splitEvenly(segmentSize),
            segment -> {
              PointArray points = reader.apply(segment);
              return () ->
                  MultiScalarMultiplication.compute(points, Challenge.deriveWeights(seed, segment));
            })
        .stream()
        .reduce(Point.IDENTITY, Point::add);
  }
}
