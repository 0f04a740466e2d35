package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.PlainVerifier;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Takes the statements of docs/specification/shuffle.md from the log, and verifies single steps.
 */
public final class BayerGrothVerifier implements ProofVerifier {
  private final BlobReader blobs;
  private final int roundLimit;
  private final CommitmentKey commitmentKey;

  BayerGrothVerifier(Manifest manifest, BlobReader blobs, int roundLimit) {
    this.blobs = blobs;
    this.roundLimit = roundLimit;
    this.commitmentKey = new CommitmentKey(manifest.getElectionId());
  }

  public CommitmentKey getCommitmentKey() {
    return commitmentKey;
  }

  /** Returns what all steps share. Requires a snapshot after the close. */
  public CascadeParameters createParameters(ElectionSnapshot snapshot) {
    return CascadeParameters.create(
        commitmentKey,
        snapshot.getElectionKey().orElseThrow(),
        snapshot.cascade().orElseThrow().getInput().getBallotCount(),
        roundLimit);
  }

  /** Reads the proof of {@code shuffle}, and throws if it fails {@code proof.encoding}. */
  public DecodedProof decodeProof(ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    return decodeProof(snapshot, shuffle, createParameters(snapshot));
  }

  /** {@code parameters} are those of {@link #createParameters}, with any segment size. */
  DecodedProof decodeProof(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle, CascadeParameters parameters) {
    BlobReference proof = shuffle.message().reply().reference();
    return DecodedProof.decode(
        createStatement(snapshot, shuffle, parameters), proof.id(), BlobRecords.open(blobs, proof));
  }

  @Override
  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId author) {
    return Optional.empty();
  }

  @Override
  public void verifyShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle, ListHandle input) {
    ShuffleMessage message = shuffle.message();
    PlainVerifier.verifyStep(
        createStatement(snapshot, shuffle, createParameters(snapshot)),
        BlobRecords.open(blobs, message.reply().reference()),
        input,
        ListHandle.decodeOnDemand(BlobRecords.open(blobs, message.output().reference())));
  }

  /** The state rules have checked that the entry's author and input are those of its lease. */
  private static StepStatement createStatement(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle, CascadeParameters parameters) {
    return new StepStatement(
        parameters,
        AuthorContexts.computeContext(snapshot.manifest(), shuffle.author()),
        shuffle.message().inputHash(),
        shuffle.message().getOutputHash());
  }
}
