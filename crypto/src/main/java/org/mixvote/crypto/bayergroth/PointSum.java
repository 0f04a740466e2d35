package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * A linear combination of points with public coefficients, which is not yet evaluated. Combining
 * such sums costs only scalar operations, so all of them together need one multiplication.
 */
final class PointSum {
  static final PointSum ZERO = new PointSum(Map.of());

  private final Map<Point, Scalar> coefficients;

  private PointSum(Map<Point, Scalar> coefficients) {
    this.coefficients = coefficients;
  }

  static PointSum of(Point point) {
    return new PointSum(Map.of(point, Scalar.ONE));
  }

  /** Returns a modifiable list with one sum for each point. */
  static List<PointSum> ofEach(List<Point> points) {
    return points.stream().map(PointSum::of).collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the sum of {@code factors[k]·sums[k]}. */
  static PointSum combine(List<Scalar> factors, List<PointSum> sums) {
    if (factors.size() != sums.size()) {
      throw new IllegalArgumentException(
          "sums has size " + sums.size() + ", expected " + factors.size());
    }
    Map<Point, Scalar> result = new HashMap<>();
    for (int k = 0; k < sums.size(); k++) {
      Scalar factor = factors.get(k);
      sums.get(k)
          .coefficients
          .forEach(
              (point, coefficient) ->
                  result.merge(point, factor.multiply(coefficient), Scalar::add));
    }
    return new PointSum(result);
  }

  /** Returns {@code this + factor·other}. */
  PointSum addScaled(Scalar factor, PointSum other) {
    return combine(List.of(Scalar.ONE, factor), List.of(this, other));
  }

  PointSum multiply(Scalar factor) {
    return combine(List.of(factor), List.of(this));
  }

  Point evaluate() {
    List<Point> points = List.copyOf(coefficients.keySet());
    return Vectors.combinePoints(points.stream().map(coefficients::get).toList(), points);
  }
}
