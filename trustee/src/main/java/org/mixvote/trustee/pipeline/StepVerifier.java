package org.mixvote.trustee.pipeline;

import java.util.Optional;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReference;

/**
 * A trustee's verification of the steps of one shuffle proof. A subclass merges the equations of
 * consecutive steps, under this object's monitor, and records each finding once it is proven.
 */
abstract sealed class StepVerifier permits TereliusWikstromStepVerifier, BayerGrothStepVerifier {
  final StepTable steps;
  private final ValidShuffleCache validShuffles;

  StepVerifier(StepTable steps, ValidShuffleCache validShuffles) {
    this.steps = steps;
    this.validShuffles = validShuffles;
  }

  /** Returns the defect of the author's logged commitment, or nothing if the proof has none. */
  Optional<VerificationException> checkCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    return Optional.empty();
  }

  /** Does the work that needs only the logged {@code Ready} of {@code holder}. */
  void prepareStep(ElectionSnapshot snapshot, TrusteeId holder) {}

  /** Decodes {@code output} as it arrives, without this object's monitor, or throws. */
  abstract ListHandle decodeOutput(CascadeStep step, BlobReference output);

  /** Leaves an open, logged step checked or, only if {@code mayDefer}, deferred. */
  abstract void verifyStep(CascadeStep step, boolean mayDefer);

  /** Leaves a deferred step checked. */
  abstract void checkDeferredStep(CascadeStep step);

  /** Frees what was kept for {@code step} while it was open. */
  void releaseStep(CascadeStep step) {}

  /** Checks the deferred steps that the newest state no longer allows to wait. */
  void checkDueSteps() {}

  /** Checks a logged step or defers it, unless it is no longer open. */
  final synchronized void checkOrDeferStep(CascadeStep step) {
    processStep(step, true);
  }

  /** Checks a logged step now, whether it is open or deferred. */
  final synchronized void checkStep(CascadeStep step) {
    processStep(step, false);
    if (step.getStatus() == StepStatus.DEFERRED) {
      checkDeferredStep(step);
    }
  }

  final void recordFinding(CascadeStep step, Optional<VerificationException> defect) {
    // The marker precedes the finding, so it exists before any thread can decrypt.
    if (defect.isEmpty()) {
      validShuffles.recordValidShuffle(steps.getSnapshot(), step.getEntry());
    }
    step.recordFinding(defect);
  }

  private void processStep(CascadeStep step, boolean mayDefer) {
    if (!step.isOpen()) {
      return;
    }
    // A shuffle that the board has not accepted is verified again, to rule out a transient fault.
    if (steps.isAccepted(step) && validShuffles.isValid(steps.getSnapshot(), step.getEntry())) {
      step.recordFinding(Optional.empty());
    } else {
      verifyStep(step, mayDefer);
    }
    releaseStep(step);
    steps.releaseLists();
  }
}
