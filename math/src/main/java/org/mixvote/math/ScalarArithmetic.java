package org.mixvote.math;

import static org.mixvote.math.field.OrderRows.convertToFactor;
import static org.mixvote.math.field.Rows.LANE_COUNT;

import org.jspecify.annotations.Nullable;
import org.mixvote.math.field.OrderRows;
import org.mixvote.math.field.Rows;
import org.mixvote.math.field.Words;

/** The loops of {@link ScalarArray} over one range of indexes, a row at a time. */
final class ScalarArithmetic {
  /**
   * The elements that one lane multiplies in sequence. Odd, so that lanes use different cache sets.
   */
  static final int RUN_LENGTH = 31;

  private final long[] value = Rows.allocate();
  private final long[] operand = Rows.allocate();
  private final int from;
  private final int to;

  ScalarArithmetic(int from, int to) {
    this.from = from;
    this.to = to;
  }

  /** Writes {@code addends + factor * scaled}; {@code result} may be one of the operands. */
  void addScaled(
      @Nullable ScalarArray addends, Scalar factor, ScalarArray scaled, ScalarArray result) {
    long[] factorRow = convertToFactor(OrderRows.broadcast(factor.words));
    long[] addendRow = Rows.allocate();
    for (int index = from; index < to; index += LANE_COUNT) {
      if (addends != null) {
        loadRow(addends, index, 1, addendRow);
      }
      OrderRows.multiplyAdd(loadRow(scaled, index, 1, operand), factorRow, addendRow, value);
      storeValue(result, index, 1);
    }
  }

  /** Adds {@code factor * values[firstValue + i] + offset} to element i of {@code sums}. */
  void addLinearTerms(
      Scalar factor, int[] values, int firstValue, Scalar offset, ScalarArray sums) {
    long[] factorRow = convertToFactor(OrderRows.broadcast(factor.words));
    long[] oneRow = convertToFactor(OrderRows.broadcast(Scalar.ONE.words));
    long[] offsetRow = OrderRows.broadcast(offset.words);
    long[] words = Rows.allocate();
    for (int index = from; index < to; index += LANE_COUNT) {
      for (int lane = countLanes(index, 1) - 1; lane >= 0; lane--) {
        words[lane] = Integer.toUnsignedLong(values[firstValue + index + lane]);
      }
      Rows.unpack(words, operand);
      OrderRows.multiplyAdd(operand, factorRow, offsetRow, value);
      OrderRows.multiplyAdd(loadRow(sums, index, 1, operand), oneRow, value, value);
      storeValue(sums, index, 1);
    }
  }

  void multiplyElements(ScalarArray left, ScalarArray right, ScalarArray result) {
    for (int index = from; index < to; index += LANE_COUNT) {
      loadRow(left, index, 1, value);
      multiplyValue(right, index, 1);
      storeValue(result, index, 1);
    }
  }

  /** Returns the inner product, or the sum of {@code left} if there is no {@code right}. */
  Scalar sumProducts(ScalarArray left, @Nullable ScalarArray right) {
    long[] rightRow = OrderRows.broadcast(Scalar.ONE.words);
    for (int index = from; index < to; index += LANE_COUNT) {
      if (right != null) {
        loadRow(right, index, 1, rightRow);
      }
      OrderRows.multiplyAdd(loadRow(left, index, 1, operand), rightRow, value, value);
    }
    // No operand was a factor, so the sums are divided by R.
    ScalarArray laneSums = ScalarArray.allocate(Math.min(LANE_COUNT, to - from));
    OrderRows.store(
        convertToFactor(value), operand, laneSums.words, 0, Words.WORD_COUNT, laneSums.size());
    Scalar sum = Scalar.ZERO;
    for (int lane = 0; lane < laneSums.size(); lane++) {
      sum = sum.add(laneSums.get(lane));
    }
    return sum;
  }

  /**
   * Writes the prefix products of each run of {@link #RUN_LENGTH} elements, times the run's element
   * of {@code initialValues}. The range starts at a run.
   */
  void multiplyRuns(ScalarArray factors, ScalarArray initialValues, ScalarArray result) {
    for (int start = from; start < to; start += LANE_COUNT * RUN_LENGTH) {
      OrderRows.load(
          initialValues.words,
          initialValues.getOffset(start / RUN_LENGTH),
          Words.WORD_COUNT,
          countLanes(start, RUN_LENGTH),
          value);
      for (int index = start; index < Math.min(to, start + RUN_LENGTH); index++) {
        multiplyValue(factors, index, RUN_LENGTH);
        storeValue(result, index, RUN_LENGTH);
      }
    }
  }

  private void multiplyValue(ScalarArray factors, int index, int stride) {
    OrderRows.multiply(value, convertToFactor(loadRow(factors, index, stride, operand)), value);
  }

  private long[] loadRow(ScalarArray array, int index, int stride, long[] row) {
    OrderRows.load(
        array.words,
        array.getOffset(index),
        stride * Words.WORD_COUNT,
        countLanes(index, stride),
        row);
    return row;
  }

  private void storeValue(ScalarArray array, int index, int stride) {
    OrderRows.store(
        value,
        operand,
        array.words,
        array.getOffset(index),
        stride * Words.WORD_COUNT,
        countLanes(index, stride));
  }

  private int countLanes(int index, int stride) {
    return Math.min(LANE_COUNT, Math.ceilDiv(to - index, stride));
  }
}
