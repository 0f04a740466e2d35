package org.mixvote.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.node.backup.BackupReader;
import org.mixvote.node.backup.BackupSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Verifies a backup, and restores a node's data directory from it. */
@Command(name = "restore", description = "Verify a backup and restore a data directory from it.")
public final class RestoreCommand implements Callable<Integer> {
  @Option(names = "--backup", required = true, paramLabel = "DIR", description = "The backup.")
  Path backupDirectory;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "The absent or empty directory to restore.")
  @Nullable Path dataDirectory;

  @Option(names = "--check-only", description = "Verify every file, and write nothing.")
  boolean isCheckOnly;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (isCheckOnly == (dataDirectory != null)) {
      throw new UsageException("expected either --data-directory or --check-only");
    }
    BackupReader backup = new BackupReader(backupDirectory);
    BackupSummary summary = backup.getSummary();
    if (dataDirectory == null) {
      backup.verifyFiles();
      output.printResult(summary, "Intact backup of %s.".formatted(summary.toText()));
    } else {
      backup.restoreFiles(dataDirectory);
      output.printResult(
          summary,
          "Restored %s.\nThe node catches up before it acts. Next:\n  mixvote %s run --data-directory %s"
              .formatted(summary.toText(), summary.role(), dataDirectory));
    }
    return ExitStatus.SUCCESS;
  }
}
