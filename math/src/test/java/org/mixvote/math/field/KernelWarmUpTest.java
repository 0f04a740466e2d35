package org.mixvote.math.field;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

class KernelWarmUpTest {
  @BeforeAll
  static void compileKernels() {
    assertThat(Rows.warmUp())
        .isEqualTo(JvmOptions.HAS_FMA_INSTRUCTION && JvmOptions.VECTOR_LENGTH >= 4);
  }

  @Test
  void failedWarmUpIsReportedAndKeepsTheFallback() {
    TieredKernel kernel =
        new TieredKernel(
            "test",
            (_, _, _, _, result) -> result[0] = 7,
            () -> {
              throw new LinkageError("injected failure");
            },
            Integer.MAX_VALUE);
    assertThat(kernel.getState()).isEqualTo(KernelState.PENDING);

    kernel.startWarmUp();

    assertThat(kernel.awaitWarmUp()).isFalse();
    assertThat(kernel.getState())
        .isEqualTo(KernelWarmUp.isSupported() ? KernelState.FAILED : KernelState.UNSUPPORTED);
    long[] row = Rows.allocate();
    kernel.run(row, row, row, row, row);
    assertThat(row[0]).isEqualTo(7);
  }

  @Test
  void activeKernelsBoxNoVectors() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] operand = Rows.allocate();
    long[] result = Rows.allocate();
    for (TieredKernel kernel : Kernels.ALL) {
      long allocatedByteCount = -threads.getCurrentThreadAllocatedBytes();
      for (int call = 0; call < 1000; call++) {
        kernel.run(operand, operand, operand, operand, result);
      }
      allocatedByteCount += threads.getCurrentThreadAllocatedBytes();
      assertThat(allocatedByteCount / 1000)
          .as("bytes per call")
          .isLessThan(Long.BYTES * Rows.LANE_COUNT);
    }
  }

  @Test
  void activeKernelsAgreeWithSinglePointArithmetic() {
    byte[] bytes = new byte[3000 * Point.BYTE_COUNT];
    new Random(8).nextBytes(bytes);
    ScalarArray scalars = ScalarArray.allocate(3000);
    scalars.fillFromBits(bytes, 0, 256);
    FixedBaseTable.forGenerator(3000).multiply(scalars).encode(bytes, 0, Point.BYTE_COUNT);
    PointArray points = PointArray.allocate(3000);
    points.decode(bytes, 0, Point.BYTE_COUNT);
    assertThat(MultiScalarMultiplication.compute(points.multiply(scalars.get(0)), scalars))
        .isEqualTo(Point.multiplyGenerator(scalars.innerProduct(scalars).multiply(scalars.get(0))));
  }
}
