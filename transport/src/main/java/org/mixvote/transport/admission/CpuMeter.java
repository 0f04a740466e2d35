package org.mixvote.transport.admission;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the utilization of the processors. Beside a proxy or a tunnel, or under a hypervisor
 * that withholds time, the process's own share stays far below 1. Not thread-safe.
 */
final class CpuMeter {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** The columns after these repeat earlier ones. */
  private static final int TICK_COLUMN_COUNT = 8;

  private static final int IDLE_COLUMN_INDEX = 3;
  private static final int IO_WAIT_COLUMN_INDEX = 4;

  private record Sample(long timeNanos, long processNanos, long totalTicks, long idleTicks) {}

  private final Path statisticsFile;
  private final LongSupplier processClock;
  private Sample lastSample;

  static CpuMeter ofSystem() {
    return new CpuMeter(Path.of("/proc/stat"), SYSTEM::getProcessCpuTime);
  }

  /**
   * Starts to measure.
   *
   * @param statisticsFile has the form of /proc/stat. The JDK's load omits stolen time, and all of
   *     its callers share one interval
   * @param processClock returns the process's CPU time in nanoseconds
   */
  CpuMeter(Path statisticsFile, LongSupplier processClock) {
    this.processClock = processClock;
    this.statisticsFile = statisticsFile;
    lastSample = readSample();
  }

  /** Returns the higher of the process's and the machine's utilization since the last call. */
  double measureUtilization() {
    Sample start = lastSample;
    lastSample = readSample();
    double processShare =
        (double) (lastSample.processNanos() - start.processNanos())
            / (lastSample.timeNanos() - start.timeNanos())
            / Runtime.getRuntime().availableProcessors();
    long tickCount = lastSample.totalTicks() - start.totalTicks();
    double idleTickCount = (double) (lastSample.idleTicks() - start.idleTicks());
    return tickCount > 0 ? Math.max(processShare, 1 - idleTickCount / tickCount) : processShare;
  }

  private Sample readSample() {
    long[] ticks = readTicks();
    return new Sample(
        System.nanoTime(),
        processClock.getAsLong(),
        LongStream.of(ticks).sum(),
        ticks[IDLE_COLUMN_INDEX] + ticks[IO_WAIT_COLUMN_INDEX]);
  }

  /** Returns zeros on a system without that file. */
  private long[] readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(statisticsFile)) {
      return Stream.of(reader.readLine().split(" +"))
          .skip(1)
          .limit(TICK_COLUMN_COUNT)
          .mapToLong(Long::parseLong)
          .toArray();
    } catch (IOException _) {
      return new long[TICK_COLUMN_COUNT];
    }
  }
}
