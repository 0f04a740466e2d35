package org.mixvote.math.field;

import static org.mixvote.math.field.Modulus.FIELD;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Field arithmetic on rows of 32 elements, one in each lane, in Montgomery form.
 *
 * <p>An element has the limbs of the active {@link LimbLayout}. A row keeps limb i of lane l at
 * index {@code i * LANE_COUNT + l}, whatever the vector width. A <i>word row</i> holds the four
 * {@link Words} of each lane in the same way. A lane mask is an {@code int} with a bit for each
 * lane.
 *
 * <p>The layout bounds <i>tight</i> and <i>loose</i> rows. Unless a method says otherwise, operands
 * may be loose, results are tight, and the result row may be one of the operands. No arithmetic
 * operation branches on a value or meets a subnormal number.
 */
public final class Rows {
  public static final int LANE_COUNT = Integer.SIZE;

  /**
   * The unused words at the start of an array of pairs. With the 16-byte array header they fill one
   * cache line. G1 starts a large array at a line, so each pair then occupies one line, not two.
   */
  public static final int PAIR_PADDING = 6;

  private static final int LIMB_COUNT = 6;

  private static final Residue RADIX_RESIDUE =
      FIELD.createResidue(BigInteger.ONE.shiftLeft(PackedElement.RADIX_BITS));
  private static final long[] ZERO = allocate();
  private static final long[] RADIX = broadcast(RADIX_RESIDUE);
  private static final long[] INVERSE_RADIX = broadcast(RADIX_RESIDUE.invert());

  private Rows() {}

  /** Compiles every vector kernel now, and tells whether all of them are in use. */
  public static boolean warmUp() {
    // Two at a time: a kernel runs boxed code for as long as it waits for the compiler.
    Kernels.ALL.getFirst().startWarmUp();
    for (int index = 1; index < Kernels.ALL.size(); index++) {
      Kernels.ALL.get(index).startWarmUp();
      Kernels.ALL.get(index - 1).awaitWarmUp();
    }
    return Kernels.ALL.stream().allMatch(TieredKernel::awaitWarmUp);
  }

  public static long countKernels(KernelState state) {
    return Kernels.ALL.stream().filter(kernel -> kernel.getState() == state).count();
  }

  /** Returns a row of zeros, which also serves as a word row. */
  public static long[] allocate() {
    return new long[LIMB_COUNT * LANE_COUNT];
  }

  public static long[][] allocate(int rowCount) {
    return new long[rowCount][LIMB_COUNT * LANE_COUNT];
  }

  /** Returns a tight row with {@code element} in every lane. */
  public static long[] broadcast(Residue element) {
    long[] result = allocate();
    fill(result, element);
    return result;
  }

  static void fill(long[] row, Residue element) {
    long[] words = new long[Words.WORD_COUNT];
    PackedElement.store(element, words, 0);

    for (int index = 0; index < Words.WORD_COUNT; index++) {
      Arrays.fill(row, index * LANE_COUNT, (index + 1) * LANE_COUNT, words[index]);
    }
    unpack(row, row);
    subtract(row, ZERO, row);
  }

  /** Multiplies by the tight row {@code factor}. */
  public static void multiply(long[] operand, long[] factor, long[] result) {
    multiplyDifference(operand, ZERO, factor, result);
  }

  /** Multiplies a difference by the tight row {@code factor}; the subtraction is almost free. */
  public static void multiplyDifference(
      long[] minuend, long[] subtrahend, long[] factor, long[] result) {
    Kernels.MULTIPLY.run(minuend, subtrahend, factor, ZERO, result);
  }

  /** Computes {@code (a - b) * factor - c} for a tight {@code factor}, into another row than c. */
  public static void multiplyAndSubtract(
      long[] a, long[] b, long[] factor, long[] c, long[] result) {
    Kernels.MULTIPLY_SUBTRACT.run(a, b, factor, c, result);
  }

  /** Computes {@code a^2 - b - c} into a row that is not an operand. */
  public static void squareAndSubtract(long[] a, long[] b, long[] c, long[] result) {
    Kernels.SQUARE_SUBTRACT.run(a, b, c, ZERO, result);
  }

  /** Squares a row into another row. */
  public static void square(long[] operand, long[] result) {
    Kernels.SQUARE.run(operand, ZERO, ZERO, ZERO, result);
  }

  public static void subtract(long[] minuend, long[] subtrahend, long[] result) {
    subtractBoth(minuend, subtrahend, ZERO, result);
  }

  /** Computes {@code a - b - c}. */
  public static void subtractBoth(long[] a, long[] b, long[] c, long[] result) {
    Kernels.SUBTRACT.run(a, b, c, ZERO, result);
  }

  /** Converts a word row of {@link PackedElement}s into a loose row. */
  public static void unpack(long[] words, long[] result) {
    unpack(words, ZERO, result);
  }

  /** Unpacks into a loose row, negating the lanes whose entry in {@code negationFlags} is odd. */
  public static void unpack(long[] words, long[] negationFlags, long[] result) {
    Kernels.UNPACK.run(words, negationFlags, ZERO, ZERO, result);
  }

  /**
   * Fills two word rows from an array of pairs of four-word elements. Lane l takes the pair at
   * index {@code references[l] / 2}, counted after {@link #PAIR_PADDING}.
   */
  public static void gatherPairs(
      long[] pairs, long[] references, long[] firstWords, long[] secondWords) {
    Kernels.GATHER.run(pairs, references, ZERO, firstWords, secondWords);
  }

  /** Gathers and unpacks pairs, and negates the second element where the reference is odd. */
  public static void loadPairs(long[] pairs, long[] references, long[] firstRow, long[] secondRow) {
    if (Kernels.LOAD_PAIRS.isPresent()) {
      Kernels.LOAD_PAIRS.get().run(pairs, references, ZERO, firstRow, secondRow);
    } else {
      Kernels.gatherAndUnpack(pairs, references, ZERO, firstRow, secondRow);
    }
  }

  /** Converts a loose row into a word row of {@link PackedElement}s. */
  public static void pack(long[] operand, long[] words) {
    Kernels.PACK.run(operand, ZERO, ZERO, ZERO, words);
  }

  /** Converts a word row of ordinary integers into a tight row. */
  public static void fromIntegers(long[] words, long[] result) {
    unpack(words, result);
    multiply(result, RADIX, result);
  }

  /** Converts a row into a word row of ordinary canonical integers. */
  public static void toIntegers(long[] operand, long[] words) {
    multiply(operand, INVERSE_RADIX, words);
    pack(words, words);
  }

  /** Returns the mask of the lanes in which two loose rows hold the same field element. */
  public static int findEqualLanes(long[] left, long[] right, long[] scratch) {
    subtract(left, right, scratch);
    pack(scratch, scratch);
    return findZeroLanes(scratch);
  }

  /** Returns the mask of the lanes of a word row that are zero. */
  public static int findZeroLanes(long[] words) {
    int laneMask = 0;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      if (words[lane] == 0
          && (words[LANE_COUNT + lane]
                  | words[2 * LANE_COUNT + lane]
                  | words[3 * LANE_COUNT + lane])
              == 0) {
        laneMask |= 1 << lane;
      }
    }
    return laneMask;
  }

  public static void copyLanes(long[] source, long[] target, int laneMask) {
    for (int remaining = laneMask; remaining != 0; remaining &= remaining - 1) {
      int lane = Integer.numberOfTrailingZeros(remaining);
      for (int limb = 0; limb < LIMB_COUNT; limb++) {
        target[limb * LANE_COUNT + lane] = source[limb * LANE_COUNT + lane];
      }
    }
  }

  public static void clearLanes(long[] target, int laneMask) {
    copyLanes(ZERO, target, laneMask);
  }
}
