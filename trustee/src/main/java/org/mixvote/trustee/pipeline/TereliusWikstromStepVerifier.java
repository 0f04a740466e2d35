package org.mixvote.trustee.pipeline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.shuffle.BatchedInput;
import org.mixvote.crypto.shuffle.DeferredSums;
import org.mixvote.crypto.shuffle.ReplySums;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.Defects;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Computes the sums and equations of one step at a time, starting from its announcements, and owns
 * the chain of deferred steps. Its monitor guards that chain and the sums of every step.
 */
final class TereliusWikstromStepVerifier extends StepVerifier {
  /** Bounds the delay of a verdict, and the steps that one false proof forces to be rechecked. */
  private static final int MAXIMUM_UNDECIDED_BATCH_SIZE = 3;

  private final CascadeVerifier plainVerifier;
  private final ShuffleSession session;
  private final CommitmentCache commitments;

  /** Consecutive steps that are valid if {@link #deferredSums} have their expected values. */
  private final List<CascadeStep> deferredSteps = new ArrayList<>();

  private DeferredSums deferredSums = DeferredSums.NONE;

  /** Stays set until an invalid deferred step is found, so that no retry can drop the failure. */
  private boolean hasDeferralFailed;

  TereliusWikstromStepVerifier(
      CascadeVerifier plainVerifier,
      CommitmentCache commitments,
      StepTable steps,
      ValidShuffleCache validShuffles) {
    super(steps, validShuffles);
    this.plainVerifier = plainVerifier;
    this.session = plainVerifier.getTereliusWikstromVerifier().getSession();
    this.commitments = commitments;
  }

  @Override
  Optional<VerificationException> checkCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    return commitments.checkCommitment(snapshot, author);
  }

  @Override
  void prepareStep(ElectionSnapshot snapshot, TrusteeId holder) {
    // Waiting keeps successive calls from holding every trustee's commitment in memory at once.
    // The step's check reports a defect.
    findDefect(() -> commitments.hashPrefix(snapshot, holder).oracleInput().awaitHashing());
  }

  @Override
  ListHandle decodeOutput(CascadeStep step, BlobReference output) {
    return decodeStatement(step, output).getOutput();
  }

  /** Decodes and hashes {@code output} as it arrives, concurrently with any sums, or throws. */
  private ShuffleVerifier decodeStatement(CascadeStep step, BlobReference output) {
    ElectionSnapshot snapshot = steps.getSnapshot();
    TrusteeId holder = step.getLease().holder();
    CiphertextList input = steps.getList(step.getLease().inputHash()).readAll();
    return step.getSums()
        .decodeStatement(
            output,
            records ->
                new ShuffleVerifier(
                    session,
                    commitments.hashPrefix(snapshot, holder),
                    commitments.shrinkCommitment(snapshot, holder),
                    snapshot.getElectionKey().orElseThrow(),
                    input,
                    records));
  }

  /**
   * Returns the sums over the commitment and the input, for a statement that hashes to {@code
   * seed}.
   */
  synchronized BatchedInput sumInput(CascadeStep step, Hash seed) {
    Lease lease = step.getLease();
    DeferredSums deferred = getInheritedSums(step);
    return step.getSums()
        .getInputSums(
            seed,
            deferred,
            () ->
                BatchedInput.compute(
                    session,
                    seed,
                    commitments.shrinkCommitment(steps.getSnapshot(), lease.holder()),
                    steps.getList(lease.inputHash()).readAll(),
                    deferred,
                    () -> !step.isOpen()));
  }

  /** Computes segments of the sums over {@code reply} as it arrives, until {@code isStopped}. */
  synchronized boolean sumReply(
      CascadeStep step, BlobReference output, BlobReference reply, BooleanSupplier isStopped) {
    return openReply(step, output, reply).computeUntil(isStopped);
  }

  /** Defers the remaining sums of {@code step} as soon as the schedule allows. */
  @Override
  void verifyStep(CascadeStep step, boolean mayDefer) {
    computeOrDeferFinding(step, () -> mayDefer && isDeferrable(step));
  }

  @Override
  void checkDeferredStep(CascadeStep step) {
    checkDeferredSteps();
  }

  @Override
  void releaseStep(CascadeStep step) {
    commitments.releaseShrunkCommitment(step.getLease().holder());
  }

  private boolean isDeferrable(CascadeStep step) {
    return steps.isAccepted(step)
        ? steps.hasLaterLease(step)
        : deferredSteps.size() + 1 < MAXIMUM_UNDECIDED_BATCH_SIZE
            && steps.hasUndecidedSuccessor(step);
  }

  private void computeOrDeferFinding(CascadeStep step, BooleanSupplier isDeferrable) {
    if (hasDeferralFailed || !continuesDeferral(step)) {
      checkDeferredSteps();
    }
    // A malformed input is not a defect of this step, so it is decoded outside the check.
    steps.getList(step.getLease().inputHash());
    Optional<VerificationException> defect =
        findDefect(() -> verifyOrDeferMerged(step, isDeferrable));
    if (step.isOpen()) {
      recordFinding(step, attributeDefect(step, defect));
    }
  }

  /** Requires the sum of the equations of {@code step} and the deferred steps, or defers it too. */
  private void verifyOrDeferMerged(CascadeStep step, BooleanSupplier isDeferrable) {
    ShuffleMessage message = step.getMessage();
    ShuffleVerifier statement = decodeStatement(step, message.output().reference());
    BatchedInput inputSums = sumInput(step, statement.computeSeed());
    ReplySums replySums =
        openReply(step, message.output().reference(), message.reply().reference());
    if (replySums.computeUntil(isDeferrable)) {
      statement.verifyProof(message.getTereliusWikstromProof(), inputSums, replySums);
    } else {
      deferredSums = statement.deferProof(message.getTereliusWikstromProof(), inputSums, replySums);
      deferredSteps.add(step);
      step.recordDeferral();
    }
  }

  /** Returns the defect of {@code step} alone. Merged equations can prove steps, but blame none. */
  private Optional<VerificationException> attributeDefect(
      CascadeStep step, Optional<VerificationException> mergedDefect) {
    if (deferredSteps.isEmpty()) {
      return mergedDefect;
    }
    if (mergedDefect.isEmpty()) {
      endDeferral(Map.of());
      return mergedDefect;
    }
    ShuffleMessage message = step.getMessage();
    Optional<VerificationException> ownDefect =
        findDefect(
            () ->
                decodeStatement(step, message.output().reference())
                    .verifyProof(
                        message.getTereliusWikstromProof(),
                        step.openRecords(message.reply().reference())));
    if (ownDefect.isEmpty()) {
      hasDeferralFailed = true;
      checkDeferredSteps();
    } else if (!deferredSteps.stream().allMatch(steps::isAccepted)) {
      // The board cannot reject this step before it has the verdicts on those.
      checkDeferredSteps();
    }
    return ownDefect;
  }

  /** Computes the deferred sums without a next step. If they fail, checks each step by itself. */
  private void checkDeferredSteps() {
    Hash outputHash = deferredSteps.getLast().getMessage().getOutputHash();
    hasDeferralFailed =
        hasDeferralFailed || !deferredSums.checkSums(session, steps.getList(outputHash).readAll());
    endDeferral(hasDeferralFailed ? findDeferredDefects() : Map.of());
  }

  private Map<CascadeStep, VerificationException> findDeferredDefects() {
    Map<CascadeStep, VerificationException> defects = new HashMap<>();
    for (CascadeStep step : deferredSteps) {
      plainVerifier
          .checkShuffleProof(steps.getSnapshot(), step.getEntry())
          .ifPresent(defect -> defects.put(step, defect));
    }
    if (defects.isEmpty()) {
      throw new VerificationException(
          "batch.disagreement",
          "the merged equations of the shuffles of %s fail, but each shuffle passes by itself; this program or machine is faulty"
              .formatted(deferredSteps.stream().map(step -> step.getLease().holder()).toList()));
    }
    return defects;
  }

  private void endDeferral(Map<CascadeStep, VerificationException> defects) {
    deferredSteps.forEach(step -> recordFinding(step, Optional.ofNullable(defects.get(step))));
    deferredSteps.clear();
    deferredSums = DeferredSums.NONE;
    hasDeferralFailed = false;
  }

  private ReplySums openReply(CascadeStep step, BlobReference output, BlobReference reply) {
    DeferredSums deferred = getInheritedSums(step);
    return step.getSums()
        .getReplySums(
            output,
            reply,
            deferred,
            records ->
                new ReplySums(
                    session, decodeStatement(step, output).getOutput(), records, deferred));
  }

  /** Throws if {@code step} has ended while its caller waited for the monitor. */
  private DeferredSums getInheritedSums(CascadeStep step) {
    if (!step.isOpen()) {
      throw new CancellationException("the step of " + step.getLease().holder() + " has ended");
    }
    return continuesDeferral(step) ? deferredSums : DeferredSums.NONE;
  }

  private boolean continuesDeferral(CascadeStep step) {
    return deferredSteps.isEmpty()
        || deferredSteps.getLast().getMessage().getOutputHash().equals(step.getLease().inputHash());
  }

  private static Optional<VerificationException> findDefect(Runnable verification) {
    return Defects.findDefect(CascadeVerifier.SHUFFLE_ENCODING_CHECK, verification);
  }
}
