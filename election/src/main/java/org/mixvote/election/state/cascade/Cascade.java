package org.mixvote.election.state.cascade;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The schedule of shuffles from close to seal. Immutable: each transition modifies a private copy.
 *
 * <p>At most one lease is live, on the last output that is neither rejected nor voided. Verdicts
 * decide in log order, so the accepted shuffles form one chain from the input to the sealed list.
 */
public final class Cascade {
  private final Manifest manifest;
  private final CascadeInput input;
  private LeaseQueue queue;
  private ShuffleChain chain = ShuffleChain.EMPTY;
  private SortedMap<TrusteeId, Review<CommitmentMessage>> commitments;
  private CascadeClock cascadeClock;
  private List<TrusteeId> overdueAuthors = List.of();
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
    cascadeClock = CascadeClock.createInitial(manifest.getRules().cascade());
    stepStartTimeMs = closedTimeMs;
  }

  private Cascade(Cascade source) {
    manifest = source.manifest;
    input = source.input;
    queue = source.queue;
    chain = source.chain;
    commitments = source.commitments;
    cascadeClock = source.cascadeClock;
    overdueAuthors = source.overdueAuthors;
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

  /** Returns the hash of the last output that is neither rejected nor voided, or of the input. */
  public Hash getNewestListHash() {
    return chain.findLastOutputHash().orElseGet(input::getHash);
  }

  /** Returns the only list that may be decrypted. Once present, it never changes. */
  public Optional<Hash> getSealedListHash() {
    return isSealed ? Optional.of(getCurrentListHash()) : Optional.empty();
  }

  /** Returns the live lease: it is neither expired nor voided, and its shuffle is not logged. */
  public Optional<Lease> getLease() {
    return queue.getLiveLease();
  }

  public List<LeaseRecord> getLeaseHistory() {
    return queue.history();
  }

  /** Returns the shuffles that are not voided, in log order: at most one of each trustee. */
  public List<Review<ShuffleMessage>> getShuffles() {
    return chain.reviews();
  }

  public List<Logged<ShuffleMessage>> getVoidedShuffles() {
    return chain.voidedShuffles();
  }

  /** Returns the voided shuffles with the verdicts that were logged before they were voided. */
  public List<Review<ShuffleMessage>> getVoidedReviews() {
    return chain.voidedReviews();
  }

  public List<Review<ShuffleMessage>> getAcceptedShuffles() {
    return getShuffles().stream().filter(Review::isAccepted).toList();
  }

  public Optional<Review<ShuffleMessage>> findShuffle(TrusteeId trustee) {
    return chain.findShuffle(trustee);
  }

  /** Returns the oldest undecided shuffle. */
  public Optional<Review<ShuffleMessage>> getPendingShuffle() {
    return chain.streamPendingShuffles().findFirst();
  }

  public Optional<StoredBlob> findKeepList(TrusteeId trustee) {
    return queue.findRequest(trustee).flatMap(ReadyMessage::keepList);
  }

  /**
   * Returns the generation that a lease of {@code inputHash} to {@code trustee} has or would have
   * next. All inputs not leased yet share one value, so nothing computed from it may be published
   * before the lease is certified.
   */
  public int getGeneration(TrusteeId trustee, Hash inputHash) {
    return queue.getGeneration(trustee, inputHash);
  }

  /** Returns how much longer {@code trustee} is awaited while it is absent. */
  public long getRemainingGraceMs(TrusteeId trustee) {
    return cascadeClock.getRemainingGraceMs(trustee);
  }

  /** Tells whether half of the deadline has elapsed while a mixer waits for its second turn. */
  public boolean isSecondTurnAtRisk() {
    Eligibility eligibility = getEligibility();
    return cascadeClock.elapsedMs() > getRules().deadlineMs() / 2
        && manifest.getCommittee(Role.MIXER).getMembers().stream()
            .anyMatch(
                mixer -> getStatus(mixer) == CascadeStatus.READY && eligibility.getTurn(mixer) > 1);
  }

  /** Returns the turn, from 1, that {@code trustee} holds or would get next. */
  public int getTurn(TrusteeId trustee) {
    return getEligibility().getTurn(trustee);
  }

  /** Tells whether the first {@code Ready} of {@code trustee} had a waiver or was late. */
  public boolean hasWaiver(TrusteeId trustee) {
    return queue.hasWaiver(trustee);
  }

  /** Returns the mixers with a waiver, or none if most have one. No state rule depends on it. */
  public List<TrusteeId> listSlowMixers() {
    return queue.listSlowMixers();
  }

  /** Tells whether no lease has been granted, and the queue still has the manifest's order. */
  public boolean isFirstLeaseAwaited() {
    return queue.history().isEmpty() && cascadeClock.elapsedMs() <= getRules().queueWindowMs();
  }

  public CascadeStatus getStatus(TrusteeId trustee) {
    return getEligibility().getStatus(trustee);
  }

  /** Tells whether {@code trustee} is excluded, has missed its turns or is no longer awaited. */
  public boolean hasFailed(TrusteeId trustee) {
    return getEligibility().hasFailed(trustee);
  }

  /**
   * Returns the trustee that would get a lease if no step were in progress. During a step this is
   * only a hint: the step's verdict, or another trustee's {@code Ready}, can change it.
   */
  public Optional<TrusteeId> predictNextHolder() {
    return isSealed ? Optional.empty() : getEligibility().findNextHolder();
  }

  /** Returns the mixer that would follow {@link #predictNextHolder}, with the same uncertainty. */
  public Optional<TrusteeId> predictSecondHolder() {
    return isSealed
        ? Optional.empty()
        : getEligibility().listReadyMembers(Role.MIXER).stream().skip(1).findFirst();
  }

  /** Returns when the current lease, review or idle period began, or the time of the seal. */
  public long getStepStartTimeMs() {
    return stepStartTimeMs;
  }

  public OptionalInt findReadyAttempt(TrusteeId trustee) {
    boolean isAdmissible =
        !isSealed
            && getStatus(trustee) == CascadeStatus.ABSENT
            && getEligibility().getCommitmentStatus(trustee) == ReviewStatus.ACCEPTED;
    return isAdmissible ? OptionalInt.of(queue.getAttempt(trustee)) : OptionalInt.empty();
  }

  /** Tells whether the mixers have their floor, and each one is accepted or dispensable. */
  public boolean awaitsOnlyReplicas() {
    return !isSealed && getEligibility().areMixersFinished();
  }

  public void requireUnsealed() {
    rejectIf(isSealed, OBSOLETE, () -> "the cascade is sealed with list " + getCurrentListHash());
  }

  public Cascade withTick(BoardClock clock, long elapsedUptimeMs) {
    if (isSealed) {
      return this;
    }
    Cascade next = new Cascade(this);
    next.cascadeClock = cascadeClock.withUptime(elapsedUptimeMs, isIdle());
    if (getRules().expiresByTick()
        && getLease().filter(lease -> clock.uptimeMs() >= lease.expiryUptimeMs()).isPresent()) {
      next.expireLease(clock);
    }
    return next.sealOrGrant(clock);
  }

  public Cascade withOverdue(TrusteeId author, int leaseNumber, BoardClock clock) {
    rejectIf(
        author.isMixer() || getRules().expiresByTick(),
        UNAUTHORIZED,
        () -> author + " may not post Overdue in this election");
    rejectIf(
        leaseNumber >= queue.history().size(),
        PREMATURE,
        () -> "lease " + leaseNumber + " is not granted");
    rejectIf(
        getLease().filter(lease -> lease.number() == leaseNumber).isEmpty(),
        OBSOLETE,
        () -> "lease " + leaseNumber + " has ended");
    rejectIf(
        overdueAuthors.contains(author),
        DUPLICATE,
        () -> author + " has already posted Overdue for lease " + leaseNumber);
    Cascade next = new Cascade(this);
    next.overdueAuthors = ImmutableCollections.appendElement(overdueAuthors, author);
    if (next.overdueAuthors.size() >= manifest.getLogIdentity().getQuorumSize()) {
      next.expireLease(clock);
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
    rejectIf(
        ready.hasWaiver()
            && !(getRules().allowsWaivers() && trustee.isMixer() && ready.attempt() == 1),
        INVALID_CONTENT,
        () -> trustee + " may not post a waiver for attempt " + ready.attempt());
    requireUnsealed();
    getEligibility().requireOpenAttempt(trustee, ready.attempt(), queue.getAttempt(trustee));
    rejectIf(
        queue.isReady(trustee),
        DUPLICATE,
        () -> trustee + " is already ready for attempt " + ready.attempt());
    rejectIf(
        findKeepList(trustee)
            .filter(first -> !first.reference().equals(ready.keepList().orElseThrow().reference()))
            .isPresent(),
        INVALID_CONTENT,
        () -> "the keep list of " + trustee + " differs from that of its first attempt");
    rejectIf(
        getEligibility().getCommitmentStatus(trustee) != ReviewStatus.ACCEPTED,
        PREMATURE,
        () -> trustee + " has no accepted commitment");
    Cascade next = new Cascade(this);
    next.queue = queue.withRequest(trustee, ready, cascadeClock);
    return next.sealOrGrant(clock);
  }

  public Cascade withShuffle(Logged<ShuffleMessage> shuffle, BoardClock clock) {
    TrusteeId author = shuffle.author();
    ShuffleScheme scheme = manifest.getShuffleScheme();
    rejectIf(
        shuffle.message().proof() instanceof InlineProof.TereliusWikstrom
            != scheme.hasCommitments(),
        INVALID_CONTENT,
        () -> "the entry's format version is not that of the shuffle proof " + scheme.getName());
    requireUnsealed();
    getEligibility()
        .requireOpenAttempt(author, shuffle.message().attempt(), queue.getLeaseAttempt(author));
    rejectIf(
        getStatus(author) != CascadeStatus.LEASED, PREMATURE, () -> author + " holds no lease");
    Hash inputHash = shuffle.message().inputHash();
    Hash leasedHash = getLease().orElseThrow().inputHash();
    rejectIf(
        !inputHash.equals(leasedHash),
        INVALID_CONTENT,
        () -> "inputHash is %s, but the lease names %s".formatted(inputHash, leasedHash));
    Cascade next = new Cascade(this);
    next.chain = chain.withShuffle(shuffle);
    next.queue = queue.withCompletion(clock.timeMs());
    next.stepStartTimeMs = clock.timeMs();
    return next.sealOrGrant(clock);
  }

  public Cascade withVerdict(Logged<VerdictMessage> verdict, BoardClock clock) {
    Cascade next = new Cascade(this);
    next.chain = chain.withVerdict(verdict, manifest);
    chain
        .streamPendingShuffles()
        .flatMap(pending -> next.findShuffle(pending.getAuthor()).stream())
        .filter(review -> !review.isPending())
        .forEach(review -> next.applyDecision(review, clock));
    return next.sealOrGrant(clock);
  }

  private void applyDecision(Review<ShuffleMessage> review, BoardClock clock) {
    if (!review.isAccepted()) {
      queue = queue.withRejection(review.entry(), clock.timeMs());
    }
    if (getLease().isEmpty()) {
      stepStartTimeMs = clock.timeMs();
    }
  }

  private void expireLease(BoardClock clock) {
    cascadeClock = cascadeClock.withExpiry(getLease().orElseThrow().holder());
    queue = queue.withExpiry(clock.timeMs());
    stepStartTimeMs = clock.timeMs();
  }

  private Cascade sealOrGrant(BoardClock clock) {
    if (isSealed
        || getLease().isPresent()
        || chain.streamPendingShuffles().count() >= getRules().maximumUndecidedCount()) {
      return this;
    }
    isSealed = getEligibility().meetsSealCondition();
    Optional<TrusteeId> holder = predictNextHolder();
    holder.ifPresent(trustee -> grantLease(trustee, clock));
    if (isSealed || holder.isPresent()) {
      stepStartTimeMs = clock.timeMs();
    }
    return this;
  }

  private void grantLease(TrusteeId holder, BoardClock clock) {
    int turn = getEligibility().getTurn(holder);
    long durationMs = getRules().computeTurnMs(turn, hasWaiver(holder), input.getBallotCount());
    queue = queue.withGrant(holder, getNewestListHash(), durationMs, clock);
    overdueAuthors = List.of();
  }

  private boolean isIdle() {
    return getLease().isEmpty() && getPendingShuffle().isEmpty();
  }

  private CascadeRules getRules() {
    return cascadeClock.rules();
  }

  private Eligibility getEligibility() {
    return new Eligibility(manifest, queue, cascadeClock, chain, commitments);
  }
}
