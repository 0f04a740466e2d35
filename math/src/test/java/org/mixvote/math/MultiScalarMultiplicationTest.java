package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.math.Oracle.assertLogarithm;
import static org.mixvote.math.Oracle.drawSmallValues;
import static org.mixvote.math.Oracle.drawValues;
import static org.mixvote.math.Oracle.generateValues;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MultiScalarMultiplicationTest {
  private final Random random = new Random(6);

  @ParameterizedTest
  @CsvSource({
    "0,256",
    "1,256",
    "7,256",
    "8,256",
    "9,1",
    "20,0",
    "33,2",
    "64,152",
    "300,256",
    "300,255",
    "2500,256",
    "2500,17",
    "70000,40"
  })
  void randomScalarsMatch(int size, int bitCount) {
    assertSums(drawValues(random, size, bitCount));
  }

  @Test
  void boundaryAndSmallNegativeScalarsMatch() {
    assertSums(Oracle.listBoundaryValues());
    assertSums(drawSmallValues(random, 500, 1000));
  }

  @Test
  void scalarsThatAllFallIntoOneBucketMatch() {
    BigInteger scalar = new BigInteger(152, random);
    assertSums(generateValues(5000, _ -> scalar));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 3000})
  void gatheredSumEqualsTheSumOverACopy(int size) {
    PointArray points = Oracle.toPoints(drawSmallValues(random, 50, 200)).slice(10, 40);
    int[] indexes = random.ints(size, 0, points.size()).toArray();
    ScalarArray scalars = Oracle.toScalars(drawValues(random, size, 256));

    assertThat(MultiScalarMultiplication.computeGathered(List.of(points), indexes, scalars))
        .containsExactly(MultiScalarMultiplication.compute(points.gather(indexes), scalars));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 30})
  void gatheredSumRejectsAnIndexOutsideTheView(int index) {
    List<PointArray> views = List.of(PointArray.allocate(50).slice(10, 40));
    int[] indexes = new int[20];
    indexes[19] = index;

    assertThatThrownBy(
            () ->
                MultiScalarMultiplication.computeGathered(views, indexes, ScalarArray.allocate(20)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void listsOfSeveralChunksMatch() {
    int size = (1 << 22) + 3;
    List<BigInteger> logarithms = drawSmallValues(random, 400, 200);
    int[] indexes = random.ints(size, 0, logarithms.size()).toArray();
    ScalarArray scalars =
        Oracle.toScalars(drawValues(random, 1000, 37)).gather(random.ints(size, 0, 1000).toArray());
    assertLogarithm(
        MultiScalarMultiplication.compute(Oracle.toPoints(logarithms).gather(indexes), scalars),
        scalars.innerProduct(Oracle.toScalars(logarithms).gather(indexes)).toBigInteger());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 40, 157, 700, 3000, 40_000})
  void generatorTableMatches(int size) {
    PointArray generators = Oracle.toPoints(drawSmallValues(random, size, 200));
    GeneratorTable table = new GeneratorTable(generators);
    for (List<BigInteger> values :
        List.of(
            drawValues(random, size, 256),
            Oracle.listBoundaryValues(),
            generateValues(100, _ -> BigInteger.ZERO),
            generateValues(2000, index -> BigInteger.ONE.shiftLeft(index % 256)))) {
      ScalarArray scalars = Oracle.toScalars(values.subList(0, Math.min(size, values.size())));
      assertThat(table.sumProducts(scalars))
          .isEqualTo(
              MultiScalarMultiplication.compute(generators.slice(0, scalars.size()), scalars));
    }
  }

  @Test
  void cancellationStopsARunningSum() {
    List<PointArray> points = List.of(Oracle.toPoints(drawSmallValues(random, 5000, 200)));
    ScalarArray scalars = Oracle.toScalars(drawValues(random, 5000, 256));
    AtomicInteger checkCount = new AtomicInteger();
    assertThatThrownBy(
            () ->
                MultiScalarMultiplication.computeAll(
                    points, scalars, () -> checkCount.incrementAndGet() > 1))
        .isInstanceOf(CancellationException.class);
  }

  /** Uses mostly distinct points; equal, opposite and identity points; and one repeated point. */
  private void assertSums(List<BigInteger> scalars) {
    int size = scalars.size();
    List<List<BigInteger>> logarithms =
        List.of(
            drawSmallValues(random, size, 200),
            drawSmallValues(random, size, 1),
            generateValues(size, _ -> BigInteger.TEN));
    List<Point> sums =
        MultiScalarMultiplication.computeAll(
            logarithms.stream().map(Oracle::toPoints).toList(), Oracle.toScalars(scalars));
    for (int array = 0; array < logarithms.size(); array++) {
      BigInteger expected = BigInteger.ZERO;
      for (int index = 0; index < size; index++) {
        expected = expected.add(scalars.get(index).multiply(logarithms.get(array).get(index)));
      }
      assertLogarithm(sums.get(array), expected);
    }
  }
}
