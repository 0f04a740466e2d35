package org.mixvote.math.field;

import static org.mixvote.math.field.LimbLayout.ACTIVE;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The kernels behind {@link Rows}, with their fallbacks. A kernel's threshold is about the number
 * of calls after which its fallback has lost as much time as compiling costs
 * (journal/decisions/kernel-warm-up.md).
 */
final class Kernels {
  static final TieredKernel MULTIPLY = createKernel(Operation.MULTIPLY, 1 << 18);
  static final TieredKernel SQUARE = createKernel(Operation.SQUARE, Kernels::square, 1 << 23);
  static final TieredKernel MULTIPLY_SUBTRACT =
      createKernel(Operation.MULTIPLY_SUBTRACT, Kernels::multiplyAndSubtract, 1 << 22);
  static final TieredKernel SQUARE_SUBTRACT =
      createKernel(Operation.SQUARE_SUBTRACT, Kernels::squareAndSubtract, 1 << 22);
  static final TieredKernel SUBTRACT = createKernel(Operation.SUBTRACT, 1 << 19);
  static final TieredKernel UNPACK = createKernel(Operation.UNPACK, 1 << 19);
  static final TieredKernel PACK = createKernel(Operation.PACK, 1 << 19);
  static final TieredKernel ORDER_MULTIPLY_ADD =
      createKernel(Operation.ORDER_MULTIPLY_ADD, 1 << 19);
  static final TieredKernel ORDER_PACK = createKernel(Operation.ORDER_PACK, 1 << 19);

  // A constructor reference would load VectorGather, and with it the Vector API, at once.
  static final TieredKernel GATHER =
      new TieredKernel("GATHER", new ScalarGather(), () -> new VectorGather(), 1 << 20);

  /** Absent for the other layout, whose vectors are shorter than a pair. */
  static final Optional<TieredKernel> LOAD_PAIRS =
      ACTIVE == LimbLayout.INTEGER
          ? Optional.of(
              new TieredKernel(
                  "LOAD_PAIRS", Kernels::gatherAndUnpack, () -> new WidePairLoad(), 1 << 22))
          : Optional.empty();

  static final List<TieredKernel> ALL =
      Stream.concat(
              Stream.of(
                  MULTIPLY,
                  SQUARE,
                  MULTIPLY_SUBTRACT,
                  SQUARE_SUBTRACT,
                  SUBTRACT,
                  UNPACK,
                  PACK,
                  ORDER_MULTIPLY_ADD,
                  ORDER_PACK,
                  GATHER),
              LOAD_PAIRS.stream())
          .toList();

  private static final Kernel SCALAR_SQUARE = ACTIVE.getScalarKernel(Operation.SQUARE);

  private Kernels() {}

  static void gatherAndUnpack(
      long[] pairs, long[] references, long[] unused, long[] firstRow, long[] secondRow) {
    Rows.gatherPairs(pairs, references, firstRow, secondRow);
    Rows.unpack(firstRow, firstRow);
    Rows.unpack(secondRow, references, secondRow);
  }

  private static TieredKernel createKernel(Operation operation, int callThreshold) {
    return createKernel(operation, ACTIVE.getScalarKernel(operation), callThreshold);
  }

  private static TieredKernel createKernel(
      Operation operation, Kernel fallback, int callThreshold) {
    return new TieredKernel(
        operation.name(), fallback, () -> ACTIVE.getVectorKernel(operation), callThreshold);
  }

  /** The vector multiplication is far faster than the scalar squaring, and is compiled first. */
  private static void square(long[] a, long[] zero, long[] c, long[] d, long[] result) {
    if (MULTIPLY.isVectorized()) {
      MULTIPLY.run(a, zero, a, d, result);
    } else {
      MULTIPLY.countCall();
      SCALAR_SQUARE.run(a, zero, c, d, result);
    }
  }

  private static void multiplyAndSubtract(long[] a, long[] b, long[] c, long[] d, long[] result) {
    Rows.multiplyDifference(a, b, c, result);
    Rows.subtract(result, d, result);
  }

  private static void squareAndSubtract(
      long[] a, long[] b, long[] c, long[] unused, long[] result) {
    Rows.square(a, result);
    Rows.subtractBoth(result, b, c, result);
  }
}
