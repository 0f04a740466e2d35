package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.stream.Stream;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Small operations on the vectors and matrices of the argument. */
final class Vectors {
  private static final int MAXIMUM_ARRAY_COUNT = 8;

  private Vectors() {}

  /** Returns {@code base^0} to {@code base^(count - 1)}. */
  static List<Scalar> listPowers(Scalar base, int count) {
    return Stream.iterate(Scalar.ONE, base::multiply).limit(count).toList();
  }

  /** Returns {@code omega^1} to {@code omega^n}, the weights of the product {@code *}. */
  static ScalarArray computeColumnWeights(Scalar omega, int n) {
    return ScalarArray.ofPowers(omega, n + 1).slice(1, n + 1);
  }

  /**
   * Returns rows of zeros, for a {@code rowCount} that is a power of two. A few arrays are cleared
   * in parallel, fit a fragmented heap, and are too large for the collector to copy.
   */
  static List<ScalarArray> allocateRows(int rowCount, int columnCount) {
    int arrayCount = Math.min(rowCount, MAXIMUM_ARRAY_COUNT);
    int rowsPerArray = rowCount / arrayCount;
    return Parallelism.mapIndexes(
            arrayCount,
            _ -> splitRows(ScalarArray.allocate(rowsPerArray * columnCount), rowsPerArray))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns views of {@code rowCount} equal parts. */
  static List<ScalarArray> splitRows(ScalarArray matrix, int rowCount) {
    return IndexRange.split(matrix.size(), matrix.size() / rowCount).stream()
        .map(row -> row.slice(matrix))
        .toList();
  }

  /** Splits each block in two, and multiplies its weight by the factor of each half. */
  static List<Scalar> splitWeights(List<Scalar> weights, Scalar lowFactor, Scalar highFactor) {
    return weights.stream()
        .flatMap(weight -> Stream.of(weight.multiply(lowFactor), weight.multiply(highFactor)))
        .toList();
  }

  static Scalar combineScalars(List<Scalar> coefficients, List<Scalar> scalars) {
    return ScalarArray.of(coefficients).innerProduct(ScalarArray.of(scalars));
  }

  /** Returns the linear combination with public {@code coefficients}. */
  static Point combinePoints(List<Scalar> coefficients, List<Point> points) {
    return MultiScalarMultiplication.compute(PointArray.of(points), ScalarArray.of(coefficients));
  }

  static Ciphertext combinePairs(List<Scalar> coefficients, List<Ciphertext> pairs) {
    return new Ciphertext(
        combinePoints(coefficients, pairs.stream().map(Ciphertext::first).toList()),
        combinePoints(coefficients, pairs.stream().map(Ciphertext::second).toList()));
  }
}
