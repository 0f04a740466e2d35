package org.mixvote.election.verification;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.state.count.Count;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReader;

/**
 * The checks of section "Whole transcript" of docs/specification/proofs.md. Signatures, ballots and
 * the order of entries are verified by the state that produced a snapshot.
 *
 * <p>It has no state of its own. A method throws {@link VerificationException} if the board
 * contradicts this node. Unavailable data throws {@link java.io.UncheckedIOException} and may be
 * retried.
 */
public final class TranscriptVerifier {
  private final Manifest manifest;
  private final BlobReader blobs;
  private final CascadeChecker cascadeChecker;

  /** Creates a verifier that checks each commitment and shuffle by itself, in every call. */
  public TranscriptVerifier(Manifest manifest, BlobReader blobs) {
    this(manifest, blobs, new CascadeVerifier(manifest, blobs));
  }

  public TranscriptVerifier(Manifest manifest, BlobReader blobs, CascadeChecker cascadeChecker) {
    this.manifest = manifest;
    this.blobs = blobs;
    this.cascadeChecker = cascadeChecker;
  }

  /** {@code roll.key}: every key on the roll is a curve point other than the identity. */
  public void verifyRoll() {
    verifyRoll(BlobRecords.open(blobs, manifest.getRollReference()));
  }

  /** Like {@link #verifyRoll()}, for a caller that has the records of the manifest's roll. */
  public static void verifyRoll(RecordSource roll) {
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

  /** {@code verdict.disagreement}: each decision on a commitment or shuffle so far is correct. */
  public void verifyVerdicts(ElectionSnapshot snapshot) {
    verifyVerdicts(snapshot, cascadeChecker);
  }

  static void verifyVerdicts(ElectionSnapshot snapshot, CascadeChecker cascadeChecker) {
    listReviews(snapshot)
        .filter(review -> review.status() != ReviewStatus.PENDING)
        .forEach(review -> checkReview(snapshot, cascadeChecker, review).requireAgreement());
  }

  /** {@code cascade.chain}: the accepted shuffles lead from the ballots to the sealed list. */
  public static void verifyChain(ElectionSnapshot snapshot) {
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
  }

  /**
   * Returns the only list that may be decrypted, after {@link #verifyChain} and {@link
   * #verifyVerdicts}.
   */
  public ListHandle verifySealedList(ElectionSnapshot snapshot) {
    verifyChain(snapshot);
    verifyVerdicts(snapshot);
    return cascadeChecker.getList(snapshot, snapshot.getSealedListHash().orElseThrow());
  }

  /** Verifies every blob of a finished election, the unused ones included, and its result. */
  public TranscriptReport verifyTranscript(ElectionSnapshot snapshot) {
    verifyRoll();
    return verifyOutcome(snapshot);
  }

  /** Like {@link #verifyTranscript}, for a caller that has already called {@link #verifyRoll}. */
  public TranscriptReport verifyOutcome(ElectionSnapshot snapshot) {
    if (snapshot.getOutcome().isEmpty()) {
      throw new VerificationException(
          "transcript.unfinished",
          "the log ends after %s entries in the phase %s, without an outcome"
              .formatted(snapshot.logSize(), snapshot.getPhase()));
    }
    List<Misconduct> misconduct = new ArrayList<>(listMisconductBeforeSeal(snapshot));
    snapshot.getTally().ifPresent(tally -> misconduct.addAll(verifyResult(snapshot, tally)));
    List<TrusteeId> acceptedShuffles =
        snapshot.cascade().stream()
            .flatMap(cascade -> cascade.getAcceptedShuffles().stream())
            .map(Review::getAuthor)
            .toList();
    return new TranscriptReport(snapshot.getTally(), acceptedShuffles, misconduct);
  }

  /**
   * {@code result.plaintexts} and {@code result.tally}, for a cascade whose verdicts are verified.
   * Returns the invalid entries after the seal.
   */
  private List<Misconduct> verifyResult(ElectionSnapshot snapshot, Tally certifiedTally) {
    return ResultVerifier.verifyResults(snapshot, certifiedTally, checkDecryption(snapshot));
  }

  /** Returns the false entries of a log without an outcome, in log order. */
  public List<Misconduct> listUnfinishedMisconduct(ElectionSnapshot snapshot) {
    List<Misconduct> misconduct = new ArrayList<>(listMisconductBeforeSeal(snapshot));
    if (!snapshot.count().equals(Count.INITIAL)) {
      misconduct.addAll(ResultVerifier.listMisconduct(snapshot, checkDecryption(snapshot)));
    }
    return Misconduct.sortByLogIndex(misconduct);
  }

  /** Also requires {@code verdict.disagreement}. */
  private List<Misconduct> listMisconductBeforeSeal(ElectionSnapshot snapshot) {
    List<Misconduct> misconduct = new ArrayList<>(Misconduct.listInvalidDeals(snapshot));
    List<Review<ShuffleMessage>> undecidedShuffles =
        snapshot.cascade().stream()
            .flatMap(cascade -> cascade.getShuffles().stream())
            .filter(review -> review.status() == ReviewStatus.PENDING)
            .toList();
    for (Review<?> review :
        listReviews(snapshot).filter(review -> !undecidedShuffles.contains(review)).toList()) {
      ReviewFinding finding = checkReview(snapshot, cascadeChecker, review);
      finding.requireAgreement();
      finding.listMisconduct().forEach(misconduct::add);
    }
    undecidedShuffles.forEach(
        review -> checkVoidedReview(snapshot, review).forEach(misconduct::add));
    for (Review<ShuffleMessage> voided :
        snapshot.cascade().map(Cascade::getVoidedReviews).orElse(List.of())) {
      checkVoidedReview(snapshot, voided).forEach(misconduct::add);
    }
    return misconduct;
  }

  /**
   * An input that does not decode makes an accepting verdict false, but is not the author's fault.
   */
  private Stream<Misconduct> checkVoidedReview(
      ElectionSnapshot snapshot, Review<ShuffleMessage> review) {
    Optional<VerificationException> inputDefect =
        review.verdicts().isEmpty()
            ? Optional.empty()
            : Defects.findDefect(
                CascadeVerifier.SHUFFLE_ENCODING_CHECK,
                () ->
                    cascadeChecker
                        .getList(snapshot, review.getMessage().inputHash())
                        .requireWellFormed());
    return inputDefect.isPresent()
        ? new ReviewFinding(review, inputDefect)
            .listMisconduct()
            .filter(finding -> finding.logIndex() != review.entry().logIndex())
        : new ReviewFinding(review, cascadeChecker.checkVoidedShuffle(snapshot, review.entry()))
            .listMisconduct();
  }

  private DecryptionVerifier.Report checkDecryption(ElectionSnapshot snapshot) {
    verifyChain(snapshot);
    ListHandle sealedList =
        cascadeChecker.getList(snapshot, snapshot.getSealedListHash().orElseThrow());
    return new DecryptionVerifier(snapshot, blobs, sealedList).checkEntries(snapshot);
  }

  private static ReviewFinding checkReview(
      ElectionSnapshot snapshot, CascadeChecker cascadeChecker, Review<?> review) {
    return new ReviewFinding(
        review,
        switch (review.subject()) {
          case COMMITMENT -> cascadeChecker.checkCommitment(snapshot, review.getAuthor());
          case SHUFFLE -> cascadeChecker.checkShuffle(snapshot, review.getAuthor());
        });
  }

  /** Lists commitments first, so that a defect of one is not attributed to its shuffle. */
  private static Stream<Review<?>> listReviews(ElectionSnapshot snapshot) {
    return Stream.concat(
        snapshot.commitments().values().stream()
            .sorted(Comparator.comparingLong(review -> review.entry().logIndex())),
        snapshot.cascade().stream().flatMap(cascade -> cascade.getShuffles().stream()));
  }

  private static void requireList(String description, Hash actualHash, Hash expectedHash) {
    if (!actualHash.equals(expectedHash)) {
      throw new VerificationException(
          "cascade.chain",
          "%s is %s, but the preceding list is %s"
              .formatted(description, actualHash, expectedHash));
    }
  }
}
