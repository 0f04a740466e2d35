package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.participation.EnvelopeCheck;
import org.mixvote.administration.participation.OnlineBallots;
import org.mixvote.administration.participation.SignedParticipation;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.cli.observer.BoardLocations;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Who has voted online, for checking postal and provisional envelopes. */
@Command(
    name = "participation",
    description = "List who has voted online, and check postal envelopes against that list.",
    subcommands = {ParticipationCommand.Export.class, ParticipationCommand.Check.class})
public final class ParticipationCommand {
  @Command(
      name = "export",
      description =
          "As a registrar, after the close: verify the log, then write and sign the list.")
  static final class Export implements Callable<Integer> {
    @Mixin BoardLocations board;
    @Mixin ElectionIdOption pinned;
    @Mixin RegistrarDirectoryOption data;
    @Mixin KeyOptions key;

    @Option(
        names = "--list",
        required = true,
        paramLabel = "FILE",
        description = "The confidential list to create.")
    Path listFile;

    @Option(
        names = "--signature",
        required = true,
        paramLabel = "FILE",
        description = "The signature file to create.")
    Path signatureFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(listFile, signatureFile);
      RegistrarDirectory directory = data.openDirectory(key);
      return board.callWithSource(source -> exportList(directory, source));
    }

    private int exportList(RegistrarDirectory directory, BoardSource source) throws IOException {
      Manifest manifest = source.readManifest(pinned.getElectionId());
      directory.requireManifest(manifest);
      Progress progress = new Progress(output::printProgress);
      BitSet ballotIndexes =
          OnlineBallots.readRollIndexes(
              source, manifest, (count, total) -> progress.reportCount("log", count, total));
      progress.reportStep("the log is verified; sorting the register ids");
      Hash listHash =
          SignedParticipation.exportList(
              directory, manifest, ballotIndexes, listFile, signatureFile, progress::reportCount);
      output.printResult(
          Map.of(
              "list_hash", listHash.toHex(),
              "roll_size", manifest.getRollSize(),
              "online_voter_count", ballotIndexes.cardinality()),
          """
          %s of %s voters have an online ballot.
          List hash, which must be the same for all registrars: %s
          Send %s and %s to the election officials. The list is personal data.
          """
              .formatted(
                  ballotIndexes.cardinality(),
                  manifest.getRollSize(),
                  listHash,
                  listFile,
                  signatureFile));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "check",
      description = "Verify that every registrar signed the list, and look up envelopes in it.")
  static final class Check implements Callable<Integer> {
    @Mixin ManifestOptions manifestOptions;

    @Option(
        names = "--list",
        required = true,
        paramLabel = "FILE",
        description = "Any registrar's participation list.")
    Path listFile;

    @Option(
        names = "--signature",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "The signature files of all registrars, in any order.")
    List<Path> signatureFiles;

    @Option(
        names = "--envelopes",
        paramLabel = "FILE",
        description = "A CSV file with the register id of each envelope. Needs --report.")
    @Nullable Path envelopesFile;

    @Option(
        names = "--report",
        paramLabel = "FILE",
        description = "The CSV file to create, with each envelope's status.")
    @Nullable Path reportFile;

    @Option(names = "--separator", description = "For the report: comma or semicolon.")
    SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

    @Mixin RegisterIdListOptions envelopeOptions;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      if ((envelopesFile == null) != (reportFile == null)) {
        throw new UsageException("--envelopes and --report need each other");
      }
      SignedParticipation participation =
          SignedParticipation.verifyFiles(manifestOptions.readManifest(), listFile, signatureFiles);
      String listHash = participation.getListHash().toHex();
      String text =
          "Every registrar signed %s, which has the hash %s.".formatted(listFile, listHash);
      if (envelopesFile == null || reportFile == null) {
        output.printResult(Map.of("list_hash", listHash), text);
        return ExitStatus.SUCCESS;
      }
      OutputFiles.prepareNewFiles(reportFile);
      Map<EnvelopeCheck.Status, Long> counts =
          EnvelopeCheck.checkEnvelopes(
              participation,
              envelopeOptions.createList(envelopesFile),
              reportFile,
              separator,
              new Progress(output::printProgress)::reportCount);
      Map<String, Long> countsByName = new LinkedHashMap<>();
      counts.forEach((status, count) -> countsByName.put(status.toString(), count));
      output.printResult(
          Map.of("list_hash", listHash, "envelope_counts", countsByName),
          "%s\n\nEnvelopes by status, each listed in %s:\n%s"
              .formatted(
                  text,
                  reportFile,
                  counts.entrySet().stream()
                      .map(entry -> "  %-18s %s".formatted(entry.getKey(), entry.getValue()))
                      .collect(Collectors.joining("\n"))));
      long unreadableCount = counts.getOrDefault(EnvelopeCheck.Status.UNREADABLE, 0L);
      if (unreadableCount > 0) {
        output.printProgress(
            "error: %s: the unreadable row count is %s; %s states each line and cause"
                .formatted(envelopesFile, unreadableCount, reportFile));
      }
      return ExitStatus.of(unreadableCount == 0);
    }
  }
}
