package org.mixvote.math;

import java.util.Arrays;
import java.util.List;
import org.mixvote.math.field.OrderRows;
import org.mixvote.math.field.Rows;

/**
 * A sum of products of two polynomials whose coefficients are {@link OrderRows}, by Karatsuba's
 * method. The three partial products are summed separately, and recombined only once.
 */
final class RowConvolution {
  /** An addition costs as much as a product, so shorter polynomials gain nothing. */
  private static final int MINIMUM_SPLIT_SIZE = 6;

  private static final long[] ONE = createFactor(Scalar.ONE);
  private static final long[] MINUS_ONE = createFactor(Scalar.of(-1));

  private final int size;
  private final int lowSize;

  /** The products of the low halves, the high halves and the halves' sums; empty if unsplit. */
  private final List<RowConvolution> parts;

  private final long[][] unsplitSums;
  private final long[][] factorSums;
  private final long[][] operandSums;

  /** Both polynomials have {@code size} coefficients. */
  RowConvolution(int size) {
    this.size = size;
    boolean isSplit = size >= MINIMUM_SPLIT_SIZE;
    lowSize = isSplit ? Math.ceilDiv(size, 2) : 0;
    parts =
        isSplit
            ? List.of(
                new RowConvolution(lowSize),
                new RowConvolution(size - lowSize),
                new RowConvolution(lowSize))
            : List.of();
    unsplitSums = Rows.allocate(isSplit ? 0 : 2 * size - 1);
    factorSums = Rows.allocate(lowSize);
    operandSums = Rows.allocate(lowSize);
  }

  /** Adds the product of the polynomials that start at {@code from} in both arrays. */
  void addProduct(long[][] factors, long[][] operands, int from) {
    if (parts.isEmpty()) {
      for (int i = 0; i < size; i++) {
        for (int j = 0; j < size; j++) {
          long[] sum = unsplitSums[i + j];
          OrderRows.multiplyAdd(operands[from + j], factors[from + i], sum, sum);
        }
      }
      return;
    }
    parts.get(0).addProduct(factors, operands, from);
    parts.get(1).addProduct(factors, operands, from + lowSize);
    addHalves(factors, from, factorSums);
    addHalves(operands, from, operandSums);
    parts.get(2).addProduct(factorSums, operandSums, 0);
  }

  /** Returns the {@code 2·size - 1} coefficients of the sum, and leaves this object unusable. */
  long[][] finishSums() {
    if (parts.isEmpty()) {
      return unsplitSums;
    }
    long[][] low = parts.get(0).finishSums();
    long[][] high = parts.get(1).finishSums();
    long[][] middle = parts.get(2).finishSums();
    addScaled(MINUS_ONE, low, middle, 0);
    addScaled(MINUS_ONE, high, middle, 0);
    long[][] sums = Arrays.copyOf(low, 2 * size - 1);
    sums[low.length] = Rows.allocate();
    System.arraycopy(high, 0, sums, 2 * lowSize, high.length);
    addScaled(ONE, middle, sums, lowSize);
    return sums;
  }

  private void addHalves(long[][] rows, int from, long[][] sums) {
    for (int index = 0; index < lowSize; index++) {
      long[] low = rows[from + index];
      if (lowSize + index < size) {
        OrderRows.multiplyAdd(rows[from + lowSize + index], ONE, low, sums[index]);
      } else {
        System.arraycopy(low, 0, sums[index], 0, low.length);
      }
    }
  }

  private static void addScaled(long[] factor, long[][] rows, long[][] sums, int firstSum) {
    for (int index = 0; index < rows.length; index++) {
      OrderRows.multiplyAdd(rows[index], factor, sums[firstSum + index], sums[firstSum + index]);
    }
  }

  private static long[] createFactor(Scalar value) {
    return OrderRows.convertToFactor(OrderRows.broadcast(value.words));
  }
}
