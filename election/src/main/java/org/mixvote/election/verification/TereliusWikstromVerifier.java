package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.CommitmentVerifier;
import org.mixvote.crypto.shuffle.KeepList;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShufflePrefix;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The checks of one commitment or shuffle, under their sections of docs/specification/proofs.md.
 */
public final class TereliusWikstromVerifier implements ProofVerifier {
  public static final String COMMITMENT_ENCODING_CHECK = "commitment.encoding";

  private final BlobReader blobs;
  private final ShuffleSession session;

  TereliusWikstromVerifier(Manifest manifest, BlobReader blobs, PointCache generatorCache) {
    ProtocolParameters parameters = ProtocolParameters.fromElectionId(manifest.getElectionId());
    this.blobs = blobs;
    this.session = new ShuffleSession(parameters, manifest.getRollSize(), generatorCache);
  }

  /** Returns the session, which derives the values of section "Generators". */
  public ShuffleSession getSession() {
    return session;
  }

  /** Section "Permutation commitment": {@code commitment.*} and {@code posc.*}. */
  @Override
  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId author) {
    return Defects.findDefect(COMMITMENT_ENCODING_CHECK, () -> verifyCommitment(snapshot, author));
  }

  /** Like {@link #checkCommitment}, but returns {@code u} or throws. */
  public PointArray verifyCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    Hash authorContext = AuthorContexts.computeContext(snapshot.manifest(), author);
    return CommitmentVerifier.verifyCommitment(
        session, openCommitment(snapshot, author), authorContext);
  }

  /** Section "Keep list": returns the flagged entries of {@code u}, or throws. */
  public PointArray applyKeepList(ElectionSnapshot snapshot, TrusteeId author, PointArray u) {
    int ballotCount = snapshot.cascade().orElseThrow().getInput().getBallotCount();
    return KeepList.decode(
            openKeepList(snapshot, author), snapshot.manifest().getRollSize(), ballotCount)
        .shrinkCommitment(u);
  }

  /** Section "Shuffle": {@code shuffle.encoding} and {@code ccpos.*}. */
  @Override
  public void verifyShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle, ListHandle input) {
    TrusteeId author = shuffle.author();
    ShuffleMessage message = shuffle.message();
    Point electionKey = snapshot.getElectionKey().orElseThrow();
    PointArray u = applyKeepList(snapshot, author, decodeCommitment(snapshot, author));
    ShufflePrefix prefix = session.hashShufflePrefix(u);
    new ShuffleVerifier(
            session, prefix, u, electionKey, input.readAll(), openBlob(message.output()))
        .verifyProof(message.getTereliusWikstromProof(), openBlob(message.reply()));
  }

  /** Returns the author's {@code u} without verifying it. */
  public PointArray decodeCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    return RecordCodec.decodePoints(openBlob(getCommitmentMessage(snapshot, author).commitment()));
  }

  /** Returns the statement and proofs of the author's shuffle, without verifying them. */
  ShuffleTranscript openShuffle(ElectionSnapshot snapshot, TrusteeId author, CiphertextList input) {
    ShuffleMessage message = getShuffleMessage(snapshot, author);
    return new ShuffleTranscript(
        snapshot.getElectionKey().orElseThrow(),
        openCommitment(snapshot, author),
        openKeepList(snapshot, author),
        input,
        new ProvenShuffle(
            openBlob(message.output()),
            openBlob(message.reply()),
            message.getTereliusWikstromProof()));
  }

  ProvenCommitment openCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    CommitmentMessage message = getCommitmentMessage(snapshot, author);
    return new ProvenCommitment(
        openBlob(message.commitment()), openBlob(message.proofRecords()), message.proof());
  }

  private RecordSource openKeepList(ElectionSnapshot snapshot, TrusteeId author) {
    return openBlob(snapshot.cascade().orElseThrow().findKeepList(author).orElseThrow());
  }

  private RecordSource openBlob(StoredBlob blob) {
    return BlobRecords.open(blobs, blob.reference());
  }

  private static CommitmentMessage getCommitmentMessage(
      ElectionSnapshot snapshot, TrusteeId author) {
    return snapshot.findCommitment(author).orElseThrow().getMessage();
  }

  private static ShuffleMessage getShuffleMessage(ElectionSnapshot snapshot, TrusteeId author) {
    return snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow().getMessage();
  }
}
