package org.mixvote.math.multiplication;

import org.mixvote.math.curve.BatchAdder;
import org.mixvote.math.curve.PackedPoints;
import org.mixvote.math.field.Words;

/**
 * Multiplies many points by one secret scalar with odd signed digits. The sequence of operations
 * and of memory accesses is the same for every scalar, except the few within 32 of zero modulo q,
 * whose last addition may meet an equal or opposite point.
 */
public final class SecretMultiplication {
  /** The tables of this many points, 512 KiB, fit the level 2 cache. */
  public static final int BATCH_SIZE = 1024;

  private static final int WINDOW_BITS = 4;
  private static final int WINDOW_COUNT = Math.ceilDiv(Words.BIT_COUNT, WINDOW_BITS);

  private final int[] digitReferences = new int[WINDOW_COUNT];

  public SecretMultiplication(long[] scalar) {
    SignedScalars form = new SignedScalars(1);
    form.setOddForm(0, scalar, 0);
    long[] reference = new long[1];
    for (int window = 0; window < WINDOW_COUNT; window++) {
      form.extractOddDigits(window, WINDOW_BITS, 0, reference);
      digitReferences[window] = (int) reference[0];
    }
  }

  /** Writes the products of one batch to the indexes {@code from..to} of {@code products}. */
  public void multiplyBatch(PointSource source, int from, int to, long[] products) {
    long[][] table = BatchMultiples.computeOddMultiples(source, from, to, 1 << (WINDOW_BITS - 1));
    long[] selected = PackedPoints.allocate(to - from);
    BatchAdder adder = BatchAdder.forCurrentThread();
    // In a group of prime order, a table entry is the identity exactly if the public input is.
    adder.getSums().load(table[0], 0, to - from, 0);
    int[] identityMasks = adder.getSums().getIdentityMasks();
    int negationBit = selectDigit(table, WINDOW_COUNT - 1, selected);
    adder.getSums().loadSecret(selected, to - from, negationBit, identityMasks);
    for (int window = WINDOW_COUNT - 2; window >= 0; window--) {
      for (int bit = 0; bit < WINDOW_BITS; bit++) {
        adder.doubleSums();
      }
      negationBit = selectDigit(table, window, selected);
      adder.getAddends().loadSecret(selected, to - from, negationBit, identityMasks);
      adder.accumulateAddends();
    }
    adder.getSums().store(products, from);
  }

  /**
   * Copies the entry of the digit at {@code window} to {@code selected}, and returns its sign bit.
   */
  private int selectDigit(long[][] table, int window, long[] selected) {
    int reference = digitReferences[window];
    for (int firstEntry = 0; firstEntry < table.length; firstEntry += 4) {
      selectAmongFour(table, firstEntry, reference >>> 1, selected);
    }
    return reference & 1;
  }

  /** Reads four entries, and overwrites {@code target} if {@code selectedEntry} is one of them. */
  private static void selectAmongFour(
      long[][] table, int firstEntry, int selectedEntry, long[] target) {
    long[] a = table[firstEntry];
    long[] b = table[firstEntry + 1];
    long[] c = table[firstEntry + 2];
    long[] d = table[firstEntry + 3];
    long aMask = computeEqualityMask(firstEntry, selectedEntry);
    long bMask = computeEqualityMask(firstEntry + 1, selectedEntry);
    long cMask = computeEqualityMask(firstEntry + 2, selectedEntry);
    long dMask = computeEqualityMask(firstEntry + 3, selectedEntry);
    long keepMask = ~(aMask | bMask | cMask | dMask);
    for (int index = 0; index < target.length; index++) {
      target[index] =
          (target[index] & keepMask)
              | (a[index] & aMask)
              | (b[index] & bMask)
              | (c[index] & cMask)
              | (d[index] & dMask);
    }
  }

  private static long computeEqualityMask(int left, int right) {
    return ((left ^ right) - 1L) >> 63;
  }
}
