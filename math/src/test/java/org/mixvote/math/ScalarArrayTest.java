package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.math.Oracle.ORDER;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.MalformedDataException;

class ScalarArrayTest extends MultiThreadedTestBase {
  private final Random random = new Random(7);

  @ParameterizedTest
  @ValueSource(ints = {0, 17_000})
  void elementWiseOperationsMatchBigInteger(int randomCount) {
    List<BigInteger> left = new ArrayList<>(Oracle.listBoundaryValues());
    left.addAll(Oracle.drawValues(random, randomCount, 256));
    List<BigInteger> right = left.reversed();
    BigInteger factor = new BigInteger(255, random);
    ScalarArray first = Oracle.toScalars(left);
    ScalarArray second = Oracle.toScalars(right);
    int size = left.size();
    assertValues(first.subtract(second), size, i -> left.get(i).subtract(right.get(i)));
    assertValues(first.multiply(second), size, i -> left.get(i).multiply(right.get(i)));
    assertValues(
        first.multiply(Scalar.fromBigInteger(factor)), size, i -> left.get(i).multiply(factor));
    assertValues(
        first.addScaled(Scalar.fromBigInteger(factor), second),
        size,
        i -> left.get(i).add(factor.multiply(right.get(i))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 37, 17_000})
  void powersIntegersAndCombinationsMatchBigInteger(int size) {
    BigInteger base = new BigInteger(255, random);
    int[] integers = random.ints(size / 2 + 1, 0, Integer.MAX_VALUE).toArray();
    List<BigInteger> expected = new ArrayList<>(List.of(BigInteger.ONE));
    while (expected.size() < size) {
      expected.add(expected.getLast().multiply(base).mod(ORDER));
    }
    ScalarArray powers = ScalarArray.ofPowers(Scalar.fromBigInteger(base), size);
    ScalarArray shorter = ScalarArray.ofIntegers(integers, 1, integers.length);

    assertValues(powers, size, expected::get);
    int[] values = random.ints(size + 2L).toArray();
    ScalarArray sums = powers.copy();
    sums.addLinearTerms(Scalar.fromBigInteger(base), values, 2, Scalar.of(-5));
    assertValues(
        sums,
        size,
        i ->
            base.multiply(BigInteger.valueOf(Integer.toUnsignedLong(values[i + 2])))
                .add(expected.get(i))
                .subtract(BigInteger.valueOf(5)));
    int[] exponents = random.ints(size, 0, size).toArray();
    exponents[0] = size - 1;
    assertValues(
        ScalarArray.ofPowers(Scalar.fromBigInteger(base), exponents),
        size,
        i -> expected.get(exponents[i]));
    assertValues(
        ScalarArray.combine(List.of(Scalar.of(-3), Scalar.ONE), List.of(shorter, powers)),
        size,
        i -> expected.get(i).subtract(BigInteger.valueOf(i < size / 2 ? 3L * integers[i + 1] : 0)));
  }

  @ParameterizedTest
  @CsvSource({"3,1", "3,33", "3,2500", "1,35", "5,35", "6,35", "7,2500", "12,35", "65,35"})
  void diagonalSumsMatchInnerProducts(int rowCount, int size) {
    List<ScalarArray> rows =
        Stream.generate(() -> Oracle.toScalars(Oracle.drawValues(random, size, 256)))
            .limit(2L * rowCount + 1)
            .toList();
    List<ScalarArray> left = rows.subList(0, rowCount);
    List<ScalarArray> right = rows.subList(rowCount, 2 * rowCount);
    List<Scalar> expected = new ArrayList<>(Collections.nCopies(2 * rowCount - 1, Scalar.ZERO));
    for (int i = 0; i < rowCount; i++) {
      for (int j = 0; j < rowCount; j++) {
        int k = rowCount - 1 + i - j;
        Scalar product = left.get(i).multiply(right.get(j)).innerProduct(rows.getLast());
        expected.set(k, expected.get(k).add(product));
      }
    }

    assertThat(DiagonalSums.computeSums(left, right, rows.getLast()).toList()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 31, 32, 100, 993, 41_003})
  void foldsAndPrefixProductsMatchBigInteger(int size) {
    List<BigInteger> addends = Oracle.drawValues(random, size, 256);
    List<BigInteger> factors = Oracle.drawValues(random, size, 256);
    BigInteger innerProduct = BigInteger.ZERO;
    List<BigInteger> products = new ArrayList<>(List.of(BigInteger.ONE));

    for (int index = 0; index < size; index++) {
      innerProduct = innerProduct.add(addends.get(index).multiply(factors.get(index)));
      products.add(products.getLast().multiply(factors.get(index)).mod(ORDER));
    }
    ScalarArray first = Oracle.toScalars(addends);
    ScalarArray second = Oracle.toScalars(factors);
    assertThat(first.sum().toBigInteger())
        .isEqualTo(addends.stream().reduce(BigInteger.ZERO, BigInteger::add).mod(ORDER));
    assertThat(first.innerProduct(second).toBigInteger()).isEqualTo(innerProduct.mod(ORDER));
    assertThat(second.product().toBigInteger()).isEqualTo(products.getLast());
    assertValues(second.computePrefixProducts(), size, i -> products.get(i + 1));
  }

  @Test
  void fillFromBitsMatchesBigIntegerAtEveryWidth() {
    for (int bitCount = 1; bitCount <= 512; bitCount++) {
      int stride = (bitCount + 7) / 8;
      byte[] source = new byte[1 + 4 * stride];
      random.nextBytes(source);
      Arrays.fill(source, 0, 1 + stride, (byte) 0xff);
      ScalarArray scalars = ScalarArray.filled(5, Scalar.of(-1)).slice(1, 5);
      scalars.fillFromBits(source, 1, bitCount);
      BigInteger range = BigInteger.ONE.shiftLeft(bitCount);
      assertValues(scalars, 4, i -> new BigInteger(1, source, 1 + i * stride, stride).mod(range));
    }
  }

  @Test
  void decodeInvertsEncodeAndNamesTheFirstInvalidIndex() {
    List<BigInteger> values = Oracle.drawValues(random, 20_000, 256);
    byte[] bytes = new byte[38 * 20_000];
    Oracle.toScalars(values).encode(bytes, 6, 38);
    ScalarArray decoded = ScalarArray.allocate(20_100).slice(100, 20_100);
    decoded.decode(bytes, 6, 38);
    assertValues(decoded, 20_000, values::get);
    assertValues(decoded, 20_000, i -> new BigInteger(1, bytes, 38 * i, 38));
    BigIntegers.asUnsignedByteArray(ORDER, bytes, 38 * 9_999 + 6, 32);
    BigIntegers.asUnsignedByteArray(ORDER, bytes, 38 * 10_000 + 6, 32);
    assertThatThrownBy(() -> decoded.decode(bytes, 6, 38))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("scalar at index 10099 is not below the group order");
  }

  private static void assertValues(ScalarArray actual, int size, IntFunction<BigInteger> expected) {
    List<BigInteger> values = new ArrayList<>();
    for (int index = 0; index < actual.size(); index++) {
      values.add(actual.get(index).toBigInteger());
    }
    assertThat(values).isEqualTo(Oracle.generateValues(size, expected));
  }
}
