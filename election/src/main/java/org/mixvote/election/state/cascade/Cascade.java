package org.mixvote.election.state.cascade;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The schedule of shuffles from close to seal. Immutable: each transition modifies a private copy.
 *
 * <p>At most one step is in progress, as a live lease or as a shuffle under review. So the accepted
 * shuffles form one chain from the input to the sealed list.
 */
public final class Cascade {
  /** The attempts that a trustee gets even when its committee has reached its shuffle floor. */
  private static final int GUARANTEED_ATTEMPT_COUNT = 2;

  private static final int MAXIMUM_ATTEMPT_COUNT = 100;

  private final Manifest manifest;
  private final CascadeInput input;
  private LeaseQueue queue;
  private List<Review<ShuffleMessage>> shuffles = List.of();
  private SortedMap<TrusteeId, Review<CommitmentMessage>> commitments;
  private long remainingGraceMs;
  private long stepStartTimeMs;
  private boolean isSealed;

  public Cascade(
      Manifest manifest,
      CascadeInput input,
      SortedMap<TrusteeId, Review<CommitmentMessage>> commitments,
      long closedTimeMs) {
    this.manifest = manifest;
    this.input = input;
    this.commitments = commitments;
    queue = LeaseQueue.createInitial(manifest);
    remainingGraceMs = manifest.getTimeouts().graceMs();
    stepStartTimeMs = closedTimeMs;
  }

  private Cascade(Cascade source) {
    manifest = source.manifest;
    input = source.input;
    queue = source.queue;
    shuffles = source.shuffles;
    commitments = source.commitments;
    remainingGraceMs = source.remainingGraceMs;
    stepStartTimeMs = source.stepStartTimeMs;
    isSealed = source.isSealed;
  }

  public CascadeInput getInput() {
    return input;
  }

  /** Returns the hash of the last accepted output, or of the input if there is none. */
  public Hash getCurrentListHash() {
    List<Review<ShuffleMessage>> accepted = getAcceptedShuffles();
    return accepted.isEmpty() ? input.getHash() : accepted.getLast().getMessage().getOutputHash();
  }

  /** Returns the only list that may be decrypted. Once present, it never changes. */
  public Optional<Hash> getSealedListHash() {
    return isSealed ? Optional.of(getCurrentListHash()) : Optional.empty();
  }

  /** Returns the live lease: it has not expired, and its shuffle is not logged. */
  public Optional<Lease> getLease() {
    return queue.getLiveLease();
  }

  public List<LeaseRecord> getLeaseHistory() {
    return queue.history();
  }

  /** Returns every logged shuffle, in log order. */
  public List<Review<ShuffleMessage>> getShuffles() {
    return shuffles;
  }

  public List<Review<ShuffleMessage>> getAcceptedShuffles() {
    return shuffles.stream().filter(Review::isAccepted).toList();
  }

  public Optional<Review<ShuffleMessage>> findShuffle(TrusteeId trustee) {
    return shuffles.stream().filter(shuffle -> shuffle.getAuthor().equals(trustee)).findFirst();
  }

  public Optional<Review<ShuffleMessage>> getPendingShuffle() {
    return shuffles.stream()
        .filter(shuffle -> shuffle.status() == ReviewStatus.PENDING)
        .findFirst();
  }

  public Optional<StoredBlob> findKeepList(TrusteeId trustee) {
    return queue.findRequest(trustee).map(ReadyMessage::keepList);
  }

  /**
   * Returns the generation that a lease of {@code inputHash} to {@code trustee} has or would have
   * next. All inputs not leased yet share one value, so nothing computed from it may be published
   * before the lease is certified.
   */
  public int getGeneration(TrusteeId trustee, Hash inputHash) {
    return queue.getGeneration(trustee, inputHash);
  }

  public long getRemainingGraceMs() {
    return remainingGraceMs;
  }

  public CascadeStatus getStatus(TrusteeId trustee) {
    Optional<Review<ShuffleMessage>> shuffle = findShuffle(trustee);
    if (shuffle.isPresent()) {
      return switch (shuffle.get().status()) {
        case PENDING -> CascadeStatus.UNDER_REVIEW;
        case ACCEPTED -> CascadeStatus.ACCEPTED;
        case REJECTED -> CascadeStatus.EXCLUDED;
      };
    }
    if (getCommitmentStatus(trustee) == ReviewStatus.REJECTED) {
      return CascadeStatus.EXCLUDED;
    }
    if (getLease().filter(lease -> lease.holder().equals(trustee)).isPresent()) {
      return CascadeStatus.LEASED;
    }
    int attemptLimit = hasFloor(trustee.role()) ? GUARANTEED_ATTEMPT_COUNT : MAXIMUM_ATTEMPT_COUNT;
    if (queue.getAttempt(trustee) > attemptLimit) {
      return CascadeStatus.OUT_OF_ATTEMPTS;
    }
    return queue.isReady(trustee) ? CascadeStatus.READY : CascadeStatus.ABSENT;
  }

  /**
   * Returns the trustee that would get a lease if no step were in progress. During a step this is
   * only a hint: the step's verdict, or another trustee's {@code Ready}, can change it.
   */
  public Optional<TrusteeId> predictNextHolder() {
    if (isSealed) {
      return Optional.empty();
    }
    return findFirstReady(Role.MIXER)
        .or(() -> needsReplicaShuffle() ? findFirstReady(Role.REPLICA) : Optional.empty());
  }

  /** Returns when the current lease, review or idle period began, or the time of the seal. */
  public long getStepStartTimeMs() {
    return stepStartTimeMs;
  }

  public OptionalInt findReadyAttempt(TrusteeId trustee) {
    boolean isAdmissible =
        !isSealed
            && getStatus(trustee) == CascadeStatus.ABSENT
            && getCommitmentStatus(trustee) == ReviewStatus.ACCEPTED;
    return isAdmissible ? OptionalInt.of(queue.getAttempt(trustee)) : OptionalInt.empty();
  }

  /** Tells whether replicas are below their floor and the cascade has given up on some mixer. */
  public boolean needsReplicaShuffle() {
    return !hasFloor(Role.REPLICA) && streamMixerStatuses().anyMatch(this::isDispensable);
  }

  public void requireUnsealed() {
    rejectIf(isSealed, OBSOLETE, () -> "the cascade is sealed with list " + getCurrentListHash());
  }

  public Cascade withTick(BoardClock clock, long elapsedUptimeMs) {
    if (isSealed || getPendingShuffle().isPresent()) {
      return this;
    }
    Cascade next = new Cascade(this);
    Optional<Lease> lease = getLease();
    if (lease.isEmpty()) {
      next.remainingGraceMs = Math.max(0, remainingGraceMs - elapsedUptimeMs);
    } else if (clock.uptimeMs() >= lease.get().expiryUptimeMs()) {
      next.queue = queue.withExpiry(clock.timeMs());
      next.stepStartTimeMs = clock.timeMs();
    }
    return next.sealOrGrant(clock);
  }

  public Cascade withCommitments(
      SortedMap<TrusteeId, Review<CommitmentMessage>> nextCommitments, BoardClock clock) {
    Cascade next = new Cascade(this);
    next.commitments = nextCommitments;
    return next.sealOrGrant(clock);
  }

  public Cascade withReady(TrusteeId trustee, ReadyMessage ready, BoardClock clock) {
    requireOpenAttempt(trustee, ready.attempt());
    rejectIf(
        queue.isReady(trustee),
        DUPLICATE,
        () -> trustee + " is already ready for attempt " + ready.attempt());
    rejectIf(
        findKeepList(trustee)
            .filter(first -> !first.reference().equals(ready.keepList().reference()))
            .isPresent(),
        INVALID_CONTENT,
        () -> "the keep list of " + trustee + " differs from that of its first attempt");
    rejectIf(
        getCommitmentStatus(trustee) != ReviewStatus.ACCEPTED,
        PREMATURE,
        () -> trustee + " has no accepted commitment");
    Cascade next = new Cascade(this);
    next.queue = queue.withRequest(trustee, ready);
    return next.sealOrGrant(clock);
  }

  public Cascade withShuffle(Logged<ShuffleMessage> shuffle) {
    TrusteeId author = shuffle.author();
    requireOpenAttempt(author, shuffle.message().attempt());
    rejectIf(
        getStatus(author) != CascadeStatus.LEASED, PREMATURE, () -> author + " holds no lease");
    Hash inputHash = shuffle.message().inputHash();
    rejectIf(
        !inputHash.equals(getCurrentListHash()),
        INVALID_CONTENT,
        () -> "inputHash is %s, but the lease names %s".formatted(inputHash, getCurrentListHash()));
    Cascade next = new Cascade(this);
    next.queue = queue.withCompletion(shuffle.timeMs());
    next.shuffles =
        ImmutableCollections.appendElement(
            shuffles, Review.createPending(VerdictSubject.SHUFFLE, shuffle));
    next.stepStartTimeMs = shuffle.timeMs();
    return next;
  }

  public Cascade withVerdict(Logged<VerdictMessage> verdict, BoardClock clock) {
    Review<ShuffleMessage> review =
        Review.addVerdict(findShuffle(verdict.message().trustee()), verdict, manifest);
    Cascade next = new Cascade(this);
    // Only a pending review takes a verdict, and only the last shuffle can be pending.
    next.shuffles = ImmutableCollections.replaceLast(shuffles, review);
    if (review.status() != ReviewStatus.PENDING) {
      next.stepStartTimeMs = clock.timeMs();
    }
    return next.sealOrGrant(clock);
  }

  private void requireOpenAttempt(TrusteeId trustee, int attempt) {
    requireUnsealed();
    CascadeStatus status = getStatus(trustee);
    rejectIf(findShuffle(trustee).isPresent(), DUPLICATE, () -> trustee + " has already shuffled");
    rejectIf(status == CascadeStatus.EXCLUDED, UNAUTHORIZED, () -> trustee + " is excluded");
    RejectedEntryException.requireSequenceNumber("attempt", attempt, queue.getAttempt(trustee));
    rejectIf(
        status == CascadeStatus.OUT_OF_ATTEMPTS,
        LIMIT_REACHED,
        () -> trustee + " gets no attempt " + attempt);
  }

  private Cascade sealOrGrant(BoardClock clock) {
    if (isSealed || getLease().isPresent() || getPendingShuffle().isPresent()) {
      return this;
    }
    isSealed = meetsSealCondition();
    Optional<TrusteeId> holder = predictNextHolder();
    if (holder.isPresent()) {
      long durationMs = manifest.computeLeaseDurationMs(input.getBallotCount());
      queue = queue.withGrant(holder.get(), getCurrentListHash(), durationMs, clock);
    }
    if (isSealed || holder.isPresent()) {
      stepStartTimeMs = clock.timeMs();
    }
    return this;
  }

  private boolean meetsSealCondition() {
    List<CascadeStatus> missing =
        streamMixerStatuses().filter(status -> status != CascadeStatus.ACCEPTED).toList();
    return missing.isEmpty()
        || (hasFloor(Role.MIXER)
            && hasFloor(Role.REPLICA)
            && missing.stream().allMatch(this::isDispensable));
  }

  /** Tells whether the cascade no longer waits for the shuffle of a mixer with {@code status}. */
  private boolean isDispensable(CascadeStatus status) {
    return status == CascadeStatus.EXCLUDED
        || status == CascadeStatus.OUT_OF_ATTEMPTS
        || (status == CascadeStatus.ABSENT && remainingGraceMs == 0);
  }

  private boolean hasFloor(Role role) {
    return shuffles.stream()
            .filter(shuffle -> shuffle.isAccepted() && shuffle.getAuthor().role() == role)
            .count()
        >= manifest.getCommittee(role).shuffleFloor();
  }

  private Stream<CascadeStatus> streamMixerStatuses() {
    return manifest.getCommittee(Role.MIXER).getMembers().stream().map(this::getStatus);
  }

  private Optional<TrusteeId> findFirstReady(Role role) {
    return queue.order().stream()
        .filter(trustee -> trustee.role() == role && getStatus(trustee) == CascadeStatus.READY)
        .findFirst();
  }

  /** Returns the status of the trustee's commitment; one that is not logged counts as pending. */
  private ReviewStatus getCommitmentStatus(TrusteeId trustee) {
    Review<CommitmentMessage> commitment = commitments.get(trustee);
    return commitment == null ? ReviewStatus.PENDING : commitment.status();
  }
}
