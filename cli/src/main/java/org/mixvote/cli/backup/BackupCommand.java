package org.mixvote.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.node.backup.BackupSummary;
import org.mixvote.node.backup.BackupWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Backs up a node's data directory. */
@Command(
    name = "backup",
    description = "Copy the data of a running or stopped node, without its key.")
public final class BackupCommand implements Callable<Integer> {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory.")
  Path dataDirectory;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory for the backup.")
  Path outputDirectory;

  @Option(
      names = "--log-only",
      description = "Omit the blobs, which a restored replica downloads from its peers.")
  boolean isLogOnly;

  @Mixin OutputOptions output;
  @Mixin CommandClock time;

  @Override
  public Integer call() throws IOException {
    BackupSummary summary =
        BackupWriter.writeBackup(dataDirectory, outputDirectory, !isLogOnly, time.getClock());
    output.printResult(
        summary, "Backed up %s.\nThe key file is not included.".formatted(summary.toText()));
    if (summary.missingBlobCount() != null) {
      output.printProgress(
          "error: the replica lacks %s of the logged blobs, so %s restores only with peers that have them: repeat the backup once /readyz succeeds"
              .formatted(summary.missingBlobCount(), outputDirectory));
    }
    return ExitStatus.of(summary.missingBlobCount() == null);
  }
}
