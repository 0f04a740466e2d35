package org.mixvote.cli.observer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.mixvote.cli.DownloadProgress;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies a board into a directory of plain files. */
@Command(
    name = "archive",
    description = "Download a board into a directory, or resume, update or repair that copy.")
public final class ArchiveCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record Result(String directory, long logSize, String logRoot) {}

  @Mixin BoardLocations board;
  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory, or an earlier download of this election.")
  Path outputDirectory;

  @Option(
      names = "--follow",
      description = "Keep the directory current as a mirror, until stopped. Needs URLs.")
  boolean isFollowing;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    OutputFiles.requireOutsideArchive(outputDirectory);
    if (isFollowing) {
      return followBoard();
    }
    DownloadProgress listener = new DownloadProgress(output);
    CertifiedCheckpoint checkpoint =
        board.callWithSource(
            source ->
                ArchiveWriter.writeArchive(
                    source, pinned.getElectionId(), outputDirectory, listener));
    output.printResult(
        new Result(outputDirectory.toString(), checkpoint.getSize(), checkpoint.getRoot().toHex()),
        "%s holds the board at %s entries. Every file matches its hash; 'mixvote audit' verifies the election."
            .formatted(outputDirectory, checkpoint.getSize()));
    return ExitStatus.SUCCESS;
  }

  private int followBoard() throws IOException {
    board.requireUrl("--follow");
    return board.callWithSource(
        source -> {
          ArchiveWriter.followBoard(
              source,
              pinned.getElectionId(),
              outputDirectory,
              new MirrorProgress(output),
              () -> {
                Futures.sleep(POLL_INTERVAL);
                return true;
              });
          return ExitStatus.SUCCESS;
        });
  }
}
