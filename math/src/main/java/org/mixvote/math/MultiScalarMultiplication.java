package org.mixvote.math;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.math.curve.JacobianPoint;
import org.mixvote.math.multiplication.Pippenger;
import org.mixvote.math.multiplication.PointSource;
import org.mixvote.math.parallel.WorkerPool;

/**
 * Sums of products of scalars and points. Time and memory accesses depend on the scalars, but no
 * choice of scalars or points costs more than a small multiple of the time for random ones.
 */
public final class MultiScalarMultiplication {
  /** Below this size the fixed cost of the bucket method exceeds Straus's method. */
  private static final int MINIMUM_BUCKET_METHOD_SIZE = 8;

  /** Beyond this size, wider windows save too little for the memory that they need. */
  private static final int MAXIMUM_CHUNK_SIZE = 1 << 22;

  private MultiScalarMultiplication() {}

  public static Point compute(PointArray points, ScalarArray scalars) {
    return computeAll(List.of(points), scalars).getFirst();
  }

  /** Applies the same scalars to each array, sharing the work on the scalars. */
  public static List<Point> computeAll(List<PointArray> pointArrays, ScalarArray scalars) {
    return computeAll(pointArrays, scalars, () -> false);
  }

  /**
   * Like {@link #computeAll(List, ScalarArray)}, but throws {@link
   * java.util.concurrent.CancellationException} if {@code isCancelled} holds before a window of the
   * bucket method.
   */
  public static List<Point> computeAll(
      List<PointArray> pointArrays, ScalarArray scalars, BooleanSupplier isCancelled) {
    pointArrays.forEach(points -> scalars.requireSize("points", points.size()));
    return sumTerms(pointArrays, term -> term, scalars, isCancelled);
  }

  /** Returns each array's sum of {@code scalars[i] * points[indexes[i]]}, and copies no point. */
  public static List<Point> computeGathered(
      List<PointArray> pointArrays, int[] indexes, ScalarArray scalars) {
    scalars.requireSize("indexes", indexes.length);
    int pointCount = pointArrays.stream().mapToInt(PointArray::size).min().orElse(0);
    for (int index : indexes) {
      Objects.checkIndex(index, pointCount);
    }
    return sumTerms(pointArrays, term -> indexes[term], scalars, () -> false);
  }

  private static List<Point> sumTerms(
      List<PointArray> pointArrays,
      IntUnaryOperator pointIndexes,
      ScalarArray scalars,
      BooleanSupplier isCancelled) {
    if (scalars.size() < MINIMUM_BUCKET_METHOD_SIZE) {
      return pointArrays.stream()
          .map(points -> computeSmallSum(points, pointIndexes, scalars))
          .toList();
    }
    List<PointSource> sources = pointArrays.stream().map(PointArray::toSource).toList();
    JacobianPoint[] totals = new JacobianPoint[pointArrays.size()];
    Arrays.fill(totals, JacobianPoint.IDENTITY);
    WorkerPool.forEachBlock(
        scalars.size(),
        MAXIMUM_CHUNK_SIZE,
        (from, to) -> {
          JacobianPoint[] sums =
              new Pippenger(
                      scalars.words,
                      scalars.firstIndex + from,
                      to - from,
                      term -> pointIndexes.applyAsInt(from + term))
                  .computeSums(sources, isCancelled);
          synchronized (totals) {
            Arrays.setAll(totals, index -> totals[index].add(sums[index]));
          }
        });
    return Arrays.stream(totals).map(Point::fromJacobian).toList();
  }

  private static Point computeSmallSum(
      PointArray points, IntUnaryOperator pointIndexes, ScalarArray scalars) {
    return Point.sumProductsVariableTime(
        IntStream.range(0, scalars.size()).mapToObj(scalars::get).toList(),
        IntStream.range(0, scalars.size()).map(pointIndexes).mapToObj(points::get).toList());
  }
}
