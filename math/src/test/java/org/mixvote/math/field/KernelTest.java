package org.mixvote.math.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.math.field.Rows.LANE_COUNT;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;

/** Checks both twins of each kernel against BigInteger, up to the bounds of each layout. */
@PropertyDefaults(tries = 100)
class KernelTest {
  private static final BigInteger PRIME = Modulus.FIELD.getPrime();
  private static final BigInteger ORDER = Modulus.ORDER.getPrime();
  private static final long[] UNUSED = Rows.allocate();

  @Property(seed = "1")
  void multiplyGivesTightProducts(@ForAll LimbLayout layout, @ForAll Random random) {
    TestRows loose = TestRows.ofLoose(layout);
    TestRows tight = TestRows.ofTight(layout);
    BigInteger inverseRadix = BigInteger.ONE.shiftLeft(layout.radixBits).modInverse(PRIME);
    long[] a = loose.drawRow(random);
    long[] c = tight.drawRow(random);
    long[] d = loose.drawRow(random);
    for (long[] b : List.of(Rows.allocate(), a, loose.drawRow(random))) {
      IntFunction<BigInteger> product =
          lane ->
              loose
                  .getValue(a, lane)
                  .subtract(loose.getValue(b, lane))
                  .multiply(tight.getValue(c, lane))
                  .multiply(inverseRadix);
      tight.assertRow(runTwins(layout, Operation.MULTIPLY, a, b, c), PRIME, product);
      tight.assertRow(
          runTwins(layout, Operation.MULTIPLY_SUBTRACT, a, b, c, d),
          PRIME,
          lane -> product.apply(lane).subtract(loose.getValue(d, lane)));
    }
  }

  @Property(seed = "2")
  void squareGivesTightSquares(@ForAll LimbLayout layout, @ForAll Random random) {
    TestRows loose = TestRows.ofLoose(layout);
    TestRows tight = TestRows.ofTight(layout);
    BigInteger inverseRadix = BigInteger.ONE.shiftLeft(layout.radixBits).modInverse(PRIME);
    long[] a = loose.drawRow(random);
    long[] b = loose.drawRow(random);
    long[] c = loose.drawRow(random);
    IntFunction<BigInteger> square = lane -> loose.getValue(a, lane).pow(2).multiply(inverseRadix);
    tight.assertRow(runTwins(layout, Operation.SQUARE, a), PRIME, square);
    tight.assertRow(
        runTwins(layout, Operation.SQUARE_SUBTRACT, a, b, c),
        PRIME,
        lane ->
            square.apply(lane).subtract(loose.getValue(b, lane)).subtract(loose.getValue(c, lane)));
  }

  @Property(seed = "3")
  void subtractionsStayWithinBounds(@ForAll LimbLayout layout, @ForAll Random random) {
    TestRows loose = TestRows.ofLoose(layout);
    for (long[] a : List.of(Rows.allocate(), loose.drawRow(random))) {
      assertDifference(layout, a, Rows.allocate(), Rows.allocate());
      assertDifference(layout, a, loose.drawRow(random), loose.drawRow(random));
    }
  }

  @Property(seed = "4")
  void packIsCanonicalAndUnpackInvertsIt(@ForAll LimbLayout layout, @ForAll Random random) {
    TestRows loose = TestRows.ofLoose(layout);
    long[] row = loose.drawRow(random);
    long[] words = runTwins(layout, Operation.PACK, row);
    long[] negationFlags = Rows.allocate();
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      assertThat(TestRows.getWordValue(words, lane))
          .isEqualTo(loose.getValue(row, lane).mod(PRIME));
      negationFlags[lane] = random.nextLong();
    }
    loose.assertRow(
        runTwins(layout, Operation.UNPACK, words, negationFlags),
        PRIME,
        lane ->
            loose
                .getValue(row, lane)
                .multiply(BigInteger.valueOf(1 - 2 * (negationFlags[lane] & 1))));
  }

  @Property(seed = "6")
  void orderKernelsGiveCanonicalMultiplyAdds(@ForAll LimbLayout layout, @ForAll Random random) {
    TestRows loose = TestRows.ofLoose(layout);
    BigInteger inverseRadix = BigInteger.ONE.shiftLeft(layout.radixBits).modInverse(ORDER);
    long[] a = loose.drawRow(random);
    long[] b = loose.drawRow(random);
    long[] c = loose.drawRow(random);
    long[] row = runTwins(layout, Operation.ORDER_MULTIPLY_ADD, a, b, c);
    TestRows.ofTight(layout)
        .assertRow(
            row,
            ORDER,
            lane ->
                loose
                    .getValue(a, lane)
                    .multiply(loose.getValue(b, lane))
                    .multiply(inverseRadix)
                    .add(loose.getValue(c, lane)));
    long[] words = runTwins(layout, Operation.ORDER_PACK, row);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      assertThat(TestRows.getWordValue(words, lane))
          .isEqualTo(loose.getValue(row, lane).mod(ORDER));
    }
  }

  @Property(seed = "5")
  void gatherTransposesTheReferencedPairs(@ForAll Random random) {
    long[] pairs = random.longs(Rows.PAIR_PADDING + 8 * 20).toArray();
    long[] references = random.longs(LANE_COUNT, 0, 2 * 20).toArray();
    long[][] expected = Rows.allocate(2);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      for (int word = 0; word < 8; word++) {
        expected[word / 4][word % 4 * LANE_COUNT + lane] =
            pairs[Rows.PAIR_PADDING + (int) (references[lane] / 2 * 8) + word];
      }
    }
    for (Kernel kernel : List.of(new ScalarGather(), new VectorGather())) {
      long[][] actual = Rows.allocate(2);
      kernel.run(pairs, references, UNUSED, actual[0], actual[1]);
      assertThat(actual).isDeepEqualTo(expected);
    }
  }

  @Property(seed = "6")
  void widePairLoadEqualsGatherAndUnpack(@ForAll Random random) {
    long[] pairs = random.longs(Rows.PAIR_PADDING + 8 * 20).toArray();
    long[] references = random.longs(LANE_COUNT, 0, 2 * 20).toArray();
    long[][] words = Rows.allocate(2);
    new ScalarGather().run(pairs, references, UNUSED, words[0], words[1]);
    long[][] expected = Rows.allocate(2);
    Kernel unpack = LimbLayout.INTEGER.getScalarKernel(Operation.UNPACK);
    unpack.run(words[0], UNUSED, UNUSED, UNUSED, expected[0]);
    unpack.run(words[1], references, UNUSED, UNUSED, expected[1]);

    long[][] actual = Rows.allocate(2);
    new WidePairLoad().run(pairs, references, UNUSED, actual[0], actual[1]);

    assertThat(actual).isDeepEqualTo(expected);
  }

  private static void assertDifference(LimbLayout layout, long[] a, long[] b, long[] c) {
    TestRows tight = TestRows.ofTight(layout);
    tight.assertRow(
        runTwins(layout, Operation.SUBTRACT, a, b, c),
        PRIME,
        lane ->
            tight
                .getValue(a, lane)
                .subtract(tight.getValue(b, lane))
                .subtract(tight.getValue(c, lane)));
  }

  /** Runs the scalar twin into another row, and the vector twin in place unless it squares. */
  private static long[] runTwins(LimbLayout layout, Operation operation, long[]... operands) {
    long[][] rows = {UNUSED, UNUSED, UNUSED, UNUSED};
    System.arraycopy(operands, 0, rows, 0, operands.length);
    long[] expected = rows[0].clone();
    layout.getScalarKernel(operation).run(rows[0], rows[1], rows[2], rows[3], expected);
    // Without the FMA instruction, a process never uses a vector twin.
    if (JvmOptions.HAS_FMA_INSTRUCTION) {
      long[] actual = rows[0].clone();
      boolean isSquare = operation == Operation.SQUARE || operation == Operation.SQUARE_SUBTRACT;
      layout
          .getVectorKernel(operation)
          .run(isSquare ? rows[0] : actual, rows[1], rows[2], rows[3], actual);
      assertThat(actual).isEqualTo(expected);
    }
    return expected;
  }
}
