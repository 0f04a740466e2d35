package org.mixvote.trustee.pipeline;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.ShuffleCheck;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Merges consecutive steps into runs under secret weights, so that each list is multiplied once. A
 * run that fails blames nobody: its steps are then checked singly. The monitor guards the runs.
 */
final class BayerGrothStepVerifier extends StepVerifier {
  /** The merged equations of {@code steps}, which are consecutive. */
  private record Run(VerificationRun equations, List<CascadeStep> steps) {
    List<CascadeStep> listDeferredSteps() {
      return steps.stream().filter(step -> step.getStatus() == StepStatus.DEFERRED).toList();
    }
  }

  private final BayerGrothVerifier verifier;
  private final RunPolicy policy;

  /**
   * The run that ends with each deferred step, oldest first, until a later step of it is accepted.
   * So a rejection costs the steps before it nothing.
   */
  private final SequencedMap<CascadeStep, Run> runs = new LinkedHashMap<>();

  BayerGrothStepVerifier(
      BayerGrothVerifier verifier,
      RunPolicy policy,
      StepTable steps,
      ValidShuffleCache validShuffles) {
    super(steps, validShuffles);
    this.verifier = verifier;
    this.policy = policy;
  }

  @Override
  ListHandle decodeOutput(CascadeStep step, BlobReference output) {
    return step.decodeAnnouncedList(output);
  }

  @Override
  void verifyStep(CascadeStep step, boolean mayDefer) {
    if (steps.isRejected(step)) {
      checkSingly(step);
      return;
    }
    Run base =
        steps
            .findPredecessor(step)
            .map(runs::get)
            .orElseGet(BayerGrothStepVerifier::createEmptyRun);
    try {
      runs.put(step, appendStep(base, step));
      step.recordDeferral();
    } catch (VerificationException defect) {
      recordFinding(step, Optional.of(defect));
      // The board cannot reject this step before it has the verdicts on the earlier ones.
      closeUndecidedRun(base);
    } catch (UncheckedIOException failure) {
      // A verdict on an earlier step must not wait for blobs that may be lost.
      closeUndecidedRun(base);
      throw failure;
    } finally {
      releaseRuns();
    }
  }

  @Override
  void checkDeferredStep(CascadeStep step) {
    while (step.getStatus() == StepStatus.DEFERRED) {
      releaseRuns();
      runs.values().stream()
          .filter(run -> run.steps().contains(step))
          .findFirst()
          .ifPresentOrElse(this::closeRun, () -> checkSingly(step));
    }
    releaseRuns();
  }

  @Override
  synchronized void checkDueSteps() {
    for (CascadeStep step : steps.listDeferredSteps()) {
      if (steps.isRejected(step)) {
        checkSingly(step);
      }
    }
    releaseRuns();
    ElectionSnapshot snapshot = steps.getSnapshot();
    for (Run run : List.copyOf(runs.sequencedValues().reversed())) {
      CascadeStep last = run.steps().getLast();
      if (runs.containsKey(last) && !isExtended(last) && isDue(snapshot, run)) {
        closeRun(run);
        releaseRuns();
      }
    }
  }

  private boolean isExtended(CascadeStep step) {
    return runs.values().stream()
        .anyMatch(run -> run.steps().contains(step) && !run.steps().getLast().equals(step));
  }

  private boolean isDue(ElectionSnapshot snapshot, Run run) {
    return run.steps()
        .getLast()
        .findReview(snapshot)
        .filter(review -> policy.isRunDue(snapshot, review, run.listDeferredSteps().size()))
        .isPresent();
  }

  /** Throws the defects that need no run: those of the encodings and the commitment equations. */
  private Run appendStep(Run run, CascadeStep step) {
    // A malformed input is not a defect of this step, and throws MalformedDataException here.
    ListHandle input = steps.getList(step.getLease().inputHash());
    DecodedProof proof = verifier.decodeProof(steps.getSnapshot(), step.getEntry());
    VerificationRun equations = run.equations().append(proof, input);
    try {
      step.getOutputList();
    } catch (MalformedDataException exception) {
      throw new VerificationException(
          ShuffleCheck.OUTPUT_ENCODING.getCheckName(), String.valueOf(exception.getMessage()));
    }
    return new Run(equations, ImmutableCollections.appendElement(run.steps(), step));
  }

  private void closeUndecidedRun(Run run) {
    if (!run.steps().stream().allMatch(steps::isAccepted)) {
      closeRun(run);
    }
  }

  /** Records that all steps of {@code run} are valid, or the defect of one of them. */
  private void closeRun(Run run) {
    List<CascadeStep> deferredSteps = run.listDeferredSteps();
    try {
      run.equations().close(run.steps().getLast().getOutputList());
    } catch (VerificationException failure) {
      if (run.steps().size() == 1) {
        recordFinding(run.steps().getFirst(), Optional.of(failure));
      } else {
        findInvalidStep(deferredSteps);
      }
      return;
    }
    deferredSteps.forEach(step -> recordFinding(step, Optional.empty()));
  }

  /** Starts with the undecided steps, since an accepted one is invalid only on a faulty board. */
  private void findInvalidStep(List<CascadeStep> suspects) {
    for (CascadeStep step :
        suspects.stream().sorted(Comparator.comparing(steps::isAccepted)).toList()) {
      checkSingly(step);
      if (step.getFinding().isPresent()) {
        return;
      }
    }
    throw new VerificationException(
        "batch.disagreement",
        "the merged equations of the shuffles of %s fail, but each shuffle passes by itself; this program or machine is faulty"
            .formatted(suspects.stream().map(step -> step.getLease().holder()).toList()));
  }

  private void checkSingly(CascadeStep step) {
    Optional<VerificationException> defect = Optional.empty();
    try {
      appendStep(createEmptyRun(), step).equations().close(step.getOutputList());
    } catch (VerificationException failure) {
      defect = Optional.of(failure);
    }
    recordFinding(step, defect);
    steps.releaseLists();
  }

  /** Drops the runs that are finished, contain a false step, or are a prefix of an accepted one. */
  private void releaseRuns() {
    runs.entrySet()
        .removeIf(
            entry ->
                entry.getKey().getStatus() != StepStatus.DEFERRED
                    || entry.getValue().steps().stream().anyMatch(this::isDiscarded));
    for (Run run : List.copyOf(runs.values())) {
      if (steps.isAccepted(run.steps().getLast())) {
        run.steps().subList(0, run.steps().size() - 1).forEach(runs::remove);
      }
    }
  }

  private boolean isDiscarded(CascadeStep step) {
    return step.hasDefect() || steps.isVoided(step);
  }

  private static Run createEmptyRun() {
    return new Run(VerificationRun.startWithSecretWeights(), List.of());
  }
}
