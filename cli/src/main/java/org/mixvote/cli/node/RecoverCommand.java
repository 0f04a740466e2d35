package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.mixvote.board.Board;
import org.mixvote.board.state.DiskProgress;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.replica.Replica;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The operators' procedure after the loss of more disks than the board tolerates. */
@Command(
    name = "recover",
    description = {
      "Show a stopped replica's progress, to choose the donor after too many lost disks.",
      "Stop all replicas first, and follow docs/runbook.md."
    })
final class RecoverCommand implements Callable<Integer> {
  @Mixin NodeOptions node;
  @Mixin OutputOptions output;

  @Option(
      names = "--adopt-copy",
      description = "First make the donor's copied board directory this replica's own.")
  boolean isAdopting;

  @Override
  public Integer call() throws IOException {
    NodeSettings settings = node.resolveSettings(node.collectFiles());
    Manifest manifest = settings.readManifest();
    int index = manifest.requireIndex(SecretInput.readNodeKey(settings, Role.REPLICA));
    Path directory = Replica.getBoardDirectory(node.dataDirectory);
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    if (isAdopting) {
      Board.adoptCopy(directory, manifest.getLogIdentity(), index);
    }
    DiskProgress progress = Board.readProgress(directory, manifest.getLogIdentity(), index);
    output.printResult(
        progress,
        "Replica %s is at height %s with prepared round %s.%s"
            .formatted(
                index,
                progress.height(),
                progress.preparedRound(),
                progress.intact()
                    ? ""
                    : " Its disk is restored, replaced or damaged, so it counts as lost and cannot be the donor."));
    return ExitStatus.SUCCESS;
  }
}
