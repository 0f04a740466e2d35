package org.mixvote.trustee.pipeline;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.CascadeChecker;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.Defects;
import org.mixvote.election.verification.ReviewFinding;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.tlog.blob.BlobReader;

/**
 * A trustee's verification at the pace of the cascade. It returns the findings of {@link
 * CascadeVerifier}, but starts from announcements, merges consecutive steps, and computes each
 * result once. It has no threads: all methods are thread-safe and compute in the caller.
 *
 * <p>Locks that are held during a computation are taken in this order: {@link StepVerifier}, one
 * {@link CascadeStep}, the entries of {@link CommitmentCache}.
 */
public final class CascadePipeline implements CascadeChecker {
  private final BlobReader blobs;
  private final CascadeVerifier plainVerifier;
  private final CommitmentCache commitments;
  private final StepTable steps;
  private final StepVerifier stepVerifier;
  private final Memo<Hash, DecryptionChecker> decryptions = new Memo<>(1);

  /**
   * Creates the pipeline of one log.
   *
   * @param cacheDirectory stores which shuffles are valid, the generators and the verified
   *     commitments, 64 bytes for each roll entry and trustee; its files are trusted, so only this
   *     node may be able to write there
   */
  public CascadePipeline(Manifest manifest, BlobReader blobs, Optional<Path> cacheDirectory) {
    PointCache cache = cacheDirectory.<PointCache>map(DiskPointCache::new).orElse(PointCache.NONE);
    this.blobs = blobs;
    this.plainVerifier = new CascadeVerifier(manifest, blobs, cache);
    this.commitments =
        new CommitmentCache(manifest, plainVerifier.getTereliusWikstromVerifier(), cache);
    this.steps = new StepTable(blobs);
    this.stepVerifier =
        new StepVerifier(plainVerifier, commitments, steps, new ValidShuffleCache(cacheDirectory));
  }

  /** Returns the session, so that this node's prover shares its generators. */
  public ShuffleSession getShuffleSession() {
    return plainVerifier.getTereliusWikstromVerifier().getSession();
  }

  /** Lets running work be cancelled or deferred according to {@code snapshot}. Does not block. */
  public void recordSnapshot(ElectionSnapshot snapshot) {
    steps.recordSnapshot(snapshot);
  }

  /** Does the part of {@link #checkShuffle} that needs only the holder's logged keep list. */
  public void prepareShuffle(ElectionSnapshot snapshot, TrusteeId holder) {
    // Waiting keeps successive calls from holding every trustee's commitment in memory at once.
    // The step's check reports a defect.
    Defects.findDefect(
        CascadeVerifier.SHUFFLE_ENCODING_CHECK,
        () -> commitments.hashPrefix(snapshot, holder).oracleInput().awaitHashing());
  }

  /** Tells whether verification is close enough to the live lease to decode its output. */
  public boolean hasDecodingCapacity(ElectionSnapshot snapshot) {
    recordSnapshot(snapshot);
    return steps.hasDecodingCapacity();
  }

  /** Returns the early work on the step of {@code lease}, which {@code snapshot} has granted. */
  public AnnouncedShuffle openAnnouncedShuffle(ElectionSnapshot snapshot, Lease lease) {
    recordSnapshot(snapshot);
    return new AnnouncedShuffle(steps.getStep(lease), steps, stepVerifier);
  }

  /**
   * Processes the logged shuffles in order, up to the author's. Once a shuffle is accepted and its
   * output leased, what remains of it is merged into the next one, which costs a quarter as much.
   * An undecided one is merged if the next is logged, in batches of at most 3.
   *
   * @return whether the author's step is checked or deferred; or cancelled, if it is voided or
   *     follows an invalid undecided one
   * @throws VerificationException if the board's decision on one of them contradicts its finding
   */
  public StepStatus verifyOrDeferShuffles(ElectionSnapshot snapshot, TrusteeId author) {
    recordSnapshot(snapshot);
    for (Review<ShuffleMessage> shuffle : snapshot.cascade().orElseThrow().getShuffles()) {
      CascadeStep step = steps.getStep(shuffle);
      if (steps.isObsolete(step)) {
        verifyCheckedShuffles(snapshot);
        return StepStatus.CANCELLED;
      }
      if (step.isOpen()) {
        verifyCheckedShuffles(snapshot);
        stepVerifier.checkOrDeferStep(step);
      }
      if (shuffle.getAuthor().equals(author)) {
        verifyCheckedShuffles(snapshot);
        return step.getStatus();
      }
    }
    throw new IllegalArgumentException("the log has no shuffle of " + author);
  }

  /** Requires that the board's decisions agree with the checked steps. Computes nothing. */
  public void verifyCheckedShuffles(ElectionSnapshot snapshot) {
    recordSnapshot(snapshot);
    for (Review<ShuffleMessage> shuffle :
        snapshot.cascade().map(Cascade::getShuffles).orElse(List.of())) {
      CascadeStep step = steps.getStep(shuffle);
      if (step.getStatus() == StepStatus.CHECKED) {
        new ReviewFinding(shuffle, step.getFinding()).requireAgreement();
      }
    }
  }

  @Override
  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId author) {
    return commitments.checkCommitment(snapshot, author);
  }

  @Override
  public Optional<VerificationException> checkShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    recordSnapshot(snapshot);
    CascadeStep step =
        steps.getStep(snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow());
    if (step.getStatus() != StepStatus.CHECKED) {
      stepVerifier.checkStep(step);
    }
    return step.getFinding();
  }

  @Override
  public Optional<VerificationException> checkVoidedShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    return plainVerifier.checkVoidedShuffle(snapshot, shuffle);
  }

  @Override
  public CiphertextList getList(ElectionSnapshot snapshot, Hash listHash) {
    recordSnapshot(snapshot);
    return steps.getList(listHash);
  }

  /** Returns the result of {@link TranscriptVerifier#verifySealedList}; nothing stays deferred. */
  public CiphertextList verifySealedList(ElectionSnapshot snapshot) {
    verifyOrDeferShuffles(
        snapshot, snapshot.cascade().orElseThrow().getShuffles().getLast().getAuthor());
    return new TranscriptVerifier(snapshot.manifest(), blobs, this)
        .verifySealedList(snapshot)
        .readAll();
  }

  /** Returns the checker of the entries that follow the seal, after {@link #verifySealedList}. */
  public DecryptionChecker getDecryptionChecker(ElectionSnapshot snapshot) {
    return decryptions.getOrCompute(
        snapshot.getSealedListHash().orElseThrow(),
        () ->
            new DecryptionChecker(
                snapshot, new DecryptionVerifier(snapshot, blobs, verifySealedList(snapshot))));
  }
}
