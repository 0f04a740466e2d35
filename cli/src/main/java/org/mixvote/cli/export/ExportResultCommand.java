package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.mixvote.administration.result.CertifiedResult;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.observer.BoardLocations;
import org.mixvote.client.audit.Audit;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Audits an election, and writes its result for publication. */
@Command(
    name = "result",
    description =
        "Audit the election, and write its result as JSON, CSV and a printable certificate.")
final class ExportResultCommand implements Callable<Integer> {
  @Mixin BoardLocations board;

  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "The directory to create.")
  Path outputDirectory;

  @Mixin CertificateOptions certificate;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    OutputFiles.prepareNewFiles(outputDirectory);

    Progress progress = new Progress(output::printProgress);
    CertifiedResult result =
        CertifiedResult.from(
            board.callWithSource(
                source -> Audit.auditBoard(source, pinned.getElectionId(), progress::reportCount)));
    List<String> fileNames =
        result.writeFiles(outputDirectory, certificate.separator, certificate.findZone());
    output.printResult(
        Map.of("files", fileNames, "tally", result.getNamedTallies()),
        "The election is verified.\n\n%s\nWrote %s to %s."
            .formatted(
                CertificateOptions.describeResult(result),
                String.join(", ", fileNames),
                outputDirectory));
    return ExitStatus.SUCCESS;
  }
}
