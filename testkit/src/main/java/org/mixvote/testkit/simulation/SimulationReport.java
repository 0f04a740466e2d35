package org.mixvote.testkit.simulation;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.mixvote.election.result.Outcome;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.environment.SimulatedRules;
import org.mixvote.testkit.simulation.invariant.Invariant;
import org.mixvote.testkit.simulation.invariant.InvariantViolationException;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** The totals of many simulations. Thread-safe. */
final class SimulationReport {
  private static final int MAXIMUM_LISTED_FAILURE_COUNT = 20;

  private final Map<Fault, Long> firingCounts = new EnumMap<>(Fault.class);
  private final Map<Fault, Long> seedCounts = new EnumMap<>(Fault.class);
  private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);
  private final Map<Invariant, Long> violationCounts = new EnumMap<>(Invariant.class);
  private final TreeMap<Long, String> failuresBySeed = new TreeMap<>();
  private long passedCount;
  private long blockCount;
  private long eventCount;
  private long durationMillis;

  /**
   * Runs {@code seedCount} consecutive seeds. The report does not depend on {@code threadCount}.
   */
  static SimulationReport runSeeds(
      long firstSeed, long seedCount, int threadCount, boolean hasDefaultRules)
      throws InterruptedException, ExecutionException {
    SimulationReport report = new SimulationReport();
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          Map<SimulatedRules, SimulatedElection> elections = new EnumMap<>(SimulatedRules.class);
          for (long offset = nextOffset.getAndIncrement();
              offset < seedCount;
              offset = nextOffset.getAndIncrement()) {
            long seed = firstSeed + offset;
            SimulatedElection election =
                elections.computeIfAbsent(
                    SimulatedRules.selectForSeed(seed, hasDefaultRules),
                    rules -> new SimulatedElection(rules));
            report.addResult(
                Simulation.runPlan(election, SimulationPlan.fromSeed(seed), Instrumentation.NONE));
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<?> future :
          executor.invokeAll(Collections.nCopies(threadCount, Executors.callable(worker)))) {
        future.get();
      }
    }
    return report;
  }

  synchronized void addResult(SimulationResult result) {
    result.faultCounts().forEach((fault, count) -> firingCounts.merge(fault, count, Long::sum));
    result.faultCounts().keySet().forEach(fault -> seedCounts.merge(fault, 1L, Long::sum));
    result.outcome().ifPresent(outcome -> outcomeCounts.merge(outcome, 1L, Long::sum));
    blockCount += result.blockCount();
    eventCount += result.eventCount();
    durationMillis += result.durationMillis();
    if (result.violation().isEmpty()) {
      passedCount++;
      return;
    }
    InvariantViolationException violation = result.violation().get();
    violationCounts.merge(violation.getInvariant(), 1L, Long::sum);
    failuresBySeed.put(
        result.seed(),
        "seed %s failed at %s ms: %s"
            .formatted(result.seed(), result.durationMillis(), violation.getMessage()));
    if (failuresBySeed.size() > MAXIMUM_LISTED_FAILURE_COUNT) {
      failuresBySeed.pollLastEntry();
    }
  }

  /** Returns the failures with the lowest seeds. */
  synchronized List<String> getFailures() {
    return List.copyOf(failuresBySeed.values());
  }

  synchronized long getFiringCount(Fault fault) {
    return firingCounts.getOrDefault(fault, 0L);
  }

  synchronized long getOutcomeCount(Outcome outcome) {
    return outcomeCounts.getOrDefault(outcome, 0L);
  }

  synchronized void printReport(PrintWriter output) {
    getFailures().forEach(output::println);
    output.printf(Locale.ROOT, "%-22s %10s %14s%n", "fault", "seeds", "firings");
    for (Fault fault : Fault.values()) {
      output.printf(
          Locale.ROOT,
          "%-22s %10d %14d%n",
          fault.name().toLowerCase(Locale.ROOT),
          seedCounts.getOrDefault(fault, 0L),
          getFiringCount(fault));
    }
    output.printf(
        Locale.ROOT,
        "%d blocks, %d events, %d simulated seconds, outcomes %s%n",
        blockCount,
        eventCount,
        durationMillis / 1000,
        outcomeCounts);
    output.printf(
        Locale.ROOT,
        "%d seeds passed, violations: %s%n",
        passedCount,
        violationCounts.isEmpty() ? "none" : violationCounts);
  }
}
