package org.mixvote.testkit.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.UsageException;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code testkit/run-suite} command, which runs committed scenario definitions. */
@Command(
    name = "run-suite",
    description = "Run scenario definitions and check their expectations.",
    showDefaultValues = true)
public final class RunSuiteCommand implements Callable<Integer> {
  /** Each scenario starts a JVM for every node. */
  private static final int MAXIMUM_PARALLELISM = 12;

  @Option(names = "--definitions", required = true, hidden = true)
  Path definitionDirectory;

  @Option(
      names = "--parallelism",
      paramLabel = "COUNT",
      description = "The number of scenarios that run at once.")
  int parallelism = 1;

  @Parameters(paramLabel = "NAME", description = "The scenarios to run; all if none is named.")
  List<String> names = new ArrayList<>();

  @Mixin HarnessOptions options;

  private record ScenarioResult(String name, long durationMs, List<String> failures) {}

  private record SuiteResult(boolean passed, List<ScenarioResult> scenarios) {}

  public static void main(String[] arguments) {
    System.exit(HarnessOptions.createCommandLine(new RunSuiteCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange("--parallelism", parallelism, 1, MAXIMUM_PARALLELISM);
    List<String> knownNames = ScenarioDefinition.listNames(definitionDirectory);
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new UsageException(
            "unknown scenario '%s', expected one of %s".formatted(name, knownNames));
      }
    }
    Path root = ClusterDirectory.create(options.dataDirectory).root();
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism)) {
      List<CompletableFuture<ScenarioResult>> runs =
          (names.isEmpty() ? knownNames : names)
              .stream()
                  .distinct()
                  .map(
                      name ->
                          CompletableFuture.supplyAsync(
                              () -> runDefinition(name, root.resolve(name)), threads))
                  .toList();
      List<ScenarioResult> results = runs.stream().map(CompletableFuture::join).toList();
      boolean passed = results.stream().allMatch(result -> result.failures().isEmpty());
      options.printJson(new SuiteResult(passed, results));
      return ExitStatus.of(passed);
    }
  }

  private ScenarioResult runDefinition(String name, Path outputDirectory) {
    long startNanos = System.nanoTime();
    Progress progress = new Progress(line -> options.output.printProgress(name + " " + line));
    List<String> failures;
    try {
      failures =
          ScenarioDefinition.readDefinition(definitionDirectory, name)
              .runAndCheck(outputDirectory, progress);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      failures = List.of(exception.toString());
    }
    progress.reportStep(failures.isEmpty() ? "PASSED" : "FAILED: " + failures);
    return new ScenarioResult(
        name, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), failures);
  }
}
