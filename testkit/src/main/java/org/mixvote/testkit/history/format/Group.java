package org.mixvote.testkit.history.format;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECCurve;
import org.bouncycastle.math.ec.ECPoint;

/** P-256 on Bouncy Castle's arithmetic, and the specification's pseudorandom draws. */
public final class Group {
  public static final ECPoint GENERATOR = CustomNamedCurves.getByName("secp256r1").getG();
  public static final ECCurve CURVE = GENERATOR.getCurve();
  public static final BigInteger ORDER = CURVE.getOrder();
  public static final int POINT_SIZE = 33;
  public static final int EXPONENT_BIT_COUNT = 152;

  private Group() {}

  public static BigInteger reduceHash(byte[] hash) {
    return new BigInteger(1, hash).mod(ORDER);
  }

  /** Returns the point whose x is {@code integer} mod p and that has the smaller y, if any. */
  public static Optional<ECPoint> liftCoordinate(BigInteger integer) {
    var x = CURVE.fromBigInteger(integer.mod(CURVE.getField().getCharacteristic()));
    return Optional.ofNullable(x.square().add(CURVE.getA()).multiply(x).add(CURVE.getB()).sqrt())
        .map(y -> y.toBigInteger().min(y.negate().toBigInteger()))
        .map(y -> CURVE.createPoint(x.toBigInteger(), y));
  }

  /** Throws {@link IllegalArgumentException} with the message {@code check} if the sides differ. */
  public static void requireEqual(String check, ECPoint left, ECPoint right) {
    if (!left.equals(right)) {
      throw new IllegalArgumentException(check);
    }
  }

  public static ECPoint sumPoints(List<ECPoint> points) {
    return points.stream().reduce(CURVE.getInfinity(), ECPoint::add);
  }

  /** Returns the sum of {@code scalars[i] * points[i]} by the bucket method. */
  public static ECPoint sumProducts(List<BigInteger> scalars, List<ECPoint> points) {
    int width = Math.max(2, BigInteger.valueOf(points.size()).bitLength() - 3);
    ECPoint sum = CURVE.getInfinity();
    ECPoint[] buckets = new ECPoint[1 << width];
    for (int shift = ORDER.bitLength() / width * width; shift >= 0; shift -= width) {
      Arrays.fill(buckets, CURVE.getInfinity());
      for (int index = 0; index < points.size(); index++) {
        int digit = scalars.get(index).shiftRight(shift).intValue() & (buckets.length - 1);
        if (digit != 0) {
          buckets[digit] = buckets[digit].add(points.get(index));
        }
      }
      sum = sum.timesPow2(width);
      ECPoint suffixSum = CURVE.getInfinity();
      for (int digit = buckets.length - 1; digit > 0; digit--) {
        suffixSum = suffixSum.add(buckets[digit]);
        sum = sum.add(suffixSum);
      }
    }
    return sum;
  }

  /** Returns the generator times the share that a deal's {@code commitments} promise a member. */
  public static ECPoint evaluateCommitments(List<ECPoint> commitments, int memberIndex) {
    ECPoint value = CURVE.getInfinity();
    for (ECPoint commitment : commitments.reversed()) {
      value = value.multiply(BigInteger.valueOf(memberIndex + 1L)).add(commitment);
    }
    return value;
  }

  /** Returns draw number {@code index} of {@code bitCount} bits from {@code PRG(seed)}. */
  public static BigInteger drawInteger(byte[] seed, int bitCount, int index) {
    int byteCount = Math.ceilDiv(bitCount, 8);
    int start = index * byteCount;
    byte[][] blocks =
        IntStream.range(start / 32, Math.ceilDiv(start + byteCount, 32))
            .mapToObj(counter -> Bytes.computeHash(seed, Bytes.encodeInteger(counter)))
            .toArray(byte[][]::new);
    return new BigInteger(1, Bytes.concatenate(blocks), start % 32, byteCount)
        .mod(BigInteger.ONE.shiftLeft(bitCount));
  }

  public static List<BigInteger> drawExponents(byte[] seed, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> drawInteger(seed, EXPONENT_BIT_COUNT, index))
        .toList();
  }

  public static byte[] encodePoints(List<ECPoint> points) {
    return Bytes.concatenate(
        points.stream()
            .map(point -> Arrays.copyOf(point.getEncoded(true), POINT_SIZE))
            .toArray(byte[][]::new));
  }

  /** Returns the challenge of a Schnorr or Chaum-Pedersen proof. */
  public static BigInteger computeChallenge(String purpose, byte[] context, ECPoint... points) {
    return reduceHash(
        Bytes.computeHash(Bytes.encodeLabel(purpose), context, encodePoints(List.of(points))));
  }
}
