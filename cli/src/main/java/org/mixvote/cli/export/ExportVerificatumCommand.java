package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.shuffle.VerificatumWriter;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.verification.CascadeVerifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lets Verificatum's independent verifier check the shuffles of an archive. */
@Command(
    name = "verificatum",
    description = "Audit an archive, then write each accepted shuffle for Verificatum's vmnv.")
final class ExportVerificatumCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ARCHIVE_DIRECTORY", description = "The archive of a finished election.")
  Path archiveDirectory;

  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory; it receives one subdirectory for each shuffle.")
  Path outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    OutputFiles.requireOutsideArchive(outputDirectory);
    requireEmptyOutputDirectory();
    try (BoardSource source = BoardSource.openDirectory(archiveDirectory)) {
      output.printProgress("Auditing " + archiveDirectory);
      AuditReport report = Audit.auditBoard(source, pinned.getElectionId(), (_, _, _) -> {});
      Optional<String> failure = report.getFailure();
      if (failure.isPresent()) {
        throw new VerificationException("export.audit", failure.get());
      }
      List<String> directories = exportShuffles(source, report.election().orElseThrow());
      output.printResult(
          Map.of("shuffle_directories", directories),
          "Exported " + directories.size() + " shuffles\n" + String.join("\n", directories));
    }
    return ExitStatus.SUCCESS;
  }

  private List<String> exportShuffles(BoardSource source, AuditedElection election)
      throws IOException {
    CascadeVerifier verifier = new CascadeVerifier(election.manifest(), source);
    List<String> directories = new ArrayList<>();
    for (TrusteeId author : election.transcript().acceptedShuffles()) {
      int position = directories.size() + 1;
      String name =
          String.format(Locale.ROOT, "%03d-%s-%d", position, author.role(), author.index());
      Path directory = outputDirectory.resolve(name);
      output.printProgress("Writing " + directory);
      DurableFiles.createDirectories(outputDirectory);
      // Fails if another run has written here since the start of the audit.
      DurableFiles.createDirectory(directory);
      VerificatumWriter.writeDirectory(
          directory,
          ProtocolParameters.fromElectionId(pinned.getElectionId()),
          verifier.openShuffle(election.state().getSnapshot(), author));
      directories.add(directory.toString());
    }
    return directories;
  }

  /** Leftover files could make vmnv check other lists than the exported ones. */
  private void requireEmptyOutputDirectory() throws IOException {
    if (Files.exists(outputDirectory) && !Directories.isEmptyDirectory(outputDirectory)) {
      throw new UsageException(
          "--output-directory " + outputDirectory + " is a file or is not empty");
    }
  }
}
