package org.mixvote.benchmarks.browser;

import io.vertx.core.json.JsonArray;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Simulates the browsers of voters, receipt checkers and watchers. See docs/performance.md. */
@Command(
    name = "browser-load",
    mixinStandardHelpOptions = true,
    subcommands = {PhaseCommand.class, ElectionCommands.class})
public final class BrowserLoad {
  private BrowserLoad() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BrowserLoad()).execute(arguments));
  }

  @Command(name = "report", description = "Merges the results of a phase's generators.")
  void printReport(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
      throws IOException {
    Metrics metrics = new Metrics(0);
    for (Path file : files) {
      metrics.addJson(new JsonArray(Files.readString(file)));
    }
    System.out.print(Report.formatReport(metrics));
  }
}
