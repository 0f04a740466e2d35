package org.mixvote.trustee.pipeline;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.SegmentedList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Mirrors the cascade's schedule as one step for each lease. It alone interprets the schedule: it
 * decides which steps are cancelled, which may be deferred, and which lists stay in memory.
 * Thread-safe; the monitor is never held during a read or a computation.
 */
final class StepTable {
  /** The step being verified and the one being received; each list takes 128 bytes a ballot. */
  static final int MAXIMUM_DECODED_STEP_COUNT = 2;

  private final BlobReader blobs;
  private final Function<RecordSource, ListHandle> decoder;

  private final int maximumDecodedStepCount;

  private final SequencedMap<Lease, CascadeStep> steps = new LinkedHashMap<>();
  private final Memo<Hash, ListHandle> cascadeInput = new Memo<>(1);
  private volatile @Nullable ElectionSnapshot newestSnapshot;

  StepTable(ShuffleScheme scheme, TrusteeId self, BlobReader blobs) {
    this.blobs = blobs;
    // The Terelius-Wikström proof works on whole arrays.
    decoder = scheme.hasCommitments() ? CiphertextList::decode : SegmentedList::decode;
    // Nothing waits for the sums of a mixer, so it saves a list by decoding the next one later.
    maximumDecodedStepCount =
        scheme.hasCommitments() || !self.isMixer() ? MAXIMUM_DECODED_STEP_COUNT : 1;
  }

  ElectionSnapshot getSnapshot() {
    return Objects.requireNonNull(newestSnapshot);
  }

  /** Opens and cancels steps, unless {@code snapshot} is older than an earlier one. */
  synchronized void recordSnapshot(ElectionSnapshot snapshot) {
    if (newestSnapshot != null && snapshot.logSize() <= getSnapshot().logSize()) {
      return;
    }
    newestSnapshot = snapshot;
    snapshot.cascade().ifPresent(this::updateSteps);
  }

  synchronized CascadeStep getStep(Lease lease) {
    return Objects.requireNonNull(steps.get(lease));
  }

  synchronized CascadeStep getStep(Review<ShuffleMessage> shuffle) {
    return steps.values().stream()
        .filter(step -> step.getLease().isCompletedBy(shuffle.entry()))
        .findFirst()
        .orElseThrow();
  }

  synchronized Optional<CascadeStep> findNewestStep() {
    return Optional.ofNullable(steps.lastEntry()).map(Map.Entry::getValue);
  }

  synchronized boolean hasLaterLease(CascadeStep step) {
    return !steps.sequencedValues().getLast().equals(step);
  }

  boolean isAccepted(CascadeStep step) {
    return findReview(step).filter(Review::isAccepted).isPresent();
  }

  boolean isRejected(CascadeStep step) {
    return findReview(step).filter(review -> review.status() == ReviewStatus.REJECTED).isPresent();
  }

  /** Returns the step whose output {@code step} shuffles, unless that is the cascade's input. */
  synchronized Optional<CascadeStep> findPredecessor(CascadeStep step) {
    return streamLoggedSteps()
        .filter(earlier -> earlier.getLease().number() < step.getLease().number())
        .filter(earlier -> !isVoided(earlier) && !isRejected(earlier))
        .reduce((_, later) -> later)
        .filter(
            earlier -> earlier.getMessage().getOutputHash().equals(step.getLease().inputHash()));
  }

  synchronized List<CascadeStep> listDeferredSteps() {
    return streamLoggedSteps().filter(step -> step.getStatus() == StepStatus.DEFERRED).toList();
  }

  /** Tells whether {@code blob} is of a step that this trustee will not read again. */
  synchronized boolean isDispensable(BlobReference blob) {
    List<CascadeStep> logged = streamLoggedSteps().toList();
    return logged.stream().anyMatch(step -> step.namesBlob(blob))
        && !getCascade().getCurrentListHash().equals(blob.id())
        && logged.stream()
            .filter(step -> step.namesBlob(blob) || step.getLease().inputHash().equals(blob.id()))
            .allMatch(
                step ->
                    isVoided(step)
                        || (step.getStatus() == StepStatus.CHECKED
                            && findReview(step).filter(Review::isPending).isEmpty()));
  }

  /** Tells whether {@code step} is undecided, and a shuffle of its output is logged. */
  boolean hasUndecidedSuccessor(CascadeStep step) {
    return findReview(step).filter(Review::isPending).isPresent()
        && !step.getLease().isCompletedBy(getCascade().getShuffles().getLast().entry());
  }

  /** Tells whether {@code step} is voided, or follows an undecided step that has a defect. */
  synchronized boolean isObsolete(CascadeStep step) {
    return isVoided(step)
        || getCascade().getShuffles().stream()
            .filter(Review::isPending)
            .map(this::getStep)
            .anyMatch(
                earlier ->
                    earlier.getLease().number() < step.getLease().number() && earlier.hasDefect());
  }

  /** Tells whether the live lease's output can be decoded within the limit on decoded steps. */
  synchronized boolean hasDecodingCapacity() {
    return streamOutstandingSteps().count() < maximumDecodedStepCount;
  }

  /** Returns the cascade's input or a logged output. */
  ListHandle getList(Hash listHash) {
    CascadeInput input = getCascade().getInput();
    return listHash.equals(input.getHash())
        ? cascadeInput.getOrCompute(listHash, () -> decoder.apply(input))
        : getProducer(listHash).getOutputList();
  }

  /** Frees each list that neither the next shuffle nor the next verifications need. */
  synchronized void releaseLists() {
    // Before the first lease, asking for the current list's hash would hash the whole input here.
    if (steps.isEmpty()) {
      return;
    }
    streamLoggedSteps().filter(this::isVoided).forEach(step -> step.getSums().releaseAll());
    Cascade cascade = getCascade();
    Set<Hash> neededHashes = new HashSet<>(Set.of(cascade.getNewestListHash()));
    // A run is closed or extended with the output of its last step.
    listDeferredSteps().stream()
        .filter(step -> !isVoided(step))
        .reduce((_, later) -> later)
        .ifPresent(step -> neededHashes.add(step.getMessage().getOutputHash()));
    streamOutstandingSteps()
        .limit(maximumDecodedStepCount)
        .map(CascadeStep::getMessage)
        .forEach(
            message -> neededHashes.addAll(List.of(message.inputHash(), message.getOutputHash())));
    streamLoggedSteps()
        .filter(step -> !neededHashes.contains(step.getMessage().getOutputHash()))
        .forEach(CascadeStep::releaseOutput);
    if (!neededHashes.contains(cascade.getInput().getHash())) {
      cascadeInput.removeValue(cascade.getInput().getHash());
    }
  }

  private void updateSteps(Cascade cascade) {
    for (LeaseRecord granted : cascade.getLeaseHistory()) {
      CascadeStep step =
          steps.computeIfAbsent(granted.lease(), lease -> new CascadeStep(lease, blobs, decoder));
      cascade.getVoidedShuffles().stream()
          .filter(granted.lease()::isCompletedBy)
          .forEach(step::recordEntry);
      // A logged step is never cancelled, because the deferred sums may include it.
      if (granted.hasExpired() || (granted.isVoided() && step.findEntry().isEmpty())) {
        step.cancelWork();
      }
    }
    cascade.getShuffles().forEach(shuffle -> getStep(shuffle).recordEntry(shuffle.entry()));
    releaseLists();
  }

  private synchronized CascadeStep getProducer(Hash listHash) {
    return streamLoggedSteps()
        .filter(step -> step.getMessage().getOutputHash().equals(listHash))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the log names no list " + listHash));
  }

  private Optional<Review<ShuffleMessage>> findReview(CascadeStep step) {
    return step.findReview(getSnapshot());
  }

  boolean isVoided(CascadeStep step) {
    return getCascade().getLeaseHistory().get(step.getLease().number()).isVoided();
  }

  private Stream<CascadeStep> streamOutstandingSteps() {
    return streamLoggedSteps().filter(step -> step.isOpen() && !isVoided(step));
  }

  private Stream<CascadeStep> streamLoggedSteps() {
    return steps.values().stream().filter(step -> step.findEntry().isPresent());
  }

  private Cascade getCascade() {
    return getSnapshot().cascade().orElseThrow();
  }
}
