package org.mixvote.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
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
    long startNanos = System.nanoTime();
    T result = action.get();
    addSample(phase + " CPU µs", (system.getProcessCpuTime() - startCpuNanos) / 1e3 / ballotCount);
    addSample(phase + " wall µs", (System.nanoTime() - startNanos) / 1e3 / ballotCount);
    addSample(
        phase + " allocated bytes",
        (double) (threads.getTotalThreadAllocatedBytes() - startByteCount) / ballotCount);
    return result;
  }

  void addSample(String name, double value) {
    samplesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  /** Prints each median and range. */
  void printSamples() {
    System.out.println("for each ballot:");
    samplesByName.forEach(
        (name, samples) -> {
          List<Double> sorted = samples.stream().sorted().toList();
          System.out.printf(
              Locale.ROOT,
              "%s %.2f (%.2f-%.2f)%n",
              name,
              sorted.get(sorted.size() / 2),
              sorted.getFirst(),
              sorted.getLast());
        });
  }
}
