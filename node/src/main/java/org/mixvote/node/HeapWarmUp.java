package org.mixvote.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

/**
 * Grows the heap of a large election's node to its {@link HeapEstimate} before it starts, and keeps
 * it there unless live data needs more. Otherwise the heap grows during the cascade, and a virtual
 * machine takes up to 10 s to touch a gigabyte for the first time.
 */
public final class HeapWarmUp {
  private static final int MINIMUM_ROLL_SIZE = 1_000_000;
  private static final Duration MIXER_START_MARGIN = Duration.ofMinutes(10);
  private static final long RESERVED_BYTE_COUNT = 256L << 20;

  /** Just below a multiple of every region size up to 32 MiB, with room for the array's header. */
  private static final int BLOCK_BYTE_COUNT = (32 << 20) - 1024;

  private HeapWarmUp() {}

  /**
   * Touches no memory when a restart must be quick: on a replica from the opening time on, and on a
   * mixer from shortly before the close. Must be called while no other thread allocates.
   */
  public static void growHeap(Manifest manifest, Role role, Instant now) {
    long byteCount =
        computeByteCount(
            role,
            manifest.getShuffleScheme(),
            manifest.getRollSize(),
            Runtime.getRuntime().maxMemory());
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    // Other collectors cannot fill that much of the heap with live arrays.
    if (byteCount == 0 || !Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())) {
      return;
    }
    options.setVMOption("MinHeapFreeRatio", "0");
    Instant deadline =
        role == Role.MIXER
            ? manifest.getClosingTime().toInstant().minus(MIXER_START_MARGIN)
            : manifest.getOpeningTime().toInstant();
    if (now.isBefore(deadline)) {
      options.setVMOption("MaxHeapFreeRatio", "100");

      var _ =
          LongStream.range(0, byteCount / BLOCK_BYTE_COUNT)
              .parallel()
              .mapToObj(_ -> new byte[BLOCK_BYTE_COUNT])
              .toList();
    }
  }

  static long computeByteCount(Role role, ShuffleScheme scheme, int rollSize, long heapLimit) {
    return rollSize < MINIMUM_ROLL_SIZE
        ? 0
        : Math.clamp(
            heapLimit - RESERVED_BYTE_COUNT,
            0,
            HeapEstimate.computeByteCount(role, scheme, rollSize));
  }
}
