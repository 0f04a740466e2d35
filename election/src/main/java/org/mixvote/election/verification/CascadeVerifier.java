package org.mixvote.election.verification;

import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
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
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The checks of one commitment or shuffle, under their sections of docs/specification/proofs.md.
 * Thread-safe. It retains only the generators: every call reads its blobs and verifies them.
 */
public final class CascadeVerifier implements CascadeChecker {
  public static final String COMMITMENT_ENCODING_CHECK = "commitment.encoding";
  public static final String SHUFFLE_ENCODING_CHECK = "shuffle.encoding";

  private final BlobReader blobs;
  private final ShuffleSession session;

  public CascadeVerifier(Manifest manifest, BlobReader blobs) {
    this(manifest, blobs, PointCache.NONE);
  }

  public CascadeVerifier(Manifest manifest, BlobReader blobs, PointCache generatorCache) {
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

  /** Section "Shuffle": a valid commitment, and then {@link #checkShuffleProof}. */
  @Override
  public Optional<VerificationException> checkShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    return checkCommitment(snapshot, author).or(() -> checkShuffleProof(snapshot, author));
  }

  /** Section "Shuffle": {@code shuffle.encoding} and {@code ccpos.*}, given a valid commitment. */
  public Optional<VerificationException> checkShuffleProof(
      ElectionSnapshot snapshot, TrusteeId author) {
    return checkShuffleProof(
        snapshot, snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow().entry());
  }

  /** Checks the proof of {@code shuffle}, which may be voided. A malformed input throws. */
  public Optional<VerificationException> checkShuffleProof(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    TrusteeId author = shuffle.author();
    ShuffleMessage message = shuffle.message();
    // A malformed input is not a defect of this author, so it is decoded outside the check.
    CiphertextList input = getList(snapshot, message.inputHash());
    Point electionKey = snapshot.getElectionKey().orElseThrow();
    return Defects.findDefect(
        SHUFFLE_ENCODING_CHECK,
        () -> {
          PointArray u = applyKeepList(snapshot, author, decodeCommitment(snapshot, author));
          ShufflePrefix prefix = session.hashShufflePrefix(u);
          new ShuffleVerifier(session, prefix, u, electionKey, input, openBlob(message.output()))
              .verifyProof(message.getTereliusWikstromProof(), openBlob(message.reply()));
        });
  }

  @Override
  public Optional<VerificationException> checkVoidedShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    try {
      return checkShuffleProof(snapshot, shuffle);
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  @Override
  public CiphertextList getList(ElectionSnapshot snapshot, Hash listHash) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    if (listHash.equals(cascade.getInput().getHash())) {
      return CiphertextList.decode(cascade.getInput());
    }
    return Stream.concat(
            cascade.getShuffles().stream().map(Review::entry), cascade.getVoidedShuffles().stream())
        .map(Logged::message)
        .filter(message -> message.getOutputHash().equals(listHash))
        .findFirst()
        .map(message -> CiphertextList.decode(openBlob(message.output())))
        .orElseThrow(() -> new IllegalArgumentException("the log names no list " + listHash));
  }

  /** Returns the author's {@code u} without verifying it. */
  public PointArray decodeCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    return RecordCodec.decodePoints(openBlob(getCommitmentMessage(snapshot, author).commitment()));
  }

  /** Returns the statement and proofs of the author's shuffle, without verifying them. */
  public ShuffleTranscript openShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    return openShuffle(
        snapshot, author, getList(snapshot, getShuffleMessage(snapshot, author).inputHash()));
  }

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
