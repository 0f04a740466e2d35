package org.mixvote.node.preflight;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.math.Parallelism;

/**
 * The resources of a node's machine, as this JVM sees them.
 *
 * @param diskByteCount the free space, plus what the data directory holds already
 * @param syncMillis the median time of a small write and its fsync
 * @param vectorBitCount the width of the arithmetic kernels, or 0 if they are scalar
 */
record Machine(
    long diskByteCount,
    double syncMillis,
    long heapByteCount,
    long memoryByteCount,
    long openFileLimit,
    int vectorBitCount) {
  private static final int SYNC_SAMPLE_COUNT = 21;

  static Machine measureResources(Path dataDirectory) throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long usedByteCount =
        Directories.listFileSizes(dataDirectory).values().stream().mapToLong(Long::longValue).sum();
    String vectorByteCount =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("MaxVectorSize")
            .getValue();
    return new Machine(
        Files.getFileStore(dataDirectory).getUsableSpace() + usedByteCount,
        measureSyncMillis(dataDirectory),
        Runtime.getRuntime().maxMemory(),
        system.getTotalMemorySize(),
        system.getMaxFileDescriptorCount(),
        Parallelism.warmUpVectorKernels() ? Integer.parseInt(vectorByteCount) * Byte.SIZE : 0);
  }

  private static double measureSyncMillis(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "preflight", DurableFiles.TEMPORARY_SUFFIX);
    long[] durationsNanos = new long[SYNC_SAMPLE_COUNT];
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int index = 0; index < SYNC_SAMPLE_COUNT; index++) {
        long startNanos = System.nanoTime();
        channel.write(ByteBuffer.allocate(4096));
        channel.force(false);
        durationsNanos[index] = System.nanoTime() - startNanos;
      }
    }
    Arrays.sort(durationsNanos);
    return durationsNanos[SYNC_SAMPLE_COUNT / 2] / 1e6;
  }
}
