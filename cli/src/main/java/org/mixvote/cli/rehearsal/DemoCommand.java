package org.mixvote.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.page.VotingPageOption;
import org.mixvote.election.manifest.Roll;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadGenerator;
import org.mixvote.rehearsal.workload.WorkloadWriter;
import org.mixvote.replica.page.VotingPage;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Rehearses a generated workload, which it keeps in the data directory. */
@Command(
    name = "demo",
    description = "Run a whole referendum on this machine, with generated voters.")
public final class DemoCommand implements Callable<Integer> {
  /** Keeps every time of the workload within 32 bits of milliseconds. */
  private static final int MAXIMUM_VOTING_SECONDS = 1_000_000;

  static final int DEFAULT_RATE = 2500;
  private static final int DEFAULT_INTERACTIVE_RATE = 5;

  static final class InteractiveOptions {
    @Option(
        names = "--interactive",
        required = true,
        description = "Serve the voting page, and keep polls open until you close them.")
    boolean enabled;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        defaultValue = "8080",
        description = "The page's port on loopback; 0 picks a free one.")
    int port = 8080;
  }

  @Option(names = "--voters", paramLabel = "COUNT", description = "The number of voters.")
  int voterCount = 10_000;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      description =
          "Ballots sent per second; by default "
              + DEFAULT_RATE
              + ", or "
              + DEFAULT_INTERACTIVE_RATE
              + " with --interactive.")
  @Nullable Integer rate;

  @ArgGroup(exclusive = false)
  @Nullable InteractiveOptions interactive;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "A new or empty directory; by default, a new temporary one that is kept.")
  @Nullable Path dataDirectory;

  @Mixin VotingPageOption page;
  @Mixin RehearsalOptions rehearsal;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int rowsPerSecond =
        Objects.requireNonNullElse(
            rate, interactive == null ? DEFAULT_RATE : DEFAULT_INTERACTIVE_RATE);
    UsageException.requireRange("--voters", voterCount, 1, Roll.MAXIMUM_SIZE);
    requireRate(rowsPerSecond, voterCount);
    rehearsal.validateOptions();
    if (interactive != null) {
      UsageException.requireRange("--port", interactive.port, 0, 65_535);
      if (rehearsal.addressesFile != null) {
        throw new UsageException("--interactive starts its own nodes and excludes --addresses");
      }
      VotingPage votingPage = page.readPage();
      return new InteractiveDemo(rehearsal, createDirectory())
          .runDemo(votingPage, interactive.port, voterCount, rowsPerSecond);
    }
    ClusterDirectory directory = createDirectory();
    Workload workload =
        WorkloadGenerator.generateWorkload(
            voterCount, rowsPerSecond, ThreadLocalRandom.current().nextLong());
    WorkloadWriter.writeWorkload(workload, directory.root().resolve("workload"));
    return rehearsal.runRehearsal(workload, directory);
  }

  static void requireRate(int rowsPerSecond, int voterCount) {
    UsageException.requireRange(
        "--rate", rowsPerSecond, Math.ceilDiv(voterCount, MAXIMUM_VOTING_SECONDS), 1_000_000);
  }

  private ClusterDirectory createDirectory() throws IOException {
    return ClusterDirectory.create(
        dataDirectory == null ? Files.createTempDirectory("mixvote-demo-") : dataDirectory);
  }
}
