package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.mixvote.administration.deposit.DepositSources;
import org.mixvote.administration.deposit.DepositWriter;
import org.mixvote.cli.DownloadProgress;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.observer.BoardLocations;
import org.mixvote.election.result.NamedTally;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes an election's whole record, for a court or a public archive. */
@Command(
    name = "deposit",
    description =
        "Write one directory with the audited archive, the certificates, the specification and the second verifier.")
final class ExportDepositCommand implements Callable<Integer> {
  private record Result(
      String directory,
      String depositHash,
      int fileCount,
      long byteCount,
      Map<String, NamedTally> tally) {}

  @Mixin BoardLocations board;

  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory, or an incomplete deposit.")
  Path outputDirectory;

  @Option(
      names = "--attach",
      paramLabel = "FILE",
      description = "Add this file, such as the signed certificate or Node.js. May be repeated.")
  List<Path> attachments = new ArrayList<>();

  @Option(
      names = "--release-directory",
      paramLabel = "DIR",
      description = "The package whose manual and verifier are copied; by default, this one.")
  Path releaseDirectory = Path.of(System.getProperty("mixvote.home", "."));

  @Mixin CertificateOptions certificate;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    OutputFiles.requireOutsideArchive(outputDirectory);
    DepositSources sources = DepositSources.findFiles(releaseDirectory, attachments);
    requireSourcesOutsideDeposit();
    DepositWriter writer =
        new DepositWriter(
            outputDirectory,
            sources,
            certificate.separator,
            certificate.findZone(),
            new DownloadProgress(output));
    DepositWriter.Deposit deposit =
        board.callWithSource(source -> writer.writeDeposit(source, pinned.getElectionId()));
    output.printResult(
        new Result(
            outputDirectory.toString(),
            deposit.hash().toHex(),
            deposit.fileCount(),
            deposit.byteCount(),
            deposit.result().getNamedTallies()),
        """
        The election is verified.

        %s
        Wrote %s files of %s MB in all to %s. Its README.txt says how to verify them.
        State the deposit's hash in the cover letter: %s
        """
            .formatted(
                CertificateOptions.describeResult(deposit.result()),
                deposit.fileCount(),
                Math.ceilDiv(deposit.byteCount(), 1_000_000),
                outputDirectory,
                deposit.hash().toHex()));
    return ExitStatus.SUCCESS;
  }

  /** A resumed export replaces the deposit's copies, which would delete such a source. */
  private void requireSourcesOutsideDeposit() throws IOException {
    if (!Files.exists(outputDirectory)) {
      return;
    }
    for (Path file : attachments) {
      if (file.toRealPath().startsWith(outputDirectory.toRealPath())) {
        throw new UsageException("--attach %s is inside --output-directory".formatted(file));
      }
    }
  }
}
