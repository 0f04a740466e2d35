package org.mixvote.cli.rehearsal;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.client.voting.ManifestFetcher;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.rehearsal.control.BoardClients;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.dress.DressDirectory;
import org.mixvote.rehearsal.dress.DressElection;
import org.mixvote.rehearsal.dress.DressRehearsal;
import org.mixvote.rehearsal.dress.OperatorReport;
import org.mixvote.rehearsal.setup.VoterCredentials;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadReader;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import picocli.CommandLine.Option;

/** The running election that {@code rehearse} joins, and the registrars' keys for its voters. */
final class DressOptions {
  private static final Duration MANIFEST_TIMEOUT = Duration.ofSeconds(30);

  /** The election's own waits for a node are added to this. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(15);

  private static final String ROW_FORMAT = "%-11s %-15s %8s %8s %13s  %s%n";

  @Option(
      names = "--election-id",
      paramLabel = "HEX",
      description =
          "For a dress rehearsal, join this election at --addresses. It must not be binding.")
  @Nullable Hash electionId;

  @Option(
      names = "--registrar-key",
      arity = "1..*",
      paramLabel = "FILE",
      description = "With --election-id: the throwaway key of every registrar.")
  List<Path> keyFiles = new ArrayList<>();

  @Option(
      names = "--registrar-directory",
      paramLabel = "DIR",
      description = "With --election-id: the data directory of any one registrar.")
  @Nullable Path registrarDirectory;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      description =
          "With --election-id and no --workload: ballots sent per second; by default "
              + DemoCommand.DEFAULT_RATE
              + ".")
  @Nullable Integer rate;

  boolean isRequested() {
    return electionId != null || !keyFiles.isEmpty() || registrarDirectory != null || rate != null;
  }

  /** Runs the dress rehearsal, prints its report and returns the exit status. */
  int joinElection(RehearsalOptions options, @Nullable Path workloadDirectory, Path dataDirectory)
      throws IOException, InterruptedException {
    Path addressesFile = options.addressesFile;
    if (electionId == null
        || addressesFile == null
        || keyFiles.isEmpty()
        || registrarDirectory == null) {
      throw new UsageException(
          "a dress rehearsal needs --election-id, --addresses, --registrar-key and --registrar-directory");
    }
    if (rate != null && workloadDirectory != null) {
      throw new UsageException("--rate and --workload exclude each other");
    }
    Progress progress = new Progress(options.output::printProgress);
    List<URI> urls = AddressBook.read(addressesFile).getPublicUrls();
    DressElection election = new DressElection(fetchManifest(urls, electionId));
    Manifest manifest = election.manifest();
    progress.reportStep("joining " + manifest);
    VoterCredentials credentials = election.openCredentials(registrarDirectory, readKeys());
    Workload workload = loadWorkload(election, workloadDirectory);
    Path archiveDirectory = dataDirectory.resolve("archive");
    DressRehearsal.Report report;
    try (DressDirectory directory = DressDirectory.open(dataDirectory, electionId, workload);
        BoardClients clients =
            new BoardClients(
                manifest, urls, options.getStallTimeout(STALL_TIMEOUT, manifest), progress)) {
      report =
          new DressRehearsal(credentials, clients, directory, progress)
              .runWorkload(
                  workload,
                  Optional.of(archiveDirectory).filter(_ -> !options.omitsArchive),
                  !options.omitsHistory);
    }
    return options.printReport(
        report,
        report.rehearsal(),
        formatOperators(report.operators()),
        addressesFile,
        archiveDirectory);
  }

  private static Manifest fetchManifest(List<URI> urls, Hash electionId) throws IOException {
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      return Futures.await(
          ManifestFetcher.fetchManifest(vertx, urls, electionId, MANIFEST_TIMEOUT));
    } finally {
      vertx.close();
    }
  }

  private List<KeyFile> readKeys() throws IOException {
    List<KeyFile> keys = new ArrayList<>();
    for (Path file : keyFiles) {
      keys.add(SecretInput.readKey(file, /* passphraseFile= */ null, Role.REGISTRAR));
    }
    return keys;
  }

  private Workload loadWorkload(DressElection election, @Nullable Path workloadDirectory)
      throws IOException {
    if (workloadDirectory != null) {
      return election.adoptWorkload(WorkloadReader.readWorkload(workloadDirectory));
    }
    int rowsPerSecond = Objects.requireNonNullElse(rate, DemoCommand.DEFAULT_RATE);
    DemoCommand.requireRate(rowsPerSecond, election.manifest().getRollSize());
    return election.generateWorkload(rowsPerSecond);
  }

  private static String formatOperators(List<OperatorReport> operators) {
    StringBuilder text =
        new StringBuilder("\n")
            .append(ROW_FORMAT.formatted("Node", "Cascade", "Step", "Lost", "Link", "Operator"));
    for (OperatorReport operator : operators) {
      text.append(
          ROW_FORMAT.formatted(
              operator.role() + " " + operator.index(),
              operator.cascade(),
              formatSeconds(operator.stepMs()),
              formatSeconds(operator.lostMs() == 0 ? null : operator.lostMs()),
              operator.linkRateMbps() == null ? "-" : operator.linkRateMbps() + " Mbit/s",
              operator.name()));
    }
    return text.toString();
  }

  private static String formatSeconds(@Nullable Long durationMs) {
    return durationMs == null ? "-" : String.format(Locale.ROOT, "%.1f s", durationMs / 1e3);
  }
}
