package org.mixvote.election.verification;

import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Checks each commitment or shuffle by itself, with the manifest's proof. Thread-safe. Every call
 * reads its blobs and verifies them.
 */
public final class CascadeVerifier implements CascadeChecker {
  public static final String SHUFFLE_ENCODING_CHECK = "shuffle.encoding";

  private final BlobReader blobs;
  private final ProofVerifier proofVerifier;

  public CascadeVerifier(Manifest manifest, BlobReader blobs) {
    this(manifest, blobs, PointCache.NONE);
  }

  public CascadeVerifier(Manifest manifest, BlobReader blobs, PointCache generatorCache) {
    this.blobs = blobs;
    this.proofVerifier = ProofVerifier.create(manifest, blobs, generatorCache);
  }

  public ProofVerifier getProofVerifier() {
    return proofVerifier;
  }

  /** Requires an election with that proof. */
  public TereliusWikstromVerifier getTereliusWikstromVerifier() {
    return (TereliusWikstromVerifier) proofVerifier;
  }

  @Override
  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId author) {
    return proofVerifier.checkCommitment(snapshot, author);
  }

  @Override
  public Optional<VerificationException> checkShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    return checkCommitment(snapshot, author).or(() -> checkShuffleProof(snapshot, author));
  }

  /** Checks the author's shuffle, given a valid commitment. */
  public Optional<VerificationException> checkShuffleProof(
      ElectionSnapshot snapshot, TrusteeId author) {
    return checkShuffleProof(snapshot, getShuffle(snapshot, author));
  }

  /**
   * Checks the proof of {@code shuffle}, which may be voided.
   *
   * @throws MalformedDataException if its input is malformed, which is no defect of its author
   */
  public Optional<VerificationException> checkShuffleProof(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    ListHandle input = getList(snapshot, shuffle.message().inputHash());
    Optional<VerificationException> defect =
        Defects.findDefect(
            SHUFFLE_ENCODING_CHECK, () -> proofVerifier.verifyShuffle(snapshot, shuffle, input));
    if (defect.isPresent()) {
      input.requireWellFormed();
    }
    return defect;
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
  public ListHandle getList(ElectionSnapshot snapshot, Hash listHash) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    if (listHash.equals(cascade.getInput().getHash())) {
      return ListHandle.decodeOnDemand(cascade.getInput());
    }
    return findOutput(snapshot, listHash)
        .map(output -> ListHandle.decodeOnDemand(BlobRecords.open(blobs, output)))
        .orElseThrow(() -> new IllegalArgumentException("the log names no list " + listHash));
  }

  /**
   * Returns the blob of a list, or nothing for the cascade's input, which is read from the state.
   */
  static Optional<BlobReference> findOutput(ElectionSnapshot snapshot, Hash listHash) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    return Stream.concat(
            cascade.getShuffles().stream().map(Review::entry), cascade.getVoidedShuffles().stream())
        .map(shuffle -> shuffle.message().output().reference())
        .filter(
            output ->
                output.id().equals(listHash) && !listHash.equals(cascade.getInput().getHash()))
        .findFirst();
  }

  /** Returns the statement and proofs of the author's Terelius-Wikström shuffle, unverified. */
  public ShuffleTranscript openShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    ListHandle input = getList(snapshot, getShuffle(snapshot, author).message().inputHash());
    return getTereliusWikstromVerifier().openShuffle(snapshot, author, input.readAll());
  }

  private static Logged<ShuffleMessage> getShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    return snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow().entry();
  }
}
