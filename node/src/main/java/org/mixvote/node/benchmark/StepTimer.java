package org.mixvote.node.benchmark;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;

/** Accumulates the wall time and the CPU time of the whole process, collector included, by step. */
public final class StepTimer {
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final Map<Step, Long> cpuNanoseconds = new EnumMap<>(Step.class);
  private final Map<Step, Long> wallNanoseconds = new EnumMap<>(Step.class);

  <T> T measureStep(Step step, Supplier<T> work) {
    long startCpuTime = system.getProcessCpuTime();
    long startWallTime = System.nanoTime();
    T result = work.get();
    wallNanoseconds.merge(step, System.nanoTime() - startWallTime, Long::sum);
    cpuNanoseconds.merge(step, system.getProcessCpuTime() - startCpuTime, Long::sum);
    return result;
  }

  public long getCpuNanoseconds(Step step) {
    return cpuNanoseconds.getOrDefault(step, 0L);
  }

  public long getWallNanoseconds(Step step) {
    return wallNanoseconds.getOrDefault(step, 0L);
  }
}
