package org.mixvote.election.state.ceremony;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.dkg.CommitteeKey;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.ElectionRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.time.BoardClock;

/**
 * One committee's distributed key generation. Immutable: each transition modifies a private copy.
 *
 * <p>A member deals once and is removed at most once, so there are at most twice as many
 * confirmation rounds as members.
 */
public final class Ceremony {
  private final Committee committee;
  private final DkgParameters parameters;
  private final long timeoutMs;
  private final ElectionRules rules;
  private CeremonyPhase phase = CeremonyPhase.DEALING;
  private SortedMap<Integer, Deal> deals = Collections.emptySortedMap();
  private SortedMap<Integer, Long> dealLogIndexes = Collections.emptySortedMap();
  private SortedMap<Integer, InvalidDeal> invalidDeals = Collections.emptySortedMap();
  private SortedSet<Integer> removedDealers = Collections.emptySortedSet();
  private SortedSet<Integer> confirmers = Collections.emptySortedSet();
  private int round;
  private long stepStartTimeMs;
  private OptionalLong deadlineUptimeMs = OptionalLong.empty();
  private Optional<CommitteeKey> key = Optional.empty();

  public Ceremony(Manifest manifest, Role role) {
    committee = manifest.getCommittee(role);
    parameters = manifest.getDkgParameters(role);
    timeoutMs = manifest.getTimeouts().ceremonyTimeoutMs();
    rules = manifest.getRules();
  }

  private Ceremony(Ceremony source) {
    committee = source.committee;
    parameters = source.parameters;
    timeoutMs = source.timeoutMs;
    rules = source.rules;
    phase = source.phase;
    deals = source.deals;
    dealLogIndexes = source.dealLogIndexes;
    invalidDeals = source.invalidDeals;
    removedDealers = source.removedDealers;
    confirmers = source.confirmers;
    round = source.round;
    stepStartTimeMs = source.stepStartTimeMs;
    deadlineUptimeMs = source.deadlineUptimeMs;
    key = source.key;
  }

  public CeremonyPhase getPhase() {
    return phase;
  }

  /** Returns the deals of the current dealer set, by dealer index. */
  public SortedMap<Integer, Deal> getDeals() {
    return deals;
  }

  /** Returns the deals of the removed dealers, and of those accused after the key was final. */
  public SortedMap<Integer, InvalidDeal> getInvalidDeals() {
    return invalidDeals;
  }

  /** Tells whether the member has proved that a deal of the final key gave it an invalid share. */
  public boolean hasLostShare(int memberIndex) {
    return invalidDeals.keySet().stream()
        .anyMatch(
            dealerIndex ->
                deals.containsKey(dealerIndex) && hasComplained(memberIndex, dealerIndex));
  }

  /** Returns the dealers that a complaint has removed from the dealer set. */
  public SortedSet<Integer> getRemovedDealers() {
    return removedDealers;
  }

  /** Returns the members that have confirmed in the current round. */
  public SortedSet<Integer> getConfirmers() {
    return confirmers;
  }

  /** Returns the committee's key while the phase is {@code CONFIRMED}. */
  public Optional<CommitteeKey> getKey() {
    return key;
  }

  /** Tells whether the member's deal is admissible, provided that polls have not closed. */
  public boolean canDeal(int memberIndex) {
    return phase != CeremonyPhase.CONFIRMED && !hasDealt(memberIndex);
  }

  /** Tells whether the member's confirmation is admissible, provided that polls have not closed. */
  public boolean canConfirm(int memberIndex) {
    return phase == CeremonyPhase.CONFIRMING
        && deals.containsKey(memberIndex)
        && !confirmers.contains(memberIndex);
  }

  /** Tells whether the member's complaint against the dealer is admissible, if it is proven. */
  public boolean canComplain(int memberIndex, int dealerIndex) {
    return deals.containsKey(dealerIndex) && !hasComplained(memberIndex, dealerIndex);
  }

  /**
   * Throws a {@code VerificationException} if the accused deal is in the set and is not refuted.
   */
  public void verifyComplaint(TrusteeId complainer, Complaint complaint) {
    Deal deal = deals.get(complaint.dealerIndex());
    if (deal != null) {
      complaint.verify(parameters, deal, complainer.index());
    }
  }

  /** Returns the message that confirms the current round's dealer set. */
  public ConfirmationMessage createConfirmation() {
    Hash dealerSetHash =
        ByteWriter.withLabel("mixvote/v1/dealer-set")
            .writeHash(parameters.electionId())
            .writeString(parameters.committeeName())
            .writeList(
                deals.entrySet(),
                (writer, deal) -> deal.getValue().encode(writer.writeUint16(deal.getKey())))
            .toHash();
    return new ConfirmationMessage(round, dealerSetHash);
  }

  public long getStepStartTimeMs() {
    return stepStartTimeMs;
  }

  public List<TrusteeId> getAwaitedMembers() {
    return committee.getMembers().stream()
        .filter(
            member ->
                phase == CeremonyPhase.DEALING
                    ? canDeal(member.index())
                    : canConfirm(member.index()))
        .toList();
  }

  public Ceremony withTick(BoardClock clock) {
    if (phase == CeremonyPhase.CONFIRMED) {
      return this;
    }
    Ceremony next = new Ceremony(this);
    if (stepStartTimeMs == 0) {
      next.stepStartTimeMs = clock.timeMs();
    }
    return next.endStepIfDue(clock);
  }

  /**
   * Adds a verified deal. One that arrives during confirmation starts a new round: otherwise
   * dealers that never confirm could hold the set below its floor forever.
   */
  public Ceremony withDeal(Logged<Deal> entry, BoardClock clock) {
    TrusteeId dealer = entry.author();
    rejectIf(hasDealt(dealer.index()), DUPLICATE, () -> dealer + " has already dealt");
    rejectIf(
        phase == CeremonyPhase.CONFIRMED,
        isFinal() ? OBSOLETE : PREMATURE,
        () -> "the key is confirmed without the deal of " + dealer);
    Ceremony next = new Ceremony(this);
    next.deals = ImmutableCollections.putEntry(deals, dealer.index(), entry.message());
    next.dealLogIndexes =
        ImmutableCollections.putEntry(dealLogIndexes, dealer.index(), entry.logIndex());
    return phase == CeremonyPhase.DEALING
        ? next.endStepIfDue(clock)
        : next.startStep(CeremonyPhase.CONFIRMING, clock);
  }

  /** Removes the accused dealer or, once the key is final, only records the evidence. */
  public Ceremony withComplaint(TrusteeId complainer, Complaint complaint, BoardClock clock) {
    int dealerIndex = complaint.dealerIndex();
    rejectIf(
        removedDealers.contains(dealerIndex),
        OBSOLETE,
        () -> "dealer " + dealerIndex + " is already removed");
    rejectIf(
        dealerIndex >= committee.size(),
        INVALID_CONTENT,
        () -> "there is no " + committee.role() + " " + dealerIndex);
    rejectIf(
        !deals.containsKey(dealerIndex),
        PREMATURE,
        () -> "dealer " + dealerIndex + " has not dealt");
    rejectIf(
        hasComplained(complainer.index(), dealerIndex),
        DUPLICATE,
        () -> complainer + " has already complained about dealer " + dealerIndex);
    verifyComplaint(complainer, complaint);
    InvalidDeal invalidDeal =
        invalidDeals.getOrDefault(
            dealerIndex,
            new InvalidDeal(
                new TrusteeId(committee.role(), dealerIndex),
                Objects.requireNonNull(dealLogIndexes.get(dealerIndex)),
                Collections.emptySortedSet()));
    Ceremony next = new Ceremony(this);
    next.invalidDeals =
        ImmutableCollections.putEntry(
            invalidDeals, dealerIndex, invalidDeal.withComplainer(complainer.index()));
    if (isFinal()) {
      return next;
    }
    next.deals = ImmutableCollections.removeEntry(deals, dealerIndex);
    next.removedDealers = ImmutableCollections.addElement(removedDealers, dealerIndex);
    if (next.deals.size() < committee.ceremonyFloor()) {
      return next.startStep(CeremonyPhase.DEALING, clock);
    }
    return phase == CeremonyPhase.DEALING ? next : next.startStep(CeremonyPhase.CONFIRMING, clock);
  }

  public Ceremony withConfirmation(
      TrusteeId confirmer, ConfirmationMessage message, BoardClock clock) {
    RejectedEntryException.requireSequenceNumber("confirmation round", message.round(), round);
    rejectIf(
        phase != CeremonyPhase.CONFIRMING,
        OBSOLETE,
        () -> "confirmation round " + round + " is over");
    rejectIf(
        !message.equals(createConfirmation()),
        INVALID_CONTENT,
        () -> "dealer set %s is not that of round %s".formatted(message.dealerSetHash(), round));
    rejectIf(
        !deals.containsKey(confirmer.index()),
        UNAUTHORIZED,
        () -> confirmer + " is not a dealer of round " + round);
    rejectIf(
        confirmers.contains(confirmer.index()),
        DUPLICATE,
        () -> confirmer + " has already confirmed round " + round);
    Ceremony next = new Ceremony(this);
    next.confirmers = ImmutableCollections.addElement(confirmers, confirmer.index());
    return next.endStepIfDue(clock);
  }

  private boolean isFinal() {
    return phase == CeremonyPhase.CONFIRMED && rules.isConfirmedKeyFinal();
  }

  private boolean hasDealt(int memberIndex) {
    return dealLogIndexes.containsKey(memberIndex);
  }

  private boolean hasComplained(int memberIndex, int dealerIndex) {
    InvalidDeal deal = invalidDeals.get(dealerIndex);
    return deal != null && deal.complainers().contains(memberIndex);
  }

  private Ceremony startStep(CeremonyPhase nextPhase, BoardClock clock) {
    phase = nextPhase;
    round += nextPhase == CeremonyPhase.CONFIRMING ? 1 : 0;
    confirmers = Collections.emptySortedSet();
    stepStartTimeMs = clock.timeMs();
    deadlineUptimeMs = OptionalLong.empty();
    key = Optional.empty();
    return this;
  }

  /**
   * Ends dealing or confirming once all have taken part, or one timeout after the floor has and no
   * earlier than the key deadline.
   */
  private Ceremony endStepIfDue(BoardClock clock) {
    int participantCount = phase == CeremonyPhase.DEALING ? deals.size() : confirmers.size();
    if (participantCount < committee.ceremonyFloor()) {
      return this;
    }
    long deadline = deadlineUptimeMs.orElse(clock.uptimeMs() + timeoutMs);
    deadlineUptimeMs = OptionalLong.of(deadline);
    boolean hasTimedOut = clock.uptimeMs() >= deadline && clock.timeMs() >= rules.keyDeadlineMs();
    if (!hasTimedOut && !getAwaitedMembers().isEmpty()) {
      return this;
    }
    if (phase == CeremonyPhase.DEALING) {
      return startStep(CeremonyPhase.CONFIRMING, clock);
    }
    phase = CeremonyPhase.CONFIRMED;
    stepStartTimeMs = clock.timeMs();
    key = Optional.of(CommitteeKey.combine(deals.values()));
    return this;
  }
}
