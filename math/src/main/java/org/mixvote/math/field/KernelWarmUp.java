package org.mixvote.math.field;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Gets a vector kernel compiled, on dummy rows. The JVM does not tell whether it intrinsified a
 * method, but a kernel stops allocating exactly when none of its vectors is boxed any more.
 */
final class KernelWarmUp {
  /** {@link VectorGather} needs four lanes, and no kernel has been measured with fewer. */
  private static final int MINIMUM_VECTOR_LENGTH = 4;

  private static final int ROUND_COUNT = 200;
  private static final int CALLS_PER_ROUND = 256;

  /** The pause after a round grows by this much; all pauses add up to 100 s. */
  private static final Duration PAUSE_INCREMENT = Duration.ofMillis(5);

  private KernelWarmUp() {}

  /** Tells whether this JVM and processor can run vector kernels without boxing. */
  static boolean isSupported() {
    return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
        && JvmOptions.HAS_FMA_INSTRUCTION
        && JvmOptions.HAS_C2_COMPILER
        && JvmOptions.VECTOR_LENGTH >= MINIMUM_VECTOR_LENGTH
        && ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads
        && threads.isThreadAllocatedMemoryEnabled();
  }

  /** Returns {@code kernel} once it is compiled, or throws. Requires {@link #isSupported}. */
  static Kernel compileKernel(Kernel kernel) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] operand = Rows.allocate();
    long[] result = Rows.allocate();
    for (int round = 0; round < ROUND_COUNT; round++) {
      long allocatedByteCount = threads.getCurrentThreadAllocatedBytes();
      for (int call = 0; call < CALLS_PER_ROUND; call++) {
        kernel.run(operand, operand, operand, operand, result);
      }
      if (threads.getCurrentThreadAllocatedBytes() == allocatedByteCount) {
        return kernel;
      }
      LockSupport.parkNanos(PAUSE_INCREMENT.multipliedBy(round).toNanos());
    }
    throw new IllegalStateException(
        "the kernel still boxes vectors after " + ROUND_COUNT + " warm-up rounds");
  }
}
