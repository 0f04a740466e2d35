package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and steps that the exports in Verificatum's format share. */
final class ShuffleExport {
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

  /** Checks the output directory too, because leftover files could make vmnv read other lists. */
  BoardSource openArchive() throws IOException {
    OutputFiles.requireOutsideArchive(outputDirectory);
    if (Files.exists(outputDirectory) && !Directories.isEmptyDirectory(outputDirectory)) {
      throw new UsageException(
          "--output-directory " + outputDirectory + " is a file or is not empty");
    }
    return BoardSource.openDirectory(archiveDirectory);
  }

  Manifest readManifest(BoardSource source) throws IOException {
    return source.readManifest(pinned.getElectionId());
  }

  AuditedElection auditArchive(BoardSource source) throws IOException {
    output.printProgress("Auditing " + archiveDirectory);
    AuditReport report = Audit.auditBoard(source, pinned.getElectionId(), (_, _, _) -> {});
    Optional<String> failure = report.getFailure();
    if (failure.isPresent()) {
      throw new VerificationException("export.audit", failure.get());
    }
    return report.election().orElseThrow();
  }

  ProtocolParameters getParameters() {
    return ProtocolParameters.fromElectionId(pinned.getElectionId());
  }

  /** Creates the directory of an accepted shuffle, whose name starts with its cascade position. */
  Path createShuffleDirectory(AuditedElection election, TrusteeId author) throws IOException {
    int position = election.transcript().acceptedShuffles().indexOf(author) + 1;
    String name = String.format(Locale.ROOT, "%03d-%s-%d", position, author.role(), author.index());
    Path directory = outputDirectory.resolve(name);
    output.printProgress("Writing " + directory);
    DurableFiles.createDirectories(outputDirectory);
    // Fails if another run has written here since the start of the audit.
    DurableFiles.createDirectory(directory);
    return directory;
  }

  void printDirectories(List<Path> directories) {
    List<String> names = directories.stream().map(Path::toString).toList();
    output.printResult(
        Map.of("shuffle_directories", names),
        "Exported " + names.size() + " shuffles\n" + String.join("\n", names));
  }
}
