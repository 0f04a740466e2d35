package org.mixvote.election.verification;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReader;

/**
 * Verifies the blobs of one election, for replicas, mixers and auditors alike. Signatures, ballots
 * and the order of entries are verified by the state that produced a snapshot.
 *
 * <p>A {@code check} method returns the defect of one trustee's logged entry, which is this node's
 * verdict. A {@code verify} method throws {@link VerificationException} if the board contradicts
 * this node. Unavailable data throws {@link java.io.UncheckedIOException} and may be retried. All
 * methods block, are thread-safe, and verify each proof once.
 */
public final class TranscriptVerifier {
  private final Manifest manifest;
  private final BlobReader blobs;
  private final ShuffleSession session;
  private final CommitmentChecker commitments;
  private final ShuffleChecker shuffles;
  private final Memo<Hash, DecryptionChecker> decryptions = new Memo<>(1);
  private volatile boolean isRollVerified;

  /**
   * Creates a verifier.
   *
   * @param cacheDirectory stores the generators and verified commitments, 64 bytes for each roll
   *     entry and trustee; its files are trusted, so only this node may be able to write there
   */
  public TranscriptVerifier(Manifest manifest, BlobReader blobs, Optional<Path> cacheDirectory) {
    PointCache cache = cacheDirectory.<PointCache>map(DiskPointCache::new).orElse(PointCache.NONE);
    ProtocolParameters parameters = ProtocolParameters.fromElectionId(manifest.getElectionId());
    this.manifest = manifest;
    this.blobs = blobs;
    this.session = new ShuffleSession(parameters, manifest.getRollSize(), cache);
    this.commitments = new CommitmentChecker(manifest, session, blobs, cache);
    this.shuffles = new ShuffleChecker(manifest.getTrustees().size(), session, blobs, commitments);
  }

  /** Returns the session, so that this node's prover shares its generators. */
  public ShuffleSession getShuffleSession() {
    return session;
  }

  /** Returns the hash that the commitment and decryption share of {@code trustee} must bind. */
  public Hash getAuthorContext(TrusteeId trustee) {
    return AuthorContexts.computeContext(manifest, trustee);
  }

  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId trustee) {
    return commitments.checkCommitment(snapshot.findCommitment(trustee).orElseThrow().entry());
  }

  /** Does the part of {@link #checkShuffle} that needs only the trustee's logged keep list. */
  public void prepareShuffle(ElectionSnapshot snapshot, TrusteeId trustee) {
    shuffles.prepareShuffle(snapshot, trustee);
  }

  /**
   * Returns the early work on the shuffle of {@code lease}; {@code snapshots} gives the newest
   * state.
   */
  public AnnouncedShuffle openAnnouncedShuffle(Supplier<ElectionSnapshot> snapshots, Lease lease) {
    return shuffles.openAnnouncedShuffle(snapshots, lease);
  }

  /**
   * Verifies the logged shuffles up to the trustee's, at the pace of the cascade: once a shuffle is
   * accepted and its output leased, what remains of it is deferred and merged into the next one,
   * which costs a quarter as much. It throws if the board has accepted a shuffle known to be false.
   *
   * @param snapshots gives the newest state
   * @return false if the trustee's shuffle is deferred; otherwise {@link #checkShuffle} costs
   *     nothing
   */
  public boolean followCascade(Supplier<ElectionSnapshot> snapshots, TrusteeId trustee) {
    for (Review<ShuffleMessage> review : snapshots.get().cascade().orElseThrow().getShuffles()) {
      Optional<VerificationException> defect = shuffles.processShuffle(snapshots, review.entry());
      if (review.isAccepted()) {
        new ReviewFinding(review, defect).requireAgreement();
      }
      if (review.getAuthor().equals(trustee)) {
        return !shuffles.isDeferred(review.entry());
      }
    }
    throw new IllegalArgumentException("the log has no shuffle of " + trustee);
  }

  /** Checks the trustee's commitment, and its shuffle against the input of its lease. */
  public Optional<VerificationException> checkShuffle(
      ElectionSnapshot snapshot, TrusteeId trustee) {
    return shuffles.checkShuffle(snapshot, getShuffleEntry(snapshot, trustee));
  }

  /** Returns the cascade's input or a logged output, decoded but not necessarily verified. */
  public CiphertextList getList(ElectionSnapshot snapshot, Hash listHash) {
    return shuffles.getList(snapshot, listHash);
  }

  /** Returns the statement and proofs of the trustee's shuffle, without verifying them. */
  public ShuffleTranscript openShuffle(ElectionSnapshot snapshot, TrusteeId trustee) {
    return shuffles.openTranscript(snapshot, getShuffleEntry(snapshot, trustee));
  }

  /**
   * Returns a faster way to verify many accepted entries.
   *
   * @param validEntryHashes the entries of this same log that this node has verified earlier
   */
  public BatchChecker createBatchChecker(Collection<Hash> validEntryHashes) {
    return new BatchChecker(session, commitments, shuffles, validEntryHashes);
  }

  /** Requires that every key on the roll is a curve point other than the identity. */
  public void verifyRoll() {
    if (!isRollVerified) {
      verifyRollKeys();
      isRollVerified = true;
    }
  }

  private void verifyRollKeys() {
    RecordSource roll = BlobRecords.open(blobs, manifest.getRollReference());
    for (IndexRange batch : IndexRange.splitIntoBatches(roll.getRecordCount())) {
      PointArray keys = PointArray.allocate(batch.size());
      // An invalid encoding becomes the identity.
      keys.tryDecode(roll.readRecords(batch.from(), batch.size()), 0, Point.BYTE_COUNT);
      for (int index = 0; index < keys.size(); index++) {
        if (keys.isIdentity(index)) {
          throw new VerificationException(
              "roll.key", "roll index " + (batch.from() + index) + " holds no valid public key");
        }
      }
    }
  }

  /** Requires that this node agrees with every decision on a commitment or shuffle so far. */
  public void verifyVerdicts(ElectionSnapshot snapshot) {
    verifyReviews(snapshot, listReviews(snapshot));
  }

  /**
   * Like {@link #verifyVerdicts}, without the shuffles that {@link #followCascade} has deferred.
   */
  public void verifyUndeferredVerdicts(ElectionSnapshot snapshot) {
    verifyReviews(
        snapshot, listReviews(snapshot).filter(review -> !shuffles.isDeferred(review.entry())));
  }

  /**
   * Returns the only list that may be decrypted, once this node has verified an unbroken chain of
   * shuffles from the ballots to it.
   */
  public CiphertextList verifySealedList(ElectionSnapshot snapshot) {
    Hash sealedListHash =
        snapshot
            .getSealedListHash()
            .orElseThrow(
                () -> new VerificationException("cascade.unsealed", "the cascade is not sealed"));
    Cascade cascade = snapshot.cascade().orElseThrow();
    Hash listHash = cascade.getInput().getHash();
    for (Review<ShuffleMessage> shuffle : cascade.getAcceptedShuffles()) {
      requireList(
          "the input of " + shuffle.getAuthor(), shuffle.getMessage().inputHash(), listHash);
      listHash = shuffle.getMessage().getOutputHash();
    }
    requireList("the sealed list", sealedListHash, listHash);
    followCascade(() -> snapshot, cascade.getShuffles().getLast().getAuthor());
    verifyVerdicts(snapshot);
    return getList(snapshot, sealedListHash);
  }

  /** Returns the checker of the entries that follow the seal, after {@link #verifySealedList}. */
  public DecryptionChecker getDecryptionChecker(ElectionSnapshot snapshot) {
    return decryptions.getOrCompute(
        snapshot.getSealedListHash().orElseThrow(),
        () -> new DecryptionChecker(snapshot, blobs, verifySealedList(snapshot)));
  }

  /** Returns the proven tally, or nothing until every shard has proven plaintexts. */
  public Optional<Tally> computeTally(ElectionSnapshot snapshot) {
    return snapshot
        .getSealedListHash()
        .flatMap(_ -> getDecryptionChecker(snapshot).computeTally(snapshot));
  }

  /** Verifies every blob of a finished election, the unused ones included, and its result. */
  public TranscriptReport verifyTranscript(ElectionSnapshot snapshot) {
    if (snapshot.getOutcome().isEmpty()) {
      throw new VerificationException(
          "transcript.unfinished",
          "the log ends after %s entries in the phase %s, without an outcome"
              .formatted(snapshot.logSize(), snapshot.getPhase()));
    }
    verifyRoll();
    List<Misconduct> misconduct = new ArrayList<>(Misconduct.listInvalidDeals(snapshot));
    for (Review<?> review : listReviews(snapshot).toList()) {
      ReviewFinding finding = checkReview(snapshot, review);
      finding.requireAgreement();
      finding.listMisconduct().forEach(misconduct::add);
    }
    snapshot.getTally().ifPresent(tally -> misconduct.addAll(verifyResult(snapshot, tally)));
    List<TrusteeId> acceptedShuffles =
        snapshot.cascade().stream()
            .flatMap(cascade -> cascade.getAcceptedShuffles().stream())
            .map(Review::getAuthor)
            .toList();
    return new TranscriptReport(computeTally(snapshot), acceptedShuffles, misconduct);
  }

  /**
   * Requires that the plaintexts give {@code certifiedTally}; returns the false entries after the
   * seal.
   */
  private List<Misconduct> verifyResult(ElectionSnapshot snapshot, Tally certifiedTally) {
    Optional<Tally> tally = computeTally(snapshot);
    if (tally.isEmpty()) {
      throw new VerificationException(
          "result.plaintexts", "a result is certified, but a shard has no proven plaintexts");
    }
    if (!tally.get().equals(certifiedTally)) {
      throw describeFalseTally(certifiedTally, tally.get());
    }
    List<Misconduct> misconduct =
        new ArrayList<>(getDecryptionChecker(snapshot).listMisconduct(snapshot));
    for (Logged<ResultMessage> result : snapshot.count().results()) {
      Tally postedTally = result.message().tally();
      if (!postedTally.equals(certifiedTally)) {
        misconduct.add(Misconduct.of(result, describeFalseTally(postedTally, certifiedTally)));
      }
    }
    return misconduct;
  }

  private void verifyReviews(ElectionSnapshot snapshot, Stream<Review<?>> reviews) {
    reviews
        .filter(review -> review.status() != ReviewStatus.PENDING)
        .forEach(review -> checkReview(snapshot, review).requireAgreement());
  }

  private ReviewFinding checkReview(ElectionSnapshot snapshot, Review<?> review) {
    return new ReviewFinding(
        review,
        switch (review.subject()) {
          case COMMITMENT -> checkCommitment(snapshot, review.getAuthor());
          case SHUFFLE -> checkShuffle(snapshot, review.getAuthor());
        });
  }

  /** Lists shuffles first: each then uses its commitment while that is still decompressed. */
  private static Stream<Review<?>> listReviews(ElectionSnapshot snapshot) {
    return Stream.concat(
        snapshot.cascade().stream().flatMap(cascade -> cascade.getShuffles().stream()),
        snapshot.commitments().values().stream());
  }

  private static Logged<ShuffleMessage> getShuffleEntry(
      ElectionSnapshot snapshot, TrusteeId trustee) {
    return snapshot
        .cascade()
        .flatMap(cascade -> cascade.findShuffle(trustee))
        .orElseThrow()
        .entry();
  }

  private static void requireList(String description, Hash actualHash, Hash expectedHash) {
    if (!actualHash.equals(expectedHash)) {
      throw new VerificationException(
          "cascade.chain",
          "%s is %s, but the preceding list is %s"
              .formatted(description, actualHash, expectedHash));
    }
  }

  private static VerificationException describeFalseTally(Tally postedTally, Tally provenTally) {
    return new VerificationException(
        "result.tally",
        "the result states " + postedTally + ", the plaintexts give " + provenTally);
  }
}
