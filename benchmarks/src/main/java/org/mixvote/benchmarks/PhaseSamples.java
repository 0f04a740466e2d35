package org.mixvote.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The process's CPU time, wall time and allocation for each ballot, by phase. */
final class PhaseSamples {
  private final Map<String, List<Double>> samplesByName = new LinkedHashMap<>();

  <T> T measurePhase(String phase, int ballotCount, Supplier<T> action) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startByteCount = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = system.getProcessCpuTime();
    long startRunnableNanos = sumRunnableNanos();
    long startNanos = System.nanoTime();
    T result = action.get();
    long wallNanos = System.nanoTime() - startNanos;
    addSample(phase + " CPU µs", (system.getProcessCpuTime() - startCpuNanos) / 1e3 / ballotCount);
    addSample(phase + " wall µs", wallNanos / 1e3 / ballotCount);
    addSample(
        phase + " runnable threads",
        (double) (sumRunnableNanos() - startRunnableNanos) / wallNanos);
    addSample(
        phase + " allocated bytes",
        (double) (threads.getTotalThreadAllocatedBytes() - startByteCount) / ballotCount);
    return result;
  }

  void addSample(String name, double value) {
    samplesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  /** Returns how long the threads have run or waited for a core, or 0 without Linux's /proc. */
  private static long sumRunnableNanos() {
    File[] threadDirectories = new File("/proc/self/task").listFiles();
    return Arrays.stream(threadDirectories == null ? new File[0] : threadDirectories)
        .mapToLong(PhaseSamples::readRunnableNanos)
        .sum();
  }

  private static long readRunnableNanos(File threadDirectory) {
    try {
      String[] fields =
          Files.readString(threadDirectory.toPath().resolve("schedstat")).split(" ", -1);
      return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
    } catch (IOException _) {
      // The thread has ended.
      return 0;
    }
  }

  /** Prints each median and range. */
  void printSamples() {
    System.out.println("for each ballot:");
    samplesByName.forEach(
        (name, samples) -> {
          List<Double> sorted = samples.stream().sorted().toList();
          System.out.printf(
              Locale.ROOT,
              "%s %.3f (%.3f-%.3f)%n",
              name,
              sorted.get(sorted.size() / 2),
              sorted.getFirst(),
              sorted.getLast());
        });
  }
}
