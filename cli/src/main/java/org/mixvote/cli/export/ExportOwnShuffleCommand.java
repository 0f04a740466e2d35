package org.mixvote.cli.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.mixvote.audit.AuditedElection;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.crypto.shuffle.ShuffleWitness;
import org.mixvote.crypto.shuffle.VerificatumWriter;
import org.mixvote.crypto.shuffle.WitnessProver;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.CascadeVerifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lets Verificatum's independent verifier check a shuffle whose logged proof is Bayer-Groth. */
@Command(
    name = "own-shuffle",
    description =
        "Audit an archive, then prove your accepted shuffle again for Verificatum's vmnv.")
final class ExportOwnShuffleCommand implements Callable<Integer> {
  @Mixin ShuffleExport export;
  @Mixin KeyOptions keyOptions;

  @Override
  public Integer call() throws IOException {
    try (BoardSource source = export.openArchive()) {
      Manifest manifest = export.readManifest(source);
      if (manifest.getShuffleScheme().hasCommitments()) {
        throw new VerificationException(
            "export.shuffle_proof",
            "this election's proofs already have Verificatum's format: run 'mixvote export verificatum'");
      }
      KeyFile key = keyOptions.readKey();
      TrusteeId author = manifest.requireTrustee(key);
      AuditedElection election = export.auditArchive(source);
      if (!election.transcript().acceptedShuffles().contains(author)) {
        throw new VerificationException("export.author", author + " has no accepted shuffle");
      }
      export.output.printProgress("Proving the shuffle of " + author);
      ShuffleTranscript transcript =
          proveShuffle(new CascadeVerifier(manifest, source), election.state().getSnapshot(), key);
      Path directory = export.createShuffleDirectory(election, author);
      VerificatumWriter.writeDirectory(directory, export.getParameters(), transcript);
      export.printDirectories(List.of(directory));
    }
    return ExitStatus.SUCCESS;
  }

  /** A second output under the same permutation or factors could reveal them, so none leaves. */
  private ShuffleTranscript proveShuffle(
      CascadeVerifier verifier, ElectionSnapshot snapshot, KeyFile key) {
    Manifest manifest = snapshot.manifest();
    TrusteeId author = manifest.requireTrustee(key);
    Hash authorContext = AuthorContexts.computeContext(manifest, author);
    ShuffleMessage message =
        snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow().getMessage();
    CiphertextList input = verifier.getList(snapshot, message.inputHash()).readAll();
    ShuffleWitness witness =
        Shuffler.deriveWitness(
            ((BayerGrothVerifier) verifier.getProofVerifier()).createParameters(snapshot),
            key.deriveTrusteeSeed(manifest.getElectionId(), snapshot.getFirstEntryHash()),
            authorContext,
            message.inputHash());
    ShuffleTranscript transcript =
        WitnessProver.proveShuffle(
            export.getParameters(),
            authorContext,
            snapshot.getElectionKey().orElseThrow(),
            input,
            witness);
    Hash outputId = BlobRecords.toBlob(transcript.shuffle().output()).getDescriptor().getId();
    if (!outputId.equals(message.getOutputHash())) {
      throw new VerificationException(
          "export.output",
          "the recomputed output differs from the logged list %s; nothing was written"
              .formatted(message.getOutputHash()));
    }
    return transcript;
  }
}
