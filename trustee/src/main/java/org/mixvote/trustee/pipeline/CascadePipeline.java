package org.mixvote.trustee.pipeline;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.election.verification.CascadeChecker;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.ProofVerifier;
import org.mixvote.election.verification.ReviewFinding;
import org.mixvote.election.verification.TereliusWikstromVerifier;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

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
  private final StepTable steps;
  private final StepVerifier stepVerifier;
  private final Memo<Hash, DecryptionChecker> decryptions = new Memo<>(1);

  /**
   * Creates the pipeline of one log.
   *
   * @param self the trustee whose verdicts, if it is a replica, the cascade awaits
   * @param cacheDirectory stores which shuffles are valid and, for the Terelius-Wikström proof, the
   *     generators and the verified commitments, 64 bytes for each roll entry and trustee; its
   *     files are trusted, so only this node may be able to write there
   */
  public CascadePipeline(
      Manifest manifest, TrusteeId self, BlobReader blobs, Optional<Path> cacheDirectory) {
    PointCache cache = cacheDirectory.<PointCache>map(DiskPointCache::new).orElse(PointCache.NONE);
    ValidShuffleCache validShuffles = new ValidShuffleCache(cacheDirectory);
    this.blobs = blobs;
    this.plainVerifier = new CascadeVerifier(manifest, blobs, cache);
    this.steps = new StepTable(manifest.getShuffleScheme(), self, blobs);
    this.stepVerifier =
        switch (plainVerifier.getProofVerifier()) {
          case TereliusWikstromVerifier verifier ->
              new TereliusWikstromStepVerifier(
                  plainVerifier,
                  new CommitmentCache(manifest, verifier, cache),
                  steps,
                  validShuffles);
          case BayerGrothVerifier verifier ->
              new BayerGrothStepVerifier(verifier, new RunPolicy(self), steps, validShuffles);
        };
  }

  /** Returns the plain verifier, so that this node's prover shares its generators. */
  public ProofVerifier getProofVerifier() {
    return plainVerifier.getProofVerifier();
  }

  /** Lets running work be cancelled or deferred according to {@code snapshot}. Does not block. */
  public void recordSnapshot(ElectionSnapshot snapshot) {
    steps.recordSnapshot(snapshot);
  }

  /** Does the part of {@link #checkShuffle} that needs only the holder's logged keep list. */
  public void prepareShuffle(ElectionSnapshot snapshot, TrusteeId holder) {
    stepVerifier.prepareStep(snapshot, holder);
  }

  /** Tells whether {@code blob} is of a step that this trustee will not read again. */
  public boolean isDispensable(BlobReference blob) {
    return steps.isDispensable(blob);
  }

  /** Tells whether verification is close enough to the live lease to decode its output. */
  public boolean hasDecodingCapacity(ElectionSnapshot snapshot) {
    recordSnapshot(snapshot);
    return steps.hasDecodingCapacity();
  }

  /** Returns the output of the newest lease, if it is in memory and has no known defect. */
  public Optional<DecodedOutput> findNewestOutput() {
    return steps
        .findNewestStep()
        .filter(step -> !step.hasDefect())
        .flatMap(CascadeStep::findDecodedOutput);
  }

  /** Returns the early work on the step of {@code lease}, which {@code snapshot} has granted. */
  public AnnouncedShuffle openAnnouncedShuffle(ElectionSnapshot snapshot, Lease lease) {
    recordSnapshot(snapshot);
    return new AnnouncedShuffle(steps.getStep(lease), steps, stepVerifier);
  }

  /**
   * Processes the logged shuffles in order, up to the author's, and merges each into the next as
   * far as the proof and the verdicts allow.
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
        verifyDueShuffles(snapshot);
        if (steps.isObsolete(step)) {
          return StepStatus.CANCELLED;
        }
        stepVerifier.checkOrDeferStep(step);
      }
      if (shuffle.getAuthor().equals(author)) {
        if (step.getStatus() == StepStatus.DEFERRED) {
          stepVerifier.checkDueSteps();
        }
        verifyCheckedShuffles(snapshot);
        return step.getStatus();
      }
    }
    throw new IllegalArgumentException("the log has no shuffle of " + author);
  }

  /**
   * Checks the deferred steps that may wait no longer, and calls {@link #verifyCheckedShuffles}.
   */
  public void verifyDueShuffles(ElectionSnapshot snapshot) {
    verifyCheckedShuffles(snapshot);
    stepVerifier.checkDueSteps();
    verifyCheckedShuffles(snapshot);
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
    return stepVerifier.checkCommitment(snapshot, author);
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
  public ListHandle getList(ElectionSnapshot snapshot, Hash listHash) {
    recordSnapshot(snapshot);
    return steps.getList(listHash);
  }

  /** Returns the result of {@link TranscriptVerifier#verifySealedList}; nothing stays deferred. */
  public ListHandle verifySealedList(ElectionSnapshot snapshot) {
    verifyOrDeferShuffles(
        snapshot, snapshot.cascade().orElseThrow().getShuffles().getLast().getAuthor());
    return new TranscriptVerifier(snapshot.manifest(), blobs, this).verifySealedList(snapshot);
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
