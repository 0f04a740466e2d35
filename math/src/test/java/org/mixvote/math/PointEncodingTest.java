package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.math.Oracle.PRIME;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.MalformedDataException;

class PointEncodingTest {
  private final Random random = new Random(4);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 31, 32, 33, 2100})
  void compressedEncodingMatchesBouncyCastleAndKeepsOtherBytes(int size) {
    List<BigInteger> logarithms = Oracle.drawSmallValues(random, size, 100);
    byte[] actual = drawBytes(66 * size);
    byte[] expected = actual.clone();
    for (int index = 0; index < size; index++) {
      byte[] encoding = Oracle.encode(Oracle.multiplyGenerator(logarithms.get(index)));
      assertThat(Point.decode(encoding)).isEqualTo(Oracle.toPoint(logarithms.get(index)));
      System.arraycopy(encoding, 0, expected, 33 + 66 * index, 33);
    }
    Oracle.toPoints(logarithms).encode(actual, 33, 66);
    assertThat(actual).isEqualTo(expected);
    PointArray decoded = Oracle.toPoints(Oracle.drawSmallValues(random, size, 3));
    decoded.decode(expected, 33, 66);
    Oracle.assertLogarithms(decoded, logarithms);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 33, 2100})
  void affineEncodingMatchesBouncyCastleAndKeepsOtherBytes(int size) {
    List<BigInteger> logarithms = Oracle.drawSmallValues(random, size, 100);
    byte[] actual = drawBytes(81 * size);
    byte[] encodedSingly = actual.clone();
    byte[] expected = actual.clone();
    byte[] identity = new byte[65];
    Arrays.fill(identity, (byte) 0xff);
    for (int index = 0; index < size; index++) {
      ECPoint point = Oracle.multiplyGenerator(logarithms.get(index));
      byte[] encoding = point.isInfinity() ? identity : point.getEncoded(false);
      System.arraycopy(encoding, 1, expected, 11 + 81 * index, 32);
      System.arraycopy(encoding, 33, expected, 49 + 81 * index, 32);
      Oracle.toPoint(logarithms.get(index))
          .encodeAffine(encodedSingly, 11 + 81 * index, 49 + 81 * index);
    }
    Oracle.toPoints(logarithms).encodeAffine(actual, 11, 49, 81);
    assertThat(actual).isEqualTo(expected).isEqualTo(encodedSingly);
    PointArray decoded = PointArray.allocate(size);
    decoded.decodeAffine(expected, 11, 49, 81);
    Oracle.assertLogarithms(decoded, logarithms);
  }

  /** Lists invalid encodings; x = 0 and x = 5 are on the curve, and x = 1 is not. */
  static Stream<byte[]> listInvalidEncodings() {
    BigInteger five = BigInteger.valueOf(5);
    return Stream.of(
        compress(2, BigInteger.ONE),
        compress(2, PRIME),
        compress(3, PRIME.add(five)),
        compress(2, BigInteger.ONE.shiftLeft(256).subtract(BigInteger.ONE)),
        compress(0, five),
        compress(1, BigInteger.ZERO),
        compress(4, five),
        compress(0x82, five));
  }

  @ParameterizedTest
  @MethodSource("listInvalidEncodings")
  void invalidCompressedPointIsRejectedWithItsIndex(byte[] invalid) {
    byte[] source = new byte[600 * 33];
    for (int index = 0; index < 600; index++) {
      System.arraycopy(compress(3, BigInteger.valueOf(index % 2 * 5L)), 0, source, index * 33, 33);
    }
    PointArray points = PointArray.allocate(1600).slice(1000, 1600);
    points.decode(source, 0, 33);
    PointArray expected = points.copy();
    for (int index : new int[] {31, 599}) {
      System.arraycopy(invalid, 0, source, index * 33, 33);
      expected.set(index, Point.IDENTITY);
    }
    assertThat(points.tryDecode(source, 0, 33).stream()).containsExactly(31, 599);
    assertThat(Oracle.listPoints(points)).isEqualTo(Oracle.listPoints(expected));
    assertThatThrownBy(() -> points.decode(source, 0, 33))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("point at index 1031 is not a canonical encoding");
    assertThatThrownBy(() -> Point.decode(invalid))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("is not a canonical encoding");
  }

  @Test
  void affinePointOffTheCurveOrOutOfRangeIsRejectedWithItsIndex() {
    byte[] valid = liftX(BigInteger.ZERO).orElseThrow().getEncoded(false);
    PointArray points = PointArray.allocate(8).slice(7, 8);
    points.decodeAffine(valid, 1, 33, 65);
    assertThat(points.isIdentity(0)).isFalse();
    for (BigInteger x : List.of(BigInteger.ONE, PRIME)) {
      byte[] invalid = valid.clone();
      BigIntegers.asUnsignedByteArray(x, invalid, 1, 32);
      assertThatThrownBy(() -> points.decodeAffine(invalid, 1, 33, 65))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("point at index 7");
      assertThatThrownBy(() -> Point.decodeAffine(invalid, 1, 33))
          .hasMessageContaining("point at offset 1");
    }
    assertThatThrownBy(() -> Point.decodeAffine(new byte[64], 0, 32))
        .hasMessageContaining("point at offset 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 255, 256, 356, 512})
  void liftCandidatesKeepsCurvePointsWithTheSmallerRoot(int bitCount) {
    int stride = (bitCount + 7) / 8;
    byte[] source = drawBytes(2 + 300 * stride);
    List<Point> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      BigInteger draw = new BigInteger(1, source, 2 + index * stride, stride);
      liftX(draw.mod(BigInteger.ONE.shiftLeft(bitCount)).mod(PRIME))
          .ifPresent(point -> expected.add(Point.decodeAffine(point.getEncoded(false), 1, 33)));
    }
    assertThat(expected).hasSizeBetween(50, 250);
    assertThat(Oracle.listPoints(PointArray.liftCandidates(source, 2, 300, bitCount)))
        .isEqualTo(expected);
  }

  private static Optional<ECPoint> liftX(BigInteger x) {
    try {
      ECPoint point = Oracle.CURVE.getCurve().decodePoint(compress(2, x));
      boolean isSmaller = point.getAffineYCoord().toBigInteger().shiftLeft(1).compareTo(PRIME) < 0;
      return Optional.of(isSmaller ? point : point.negate());
    } catch (IllegalArgumentException notOnCurve) {
      return Optional.empty();
    }
  }

  private static byte[] compress(int prefix, BigInteger x) {
    byte[] bytes = BigIntegers.asUnsignedByteArray(33, x);
    bytes[0] = (byte) prefix;
    return bytes;
  }

  private byte[] drawBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
