package org.mixvote.math;

import org.jspecify.annotations.Nullable;
import org.mixvote.math.curve.BatchAdder;
import org.mixvote.math.field.Words;
import org.mixvote.math.multiplication.OddMultiplesTable;

/**
 * Multiplies one point by many scalars. Immutable and thread-safe; a table takes at most 32 MiB.
 *
 * <p>No branch depends on a scalar, unless an addition meets an equal or opposite point, which has
 * negligible probability for a random scalar. The table indexes do depend on the scalars.
 */
public final class FixedBaseTable {
  private static final int MINIMUM_WINDOW_BITS = 4;
  private static final int MAXIMUM_WINDOW_BITS = 16;

  /** The cost of computing and storing a table entry, in additions. */
  private static final double ENTRY_COST = 2;

  private static volatile @Nullable FixedBaseTable generatorTable;

  private final int windowBits;
  private final OddMultiplesTable multiples;

  private FixedBaseTable(Point base, int windowBits) {
    this.windowBits = windowBits;
    multiples = new OddMultiplesTable(base.toJacobian(), windowBits);
  }

  /** Builds the table that is cheapest for the given number of multiplications over its life. */
  public static FixedBaseTable create(Point base, long expectedMultiplicationCount) {
    return new FixedBaseTable(base, chooseWindowBits(expectedMultiplicationCount));
  }

  /** Returns the process's table for the generator, replacing it if a larger one is cheaper. */
  public static FixedBaseTable forGenerator(long expectedMultiplicationCount) {
    int windowBits = chooseWindowBits(expectedMultiplicationCount);
    FixedBaseTable table = generatorTable;
    return table != null && table.windowBits >= windowBits ? table : growGeneratorTable(windowBits);
  }

  public PointArray multiply(ScalarArray scalars) {
    PointArray products = PointArray.allocate(scalars.size());
    multiplyInto(scalars, products);
    return products;
  }

  /** Sets {@code products[i]} to {@code scalars[i] * base}. */
  public void multiplyInto(ScalarArray scalars, PointArray products) {
    scalars.requireSize("products", products.size());
    multiplyBatches(scalars, products, false);
  }

  /** Adds {@code scalars[i] * base} to {@code accumulators[i]}. */
  public void multiplyAndAdd(ScalarArray scalars, PointArray accumulators) {
    scalars.requireSize("accumulators", accumulators.size());
    multiplyBatches(scalars, accumulators, true);
  }

  private void multiplyBatches(ScalarArray scalars, PointArray results, boolean isAccumulating) {
    results.forEachBatch(
        (from, to) -> {
          BatchAdder adder = BatchAdder.forCurrentThread();
          if (isAccumulating) {
            adder.getSums().load(results.words, results.firstIndex + from, to - from, 0);
          }
          multiples.multiplyBatch(
              scalars.words, scalars.firstIndex + from, to - from, adder, isAccumulating);
          adder.getSums().store(results.words, results.firstIndex + from);
        });
  }

  private static synchronized FixedBaseTable growGeneratorTable(int windowBits) {
    FixedBaseTable table = generatorTable;
    if (table == null || table.windowBits < windowBits) {
      table = new FixedBaseTable(Point.GENERATOR, windowBits);
      generatorTable = table;
    }
    return table;
  }

  private static int chooseWindowBits(long multiplicationCount) {
    int best = MINIMUM_WINDOW_BITS;
    for (int windowBits = best + 1; windowBits <= MAXIMUM_WINDOW_BITS; windowBits++) {
      if (estimateCost(windowBits, multiplicationCount) < estimateCost(best, multiplicationCount)) {
        best = windowBits;
      }
    }
    return best;
  }

  private static double estimateCost(int windowBits, long multiplicationCount) {
    return Math.ceilDiv(Words.BIT_COUNT, windowBits)
        * (multiplicationCount + ENTRY_COST * (1 << (windowBits - 1)));
  }
}
