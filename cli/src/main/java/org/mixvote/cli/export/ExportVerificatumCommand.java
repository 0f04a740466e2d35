package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.mixvote.audit.AuditedElection;
import org.mixvote.cli.ExitStatus;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.shuffle.VerificatumWriter;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.CascadeVerifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lets Verificatum's independent verifier check the shuffles of an archive. */
@Command(
    name = "verificatum",
    description = "Audit an archive, then write each accepted shuffle for Verificatum's vmnv.")
final class ExportVerificatumCommand implements Callable<Integer> {
  @Mixin ShuffleExport export;

  @Option(
      names = "--statements-only",
      description = "Write the key and the lists, for the proofs of 'export own-shuffle'.")
  boolean omitsProofs;

  @Override
  public Integer call() throws IOException {
    try (BoardSource source = export.openArchive()) {
      if (!omitsProofs && !export.readManifest(source).getShuffleScheme().hasCommitments()) {
        throw new VerificationException(
            "export.shuffle_proof",
            "Verificatum cannot check this election's Bayer-Groth proofs. Each mixer can prove its shuffle again with"
                + " 'mixvote export own-shuffle', and --statements-only writes the lists that those proofs must match");
      }
      AuditedElection election = export.auditArchive(source);
      CascadeVerifier verifier = new CascadeVerifier(election.manifest(), source);
      List<Path> directories = new ArrayList<>();
      for (TrusteeId author : election.transcript().acceptedShuffles()) {
        directories.add(export.createShuffleDirectory(election, author));
        writeShuffle(directories.getLast(), verifier, election.state().getSnapshot(), author);
      }
      export.printDirectories(directories);
    }
    return ExitStatus.SUCCESS;
  }

  private void writeShuffle(
      Path directory, CascadeVerifier verifier, ElectionSnapshot snapshot, TrusteeId author)
      throws IOException {
    if (!omitsProofs) {
      VerificatumWriter.writeDirectory(
          directory, export.getParameters(), verifier.openShuffle(snapshot, author));
      return;
    }
    ShuffleMessage message =
        snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow().getMessage();
    VerificatumWriter.writeStatement(
        directory,
        export.getParameters(),
        snapshot.getElectionKey().orElseThrow(),
        verifier.getList(snapshot, message.inputHash()).readAll(),
        verifier.getList(snapshot, message.getOutputHash()).readAll());
  }
}
