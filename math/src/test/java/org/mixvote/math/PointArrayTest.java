package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.math.Oracle.assertLogarithm;
import static org.mixvote.math.Oracle.assertLogarithms;
import static org.mixvote.math.Oracle.drawSmallValues;
import static org.mixvote.math.Oracle.drawValues;
import static org.mixvote.math.Oracle.generateValues;
import static org.mixvote.math.Oracle.toPoints;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointArrayTest {
  private final Random random = new Random(5);

  @ParameterizedTest
  @CsvSource({
    "0,1",
    "1,0",
    "1,200",
    "31,200",
    "32,1",
    "33,2",
    "100,0",
    "2048,200",
    "2049,2",
    "5000,200"
  })
  void additionHandlesEqualOppositeAndIdentityPointsInABatch(int size, int bound) {
    List<BigInteger> left = drawSmallValues(random, size, bound);
    List<BigInteger> right = drawSmallValues(random, size, bound);
    PointArray first = toPoints(left);
    PointArray second = toPoints(right);
    assertLogarithms(first.add(second), generateValues(size, i -> left.get(i).add(right.get(i))));
    assertLogarithms(
        first.subtract(second), generateValues(size, i -> left.get(i).subtract(right.get(i))));
    assertLogarithms(first.add(first), generateValues(size, i -> left.get(i).shiftLeft(1)));
    assertLogarithms(first.subtract(first), generateValues(size, _ -> BigInteger.ZERO));
    assertLogarithm(first.sum(), left.stream().reduce(BigInteger.ZERO, BigInteger::add));
  }

  @Test
  void addInPlaceAcceptsOverlappingViews() {
    List<BigInteger> values = drawSmallValues(random, 5000, 50);
    PointArray points = toPoints(values);
    points.slice(1, 5000).addInPlace(points.slice(0, 4999));
    assertLogarithms(
        points,
        generateValues(5000, i -> i == 0 ? values.get(0) : values.get(i).add(values.get(i - 1))));
  }

  @Test
  void multiplicationByOneScalarMatchesForBoundaryScalars() {
    List<BigInteger> scalars = new ArrayList<>(Oracle.listBoundaryValues().subList(0, 50));
    scalars.addAll(drawValues(random, 6, 256));
    scalars.add(BigInteger.ONE.shiftLeft(255));
    List<BigInteger> logarithms = generateValues(3, i -> BigInteger.valueOf(7L * i));
    scalars.forEach(scalar -> assertProducts(logarithms, scalar));
  }

  @Test
  void multiplicationByOneScalarMatchesOverSeveralBatches() {
    assertProducts(drawSmallValues(random, 2100, 40), new BigInteger(255, random));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 9, 40, 256})
  void linearCombinationMatches(int bitCount) {
    List<PointArray> arrays = new ArrayList<>();
    List<Scalar> coefficients = new ArrayList<>();
    List<BigInteger> expected = generateValues(70, _ -> BigInteger.ZERO);
    for (int term = 0; term < 5; term++) {
      List<BigInteger> logarithms = drawSmallValues(random, 70, 2);
      BigInteger magnitude = new BigInteger(bitCount, random);
      BigInteger coefficient = term % 2 == 0 ? magnitude : magnitude.negate();
      arrays.add(toPoints(logarithms));
      coefficients.add(Scalar.fromBigInteger(coefficient));
      List<BigInteger> previous = expected;
      expected =
          generateValues(70, i -> previous.get(i).add(coefficient.multiply(logarithms.get(i))));
    }
    assertLogarithms(PointArray.combineVariableTime(arrays, coefficients), expected);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "1,100", "0,100", "-1,1500", "1,30000", "1,2000000"})
  void fixedBaseProductsMatchForEveryTableSize(long baseLogarithm, long expectedCount) {
    BigInteger base = BigInteger.valueOf(baseLogarithm);
    List<BigInteger> values = new ArrayList<>(Oracle.listBoundaryValues());
    values.addAll(drawValues(random, 100, 256));
    values.addAll(drawSmallValues(random, 2000, 3));
    int size = values.size();
    List<BigInteger> addends = drawSmallValues(random, size, 3);
    FixedBaseTable table = FixedBaseTable.create(Oracle.toPoint(base), expectedCount);
    ScalarArray scalars = Oracle.toScalars(values);
    assertLogarithms(
        table.multiply(scalars), generateValues(size, i -> values.get(i).multiply(base)));
    PointArray sums = toPoints(addends);
    table.multiplyAndAdd(scalars, sums);
    assertLogarithms(
        sums, generateValues(size, i -> values.get(i).multiply(base).add(addends.get(i))));
  }

  @Test
  void generatorTableIsReusedForSmallerCounts() {
    FixedBaseTable table = FixedBaseTable.forGenerator(5000);
    assertThat(FixedBaseTable.forGenerator(10)).isSameAs(table);
    List<BigInteger> values = drawValues(random, 3, 256);
    assertLogarithms(table.multiply(Oracle.toScalars(values)), values);
  }

  @Test
  void gatherAndScatterAreInverse() {
    PointArray points = toPoints(generateValues(3, BigInteger::valueOf));
    int[] permutation = {2, 0, 1};
    PointArray gathered = points.gather(permutation);
    assertLogarithms(gathered, generateValues(3, i -> BigInteger.valueOf(permutation[i])));
    assertLogarithms(gathered.scatter(permutation), generateValues(3, BigInteger::valueOf));
  }

  @Test
  void invalidArgumentsAreRejected() {
    PointArray points = PointArray.allocate(10).slice(2, 5);
    assertThatThrownBy(() -> points.get(3)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> points.gather(new int[] {-1}))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> points.scatter(new int[] {0, 2, 2}))
        .hasMessage("permutation omits index 1");
    assertThatThrownBy(() -> points.add(PointArray.allocate(4)))
        .hasMessage("other has size 4, expected 3");
    assertThatThrownBy(() -> points.decode(new byte[98], 0, 33))
        .hasMessageContaining("do not fit in 98 bytes");
    assertThatThrownBy(() -> PointArray.allocate(1 << 29))
        .hasMessageContaining("size 536870912 is outside");
  }

  private static void assertProducts(List<BigInteger> logarithms, BigInteger factor) {
    List<BigInteger> expected = logarithms.stream().map(factor::multiply).toList();
    assertLogarithms(toPoints(logarithms).multiply(Scalar.fromBigInteger(factor)), expected);
    assertLogarithms(
        toPoints(logarithms).multiplyVariableTime(Scalar.fromBigInteger(factor)), expected);
  }
}
