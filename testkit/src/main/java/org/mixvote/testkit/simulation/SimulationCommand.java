package org.mixvote.testkit.simulation;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.environment.SimulatedRules;
import org.mixvote.testkit.simulation.plan.SimulationPlan;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code testkit/run-simulation}. */
@Command(
    name = "run-simulation",
    showDefaultValues = true,
    description = "Simulates elections under faults. Exits with status 1 if a seed fails.")
public final class SimulationCommand implements Callable<Integer> {
  private static final int MAXIMUM_THREAD_COUNT = 1024;

  @Option(names = "--first-seed", description = "The first of the consecutive seeds.")
  long firstSeed;

  @Option(names = "--seed-count", description = "The number of seeds.")
  long seedCount = 300;

  @Option(names = "--threads", description = "The number of seeds that run in parallel.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Runs the first seed only, and prints every message and fault.")
  boolean isTracing;

  @Option(names = "--default-rules", description = "Uses the default rules and timeouts.")
  boolean hasDefaultRules;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean isHelpRequested;

  private final CommandLine commandLine = new CommandLine(this);

  public static void main(String[] arguments) {
    System.exit(new SimulationCommand().commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1 || threadCount > MAXIMUM_THREAD_COUNT) {
      throw new CommandLine.ParameterException(
          commandLine,
          "--seed-count is %s and --threads is %s, expected at least 1 seed and 1 to %s threads"
              .formatted(seedCount, threadCount, MAXIMUM_THREAD_COUNT));
    }
    SimulationReport report =
        isTracing
            ? traceFirstSeed(commandLine.getOut())
            : SimulationReport.runSeeds(firstSeed, seedCount, threadCount, hasDefaultRules);
    report.printReport(commandLine.getOut());
    return report.getFailures().isEmpty() ? 0 : 1;
  }

  private SimulationReport traceFirstSeed(PrintWriter output) {
    SimulationPlan plan = SimulationPlan.fromSeed(firstSeed);
    output.println(plan);
    Instrumentation tracer =
        new Instrumentation() {
          @Override
          public void traceEvent(long timeMillis, Supplier<String> description) {
            output.println(timeMillis + " " + description.get());
          }
        };
    SimulationResult result =
        Simulation.runPlan(
            new SimulatedElection(SimulatedRules.selectForSeed(firstSeed, hasDefaultRules)),
            plan,
            tracer);
    result.violation().ifPresent(violation -> violation.printStackTrace(output));
    SimulationReport report = new SimulationReport();
    report.addResult(result);
    return report;
  }
}
