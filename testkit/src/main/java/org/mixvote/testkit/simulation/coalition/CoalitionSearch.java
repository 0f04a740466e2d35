package org.mixvote.testkit.simulation.coalition;

import java.io.PrintWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.mixvote.testkit.simulation.coalition.CoalitionSimulation.Result;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The entry point of {@code testkit/run-coalition-search}, which climbs from the worst uniform
 * strategy.
 */
@Command(
    name = "run-coalition-search",
    showDefaultValues = true,
    description =
        "Searches for the 13 mixers and 2 replicas that delay the seal most. Exits with status 1 if they omit an honest mixer.")
public final class CoalitionSearch implements Callable<Integer> {
  @Option(names = "--seed", description = "Selects the variants and the lost heartbeats.")
  long seed;

  @Option(names = "--variant-count", description = "The strategies tried after the uniform ones.")
  int variantCount = 300;

  @Option(names = "--board-delay-ms", description = "How long leaders delay each entry and block.")
  long boardDelayMs = 500;

  @Option(names = "--verdict-ms", description = "From a logged shuffle to its verdicts.")
  long verdictMs = 10_000;

  @Option(names = "--slow-mixers", description = "The number of honest minimum machines.")
  int slowMixerCount = 1;

  @Option(names = "--slow-step-ms", description = "The step of a minimum machine under attack.")
  long slowStepMs = 60_000;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean isHelpRequested;

  private final CommandLine commandLine = new CommandLine(this);

  public static void main(String[] arguments) {
    System.exit(new CoalitionSearch().commandLine.execute(arguments));
  }

  @Override
  public Integer call() {
    PrintWriter output = commandLine.getOut();
    Conditions conditions = new Conditions(boardDelayMs, verdictMs, slowMixerCount, slowStepMs);
    SplittableRandom random = new SplittableRandom(seed);
    List<Strategy> uniform = Strategy.listUniformStrategies();
    Strategy worst = uniform.getFirst();
    long latestSealMs = 0;
    for (int index = 0; index < uniform.size() + variantCount; index++) {
      Strategy strategy = index < uniform.size() ? uniform.get(index) : worst.drawNeighbor(random);
      Result result = CoalitionSimulation.runCascade(conditions, strategy, seed + index);
      if (!result.omittedMixers().isEmpty()) {
        output.println(
            "strategy %s omits %s: %s".formatted(index, result.omittedMixers(), strategy));
        return 1;
      }
      if (result.sealTimeMs() > latestSealMs) {
        worst = strategy;
        latestSealMs = result.sealTimeMs();
        output.println("strategy %s: the seal comes after %s ms".formatted(index, latestSealMs));
      }
    }
    output.println(worst);
    return 0;
  }
}
