package org.mixvote.cli.benchmark;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.node.benchmark.Step;
import org.mixvote.node.benchmark.StepTimer;

/**
 * The result of the benchmark.
 *
 * @param vectorized whether the arithmetic ran on vector instructions
 * @param stepCpuMicrosecondsPerBallot the sum of all steps but the decryption share
 */
record BenchmarkReport(
    String shuffleProof,
    int ballotCount,
    int threadCount,
    boolean vectorized,
    Map<String, Double> cpuMicrosecondsPerBallot,
    Map<String, Double> wallMicrosecondsPerBallot,
    double stepCpuMicrosecondsPerBallot) {
  static BenchmarkReport of(
      ShuffleScheme scheme, int ballotCount, int threadCount, boolean vectorized, StepTimer timer) {
    long stepNanoseconds =
        Arrays.stream(Step.values())
            .filter(step -> step != Step.DECRYPTION_SHARE)
            .mapToLong(timer::getCpuNanoseconds)
            .sum();
    return new BenchmarkReport(
        scheme.getName(),
        ballotCount,
        threadCount,
        vectorized,
        tabulateSteps(timer::getCpuNanoseconds, ballotCount),
        tabulateSteps(timer::getWallNanoseconds, ballotCount),
        toMicrosecondsPerBallot(stepNanoseconds, ballotCount));
  }

  String toText() {
    StringBuilder text = new StringBuilder();
    text.append(
        "Microseconds per ballot (%s, ballots: %s, threads: %s, vectorized: %s)%n%-18s %9s %9s%n"
            .formatted(shuffleProof, ballotCount, threadCount, vectorized, "", "CPU", "wall"));
    cpuMicrosecondsPerBallot.forEach(
        (step, cpuTime) -> {
          Double wallTime = wallMicrosecondsPerBallot.get(step);
          text.append(String.format(Locale.ROOT, "%-18s %9.2f %9.2f%n", step, cpuTime, wallTime));
        });
    return text
        + String.format(
            Locale.ROOT, "Step cost (CPU, first four rows): %.2f", stepCpuMicrosecondsPerBallot);
  }

  private static Map<String, Double> tabulateSteps(
      ToLongFunction<Step> nanoseconds, int ballotCount) {
    Map<String, Double> table = new LinkedHashMap<>();
    for (Step step : Step.values()) {
      table.put(
          step.toString(), toMicrosecondsPerBallot(nanoseconds.applyAsLong(step), ballotCount));
    }
    return table;
  }

  private static double toMicrosecondsPerBallot(long nanoseconds, int ballotCount) {
    return Math.round((double) nanoseconds / ballotCount) / 1000.0;
  }
}
