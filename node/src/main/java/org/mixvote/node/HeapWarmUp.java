package org.mixvote.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.stream.LongStream;
import org.mixvote.election.manifest.Manifest;

/**
 * Grows the heap of a large election's node before it starts. Otherwise the heap grows during the
 * cascade, and collections that copy into untouched pages pause for up to a second. {@code
 * -XX:+AlwaysPreTouch} would do the same to every command and every small election.
 */
public final class HeapWarmUp {
  private static final int MINIMUM_ROLL_SIZE = 1_000_000;
  private static final long BYTES_PER_ROLL_ENTRY = 4000;
  private static final long RESERVED_BYTE_COUNT = 256L << 20;

  /** Just below a multiple of every region size up to 32 MiB, with room for the array's header. */
  private static final int BLOCK_BYTE_COUNT = (32 << 20) - 1024;

  private HeapWarmUp() {}

  /**
   * Does nothing from the opening time on, when a restart must be quick. Must be called while no
   * other thread allocates.
   */
  public static void growHeap(Manifest manifest, Instant now) {
    long byteCount = computeByteCount(manifest.getRollSize(), Runtime.getRuntime().maxMemory());
    if (byteCount > 0 && now.isBefore(manifest.getOpeningTime().toInstant())) {
      HotSpotDiagnosticMXBean options =
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      // Other collectors cannot fill that much of the heap with live arrays.
      if (Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())) {
        options.setVMOption("MaxHeapFreeRatio", "100");
        var _ =
            LongStream.range(0, byteCount / BLOCK_BYTE_COUNT)
                .parallel()
                .mapToObj(_ -> new byte[BLOCK_BYTE_COUNT])
                .toList();
      }
    }
  }

  static long computeByteCount(int rollSize, long heapLimit) {
    return rollSize < MINIMUM_ROLL_SIZE
        ? 0
        : Math.clamp(heapLimit - RESERVED_BYTE_COUNT, 0, BYTES_PER_ROLL_ENTRY * rollSize);
  }
}
