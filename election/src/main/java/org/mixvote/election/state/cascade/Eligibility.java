package org.mixvote.election.state.cascade;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectedEntryException.requireSequenceNumber;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;

/** Derives from a cascade's state who may still shuffle, and whether the list can be sealed. */
record Eligibility(
    Manifest manifest,
    LeaseQueue queue,
    CascadeClock clock,
    ShuffleChain chain,
    SortedMap<TrusteeId, Review<CommitmentMessage>> commitments) {

  private static final int MAXIMUM_ATTEMPT_COUNT = 100;

  CascadeStatus getStatus(TrusteeId trustee) {
    Optional<Review<ShuffleMessage>> shuffle = chain.findShuffle(trustee);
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
    if (queue.getLiveLease().filter(lease -> lease.holder().equals(trustee)).isPresent()) {
      return CascadeStatus.LEASED;
    }
    if (isOutOfAttempts(trustee, chain.streamUnrejectedShuffles())) {
      return CascadeStatus.OUT_OF_ATTEMPTS;
    }
    return queue.isReady(trustee) ? CascadeStatus.READY : CascadeStatus.ABSENT;
  }

  /** Rejects a {@code Ready} or {@code Shuffle} unless its author may still use {@code attempt}. */
  void requireOpenAttempt(TrusteeId trustee, int attempt, int expectedAttempt) {
    CascadeStatus status = getStatus(trustee);
    rejectIf(
        chain.findShuffle(trustee).isPresent(),
        attempt > expectedAttempt && chain.isVoidable(trustee) ? PREMATURE : DUPLICATE,
        () -> trustee + " has already shuffled");
    rejectIf(status == CascadeStatus.EXCLUDED, UNAUTHORIZED, () -> trustee + " is excluded");
    requireSequenceNumber("attempt", attempt, expectedAttempt);
    // A floor that includes undecided shuffles can be lost again.
    rejectIf(
        status == CascadeStatus.OUT_OF_ATTEMPTS,
        isOutOfAttempts(trustee, chain.reviews().stream().filter(Review::isAccepted))
            ? LIMIT_REACHED
            : PREMATURE,
        () -> trustee + " gets no attempt " + attempt);
  }

  /**
   * Returns the status of the trustee's commitment. One that is not logged counts as pending, or as
   * accepted if the shuffle proof needs none.
   */
  ReviewStatus getCommitmentStatus(TrusteeId trustee) {
    if (!manifest.getShuffleScheme().hasCommitments()) {
      return ReviewStatus.ACCEPTED;
    }
    Review<CommitmentMessage> commitment = commitments.get(trustee);
    return commitment == null ? ReviewStatus.PENDING : commitment.status();
  }

  /** Returns the turn that the trustee holds, has completed or would get next. */
  int getTurn(TrusteeId trustee) {
    boolean hasWaiver =
        queue.findRequest(trustee).isEmpty()
            ? clock.impliesWaiver(trustee)
            : queue.hasWaiver(trustee);
    return queue.getAttempt(trustee) + (hasWaiver ? 1 : 0);
  }

  Optional<TrusteeId> findNextHolder() {
    return findFirstReady(Role.MIXER)
        .or(() -> needsReplicaShuffle() ? findFirstReady(Role.REPLICA) : Optional.empty());
  }

  private boolean needsReplicaShuffle() {
    return !hasFloor(Role.REPLICA)
        && streamMembers(Role.MIXER).anyMatch(this::isDispensable)
        && (clock.rules().isGraceShared() || streamMembers(Role.MIXER).noneMatch(this::isAwaited));
  }

  boolean meetsSealCondition() {
    if (chain.streamPendingShuffles().findAny().isPresent()) {
      return false;
    }
    return streamMissingMixers().findAny().isEmpty()
        || (hasFloor(Role.REPLICA) && areMixersFinished());
  }

  boolean areMixersFinished() {
    return hasFloor(Role.MIXER) && streamMissingMixers().allMatch(this::isDispensable);
  }

  /** Below a floor turns continue, so a trustee that stalls them never becomes dispensable. */
  boolean hasFailed(TrusteeId trustee) {
    return isDispensable(trustee)
        || (getTurn(trustee) > CascadeRules.LAST_REGULAR_TURN
            && chain.findShuffle(trustee).isEmpty());
  }

  /** Tells whether the cascade no longer waits for the shuffle of {@code trustee}. */
  private boolean isDispensable(TrusteeId trustee) {
    return switch (getStatus(trustee)) {
      case EXCLUDED, OUT_OF_ATTEMPTS -> true;
      case ABSENT -> clock.getRemainingGraceMs(trustee) == 0;
      case READY, LEASED, UNDER_REVIEW, ACCEPTED -> false;
    };
  }

  private boolean isAwaited(TrusteeId trustee) {
    return getStatus(trustee) == CascadeStatus.ABSENT && clock.getRemainingGraceMs(trustee) > 0;
  }

  private boolean isOutOfAttempts(TrusteeId trustee, Stream<Review<ShuffleMessage>> shuffles) {
    int lastTurn = trustee.isMixer() && clock.isPastDeadline() ? 1 : CascadeRules.LAST_REGULAR_TURN;
    return queue.getAttempt(trustee) > MAXIMUM_ATTEMPT_COUNT
        || (getTurn(trustee) > lastTurn && reachesFloor(trustee.role(), shuffles));
  }

  /** Counts accepted and undecided shuffles. */
  private boolean hasFloor(Role role) {
    return reachesFloor(role, chain.streamUnrejectedShuffles());
  }

  private boolean reachesFloor(Role role, Stream<Review<ShuffleMessage>> shuffles) {
    return shuffles.filter(shuffle -> shuffle.getAuthor().role() == role).count()
        >= manifest.getCommittee(role).shuffleFloor();
  }

  private Stream<TrusteeId> streamMembers(Role role) {
    return manifest.getCommittee(role).getMembers().stream();
  }

  private Stream<TrusteeId> streamMissingMixers() {
    return streamMembers(Role.MIXER).filter(mixer -> getStatus(mixer) != CascadeStatus.ACCEPTED);
  }

  /** Returns the ready members in the order of their leases: first turns precede all others. */
  List<TrusteeId> listReadyMembers(Role role) {
    return queue.order().stream()
        .filter(trustee -> trustee.role() == role && getStatus(trustee) == CascadeStatus.READY)
        .sorted(Comparator.comparing(trustee -> getTurn(trustee) > 1))
        .toList();
  }

  private Optional<TrusteeId> findFirstReady(Role role) {
    return listReadyMembers(role).stream().findFirst();
  }
}
