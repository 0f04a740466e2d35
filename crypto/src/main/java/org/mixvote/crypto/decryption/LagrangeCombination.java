package org.mixvote.crypto.decryption;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.mixvote.crypto.records.DistinctPoints;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/**
 * Computes {@code M = second - sum lambda_k·share_k} over the shares of all committees.
 *
 * <p>Mod q the Lagrange coefficients are 256 bits long, but as fractions they are short. So this
 * computes {@code D·M} for their common denominator D with one short doubling chain, and divides by
 * D once for each distinct plaintext, of which a referendum has few.
 */
public final class LagrangeCombination {
  private record Fraction(BigInteger numerator, BigInteger denominator) {}

  private final Scalar denominator;

  /** D for the second points, then {@code -D·lambda_k} for each share. */
  private final List<Scalar> coefficients = new ArrayList<>();

  /** Prepares the combination of the members with the given indexes, committee by committee. */
  LagrangeCombination(List<List<Integer>> committees) {
    List<Fraction> lambdas = new ArrayList<>();
    for (List<Integer> indexes : committees) {
      if (Set.copyOf(indexes).size() != indexes.size()) {
        throw new IllegalArgumentException("committee indexes " + indexes + " are not distinct");
      }
      indexes.forEach(index -> lambdas.add(computeLambda(index, indexes)));
    }
    BigInteger multiple = BigInteger.ONE;
    for (Fraction lambda : lambdas) {
      multiple =
          multiple.divide(multiple.gcd(lambda.denominator)).multiply(lambda.denominator.abs());
    }
    denominator = Scalar.fromBigInteger(multiple);
    coefficients.add(denominator);
    for (Fraction lambda : lambdas) {
      BigInteger scaled = multiple.divide(lambda.denominator).multiply(lambda.numerator);
      coefficients.add(Scalar.fromBigInteger(scaled.negate()));
    }
  }

  /**
   * Returns the plaintexts, which are only as correct as the shares.
   *
   * @param committees for each summand of the key, its threshold of shares by member index
   */
  public static PointArray combineShares(
      PointArray secondPoints, List<SortedMap<Integer, PointArray>> committees) {
    return new LagrangeCombination(
            committees.stream().map(shares -> List.copyOf(shares.keySet())).toList())
        .computePlaintexts(
            secondPoints, committees.stream().flatMap(shares -> shares.values().stream()).toList());
  }

  /** Returns the plaintexts; {@code shares} are in the order of the constructor's indexes. */
  PointArray computePlaintexts(PointArray secondPoints, List<PointArray> shares) {
    List<PointArray> terms = Stream.concat(Stream.of(secondPoints), shares.stream()).toList();
    PointArray scaled = PointArray.combineVariableTime(terms, coefficients);
    return denominator.equals(Scalar.ONE)
        ? scaled
        : DistinctPoints.multiplyPoints(scaled, denominator.invert());
  }

  /** Returns the coefficient at 0 of the evaluation at {@code index + 1}, in lowest terms. */
  private static Fraction computeLambda(int index, List<Integer> indexes) {
    BigInteger numerator = BigInteger.ONE;
    BigInteger denominator = BigInteger.ONE;
    for (int otherIndex : indexes) {
      if (otherIndex != index) {
        numerator = numerator.multiply(BigInteger.valueOf(otherIndex + 1L));
        denominator = denominator.multiply(BigInteger.valueOf((long) otherIndex - index));
      }
    }
    BigInteger divisor = numerator.gcd(denominator);
    return new Fraction(numerator.divide(divisor), denominator.divide(divisor));
  }
}
