package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;

/** Test points with known logarithms, and the results that Bouncy Castle expects for them. */
final class Oracle {
  static final X9ECParameters CURVE = CustomNamedCurves.getByName("P-256");
  static final BigInteger ORDER = CURVE.getN();
  static final BigInteger PRIME = CURVE.getCurve().getField().getCharacteristic();

  private static final Map<BigInteger, ECPoint> MULTIPLES = new ConcurrentHashMap<>();

  private Oracle() {}

  static ECPoint multiplyGenerator(BigInteger logarithm) {
    return MULTIPLES.computeIfAbsent(
        logarithm.mod(ORDER),
        value -> new FixedPointCombMultiplier().multiply(CURVE.getG(), value).normalize());
  }

  static byte[] encode(ECPoint point) {
    return point.isInfinity() ? new byte[Point.BYTE_COUNT] : point.getEncoded(true);
  }

  static Point toPoint(BigInteger logarithm) {
    ECPoint point = multiplyGenerator(logarithm);
    return point.isInfinity() ? Point.IDENTITY : Point.decodeAffine(point.getEncoded(false), 1, 33);
  }

  /** Returns a view that starts inside its array, so that every test covers offsets. */
  static PointArray toPoints(List<BigInteger> logarithms) {
    PointArray points = PointArray.of(logarithms.stream().map(Oracle::toPoint).toList());
    PointArray padding = PointArray.of(List.of(Point.GENERATOR));
    return PointArray.concatenate(List.of(padding, points, padding)).slice(1, points.size() + 1);
  }

  /** Returns a view that starts inside its array, so that every test covers offsets. */
  static ScalarArray toScalars(List<BigInteger> values) {
    ScalarArray scalars = ScalarArray.of(values.stream().map(Scalar::fromBigInteger).toList());
    ScalarArray padding = ScalarArray.filled(3, Scalar.ONE);
    return ScalarArray.concatenate(List.of(padding, scalars, padding)).slice(3, scalars.size() + 3);
  }

  static List<Point> listPoints(PointArray points) {
    return IntStream.range(0, points.size()).mapToObj(points::get).toList();
  }

  static void assertLogarithm(Point actual, BigInteger expected) {
    assertThat(actual).hasToString(HexFormat.of().formatHex(encode(multiplyGenerator(expected))));
    assertThat(actual).isEqualTo(toPoint(expected));
  }

  static void assertLogarithms(PointArray actual, List<BigInteger> expected) {
    assertThat(actual.size()).isEqualTo(expected.size());
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index)).as("index %d", index).isEqualTo(toPoint(expected.get(index)));
    }
  }

  static List<BigInteger> generateValues(int count, IntFunction<BigInteger> generator) {
    return IntStream.range(0, count).mapToObj(generator).map(value -> value.mod(ORDER)).toList();
  }

  static List<BigInteger> drawValues(Random random, int count, int bitCount) {
    return generateValues(count, _ -> new BigInteger(bitCount, random));
  }

  /** Draws from {@code -bound..bound}; a small bound gives many equal, opposite and zero values. */
  static List<BigInteger> drawSmallValues(Random random, int count, int bound) {
    return generateValues(count, _ -> BigInteger.valueOf(random.nextInt(-bound, bound + 1)));
  }

  /** Returns the scalars around zero, q / 2 and the limb, word and window boundaries. */
  static List<BigInteger> listBoundaryValues() {
    List<BigInteger> centers = new ArrayList<>(List.of(BigInteger.ZERO, ORDER.shiftRight(1)));
    for (int bit : new int[] {2, 3, 4, 5, 16, 32, 54, 64, 108, 128, 192, 216, 252, 254, 255}) {
      centers.add(BigInteger.ONE.shiftLeft(bit));
      centers.add(BigInteger.ONE.shiftLeft(bit).negate());
    }
    return generateValues(
        5 * centers.size(), index -> centers.get(index / 5).add(BigInteger.valueOf(index % 5 - 2)));
  }
}
