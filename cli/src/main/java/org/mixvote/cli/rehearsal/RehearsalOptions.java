package org.mixvote.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.Main;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.ShuffleOptions;
import org.mixvote.cli.TallyText;
import org.mixvote.cli.UsageException;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.CompilerDirectives;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.cluster.RemoteDeployment;
import org.mixvote.rehearsal.control.Deployment;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.control.StallTimeouts;
import org.mixvote.rehearsal.control.StatusText;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.replica.Replica;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster on which {@code demo} and {@code rehearse} replay their workload. */
final class RehearsalOptions {
  @Option(names = "--mixers", paramLabel = "COUNT", description = "The number of mixers.")
  int mixerCount = 5;

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description = "The number of replicas: 3f + 1.")
  int replicaCount = 7;

  @Option(
      names = "--stall-timeout",
      paramLabel = "SECONDS",
      description = "Give up after this long without progress; by default, after several leases.")
  @Nullable Integer stallTimeoutSeconds;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "Start no nodes: write their files, and wait for them at these addresses.")
  @Nullable Path addressesFile;

  @Mixin ShuffleOptions shuffle;

  @Option(
      names = "--no-archive",
      description = "With --addresses: audit the replicas directly, and write no archive.")
  boolean omitsArchive;

  @Option(names = "--no-history", description = "Write no history.jsonl. Every check still runs.")
  boolean omitsHistory;

  @Mixin OutputOptions output;

  void validateOptions() {
    var _ = shuffle.toSettings();
    UsageException.requireRange("--mixers", mixerCount, 1, Manifest.MAXIMUM_MIXER_COUNT);
    UsageException.requireRange("--replicas", replicaCount, 1, Manifest.MAXIMUM_REPLICA_COUNT);
    if (replicaCount % 3 != 1) {
      throw new UsageException(
          "--replicas is " + replicaCount + ", expected 3f + 1, such as 4 or 7");
    }
    if (omitsArchive && addressesFile == null) {
      throw new UsageException(
          "--no-archive needs --addresses, because local nodes stop at the end");
    }
    if (stallTimeoutSeconds != null) {
      UsageException.requireRange("--stall-timeout", stallTimeoutSeconds, 1, Integer.MAX_VALUE);
    }
  }

  /** Runs the election, prints its report and returns the exit status. */
  int runRehearsal(Workload workload, ClusterDirectory directory)
      throws IOException, InterruptedException {
    Progress progress = new Progress(output::printProgress);
    AddressBook addresses = addressesFile == null ? null : AddressBook.read(addressesFile);
    if (addresses != null) {
      addresses.requireCounts(replicaCount, mixerCount);
    }
    ClusterSizing sizing = computeSizing(workload.getElection().rollSize(), directory, progress);
    RehearsalElection election =
        RehearsalElection.create(
            workload.getElection(),
            replicaCount,
            mixerCount,
            addresses == null ? sizing.computeTimeouts() : Timeouts.DEFAULT,
            addresses == null
                ? sizing.computeCascadeSettings()
                : CascadeSettings.createDefault(sizing.rollSize()),
            shuffle.toSettings());
    progress.reportStep("election id " + election.manifest().getElectionId());
    StallTimeouts stallTimeout = getStallTimeout(sizing, election.manifest());
    RehearsalReport report;
    if (addresses == null) {
      try (LocalDeployment deployment = createDeployment(election, directory, sizing, progress)) {
        startLocalNodes(deployment, sizing, progress);
        report = runElectionDay(deployment, workload, directory, stallTimeout, progress);
      }
      progress.reportStep("stopped all nodes");
    } else {
      Deployment deployment = new RemoteDeployment(election, directory, addresses);
      progress.reportStep("start each node with its files from " + directory.root());
      report = runElectionDay(deployment, workload, directory, stallTimeout, progress);
    }
    return printReport(
        report,
        report,
        "Precomputation:  %s ms%n".formatted(report.precomputationMs()),
        directory.getAddressesFile(),
        directory.getArchiveDirectory());
  }

  /** Prints {@code jsonValue}, or {@code report} and {@code details}; returns the exit status. */
  int printReport(
      Object jsonValue,
      RehearsalReport report,
      String details,
      Path auditedAddressesFile,
      Path archiveDirectory) {
    output.printResult(
        jsonValue,
        formatReport(report, details, omitsArchive ? auditedAddressesFile : archiveDirectory));
    report.failedChecks().forEach(failure -> output.printProgress("error: " + failure));
    return ExitStatus.of(report.failedChecks().isEmpty());
  }

  void startLocalNodes(LocalDeployment deployment, ClusterSizing sizing, Progress progress)
      throws IOException {
    if (sizing.estimatePeakByteCount() > sizing.memoryByteCount()) {
      progress.reportStep(
          "warning: the nodes may use up to %s MiB of memory, and this machine has %s MiB"
              .formatted(sizing.estimatePeakByteCount() >> 20, sizing.memoryByteCount() >> 20));
    }
    progress.reportStep("starting %s replicas and %s mixers".formatted(replicaCount, mixerCount));
    deployment.getCluster().startAllNodes(Replica::initialize);
  }

  private RehearsalReport runElectionDay(
      Deployment deployment,
      Workload workload,
      ClusterDirectory directory,
      StallTimeouts stallTimeout,
      Progress progress)
      throws IOException, InterruptedException {
    try (ElectionDay day = new ElectionDay(deployment, directory, stallTimeout, progress)) {
      if (omitsArchive) {
        day.disableArchive();
      }
      if (omitsHistory) {
        day.disableHistory();
      }
      return day.runWorkload(workload, _ -> {});
    }
  }

  ClusterSizing computeSizing(int rollSize, ClusterDirectory directory, Progress progress) {
    ClusterSizing sizing = ClusterSizing.forThisMachine(rollSize, replicaCount, mixerCount);
    progress.reportStep("data directory " + directory.root());

    progress.reportStep("issuing credentials for " + sizing.rollSize() + " voters");
    return sizing;
  }

  StallTimeouts getStallTimeout(ClusterSizing sizing, Manifest manifest) {
    return getStallTimeout(sizing.computeStallTimeout(), manifest);
  }

  StallTimeouts getStallTimeout(Duration defaultBase, Manifest manifest) {
    return stallTimeoutSeconds == null
        ? StallTimeouts.createDefault(defaultBase, manifest)
        : StallTimeouts.createUniform(Duration.ofSeconds(stallTimeoutSeconds));
  }

  static LocalDeployment createDeployment(
      RehearsalElection election,
      ClusterDirectory directory,
      ClusterSizing sizing,
      Progress progress)
      throws IOException {
    CompilerDirectives.restrictForShortRun(sizing);
    return new LocalDeployment(
        election,
        directory,
        sizing,
        (_, options) -> JavaCommand.buildCommand(options, Main.class),
        progress);
  }

  private String formatReport(RehearsalReport report, String details, Path auditedPath) {
    return """
        %s
        Outcome:         %s, %s ballots counted (%s invalid)
        Checks:          %s
        Receipts:        %s counted, %s replaced, %s missing
        Refused casts:   %s
        Shuffled by:     %s
        Cast latency:    p50 %s ms, p99 %s ms, max %s ms
        Close-to-tally:  %s ms
        %s
        To repeat the audit:
          %s audit %s'%s' --election-id %s
        """
        .formatted(
            TallyText.formatTally(report.tally()),
            report.outcome(),
            report.countedBallotCount(),
            report.invalidBallotCount(),
            report.failedChecks().isEmpty()
                ? "the audit passed, and its result equals the choices cast"
                : "FAILED",
            report.receipts().counted(),
            report.receipts().replaced(),
            report.receipts().missing(),
            report.refusedCastCount(),
            StatusText.formatNodes(
                report.acceptedShuffles().stream().map(ElectionStatus.Node::toTrustee).toList()),
            report.castLatencyMs().p50(),
            report.castLatencyMs().p99(),
            report.castLatencyMs().max(),
            report.closeToTallyMs(),
            details,
            System.getProperty("mixvote.command", "mixvote"),
            omitsArchive ? "--addresses " : "",
            auditedPath.toString().replace("'", "'\\''"),
            report.electionId());
  }
}
