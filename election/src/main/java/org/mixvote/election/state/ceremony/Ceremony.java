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
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.dkg.CommitteeKey;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.crypto.dkg.VerifiableShare;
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

  /** By member index, then by dealer index. */
  private SortedMap<Integer, SortedMap<Integer, VerifiableShare>> verifiableShares =
      Collections.emptySortedMap();

  private boolean hasTimedOut;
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
    verifiableShares = source.verifiableShares;
    hasTimedOut = source.hasTimedOut;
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
                deals.containsKey(dealerIndex)
                    && hasComplained(memberIndex, dealerIndex)
                    && !getVerifiableShares(memberIndex).containsKey(dealerIndex));
  }

  /** Tells whether the key consists only of deals from which every member has a valid share. */
  public boolean requiresVerifiableShares() {
    return rules.requiresVerifiableShares() && committee.role() == Role.MIXER;
  }

  /** Returns the verifiable shares that are logged for the member, by dealer index. */
  public SortedMap<Integer, VerifiableShare> getVerifiableShares(int memberIndex) {
    return verifiableShares.getOrDefault(memberIndex, Collections.emptySortedMap());
  }

  /**
   * Returns the members that need a verifiable share of the dealer and are not awaited to confirm.
   */
  public List<Integer> listDueRecipients(int dealerIndex) {
    if (phase != CeremonyPhase.CONFIRMING || !deals.containsKey(dealerIndex)) {
      return List.of();
    }
    return streamUnprovenRecipients(dealerIndex)
        .filter(memberIndex -> hasTimedOut || !canConfirm(memberIndex))
        .boxed()
        .toList();
  }

  /** Rejects a verifiable share if no extension of this ceremony admits any. */
  public void requireOpenToVerifiableShares() {
    rejectIf(
        !requiresVerifiableShares(),
        UNAUTHORIZED,
        () -> "no " + committee.role() + " may post a verifiable share in this election");
    rejectIf(phase == CeremonyPhase.CONFIRMED, OBSOLETE, () -> "the key is confirmed");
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
                    : canConfirm(member.index()) || !listDueRecipients(member.index()).isEmpty())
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
        hasDealt(dealerIndex) ? OBSOLETE : PREMATURE,
        () -> "dealer " + dealerIndex + " is not in the dealer set");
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

  /** Adds a share whose proof is verified. It stays valid in later rounds. */
  public Ceremony withVerifiableShare(TrusteeId dealer, VerifiableShare share, BoardClock clock) {
    requireOpenToVerifiableShares();
    rejectIf(
        !deals.containsKey(dealer.index()),
        hasDealt(dealer.index()) ? OBSOLETE : PREMATURE,
        () -> dealer + " is not in the dealer set");
    SortedMap<Integer, VerifiableShare> memberShares = getVerifiableShares(share.memberIndex());
    rejectIf(
        memberShares.containsKey(dealer.index()),
        DUPLICATE,
        () -> dealer + " has already posted a verifiable share for member " + share.memberIndex());
    rejectIf(
        !share.matchesDeal(Objects.requireNonNull(deals.get(dealer.index()))),
        INVALID_CONTENT,
        () ->
            "the share point of member %s contradicts the deal of %s"
                .formatted(share.memberIndex(), dealer));
    Ceremony next = new Ceremony(this);
    next.verifiableShares =
        ImmutableCollections.putEntry(
            verifiableShares,
            share.memberIndex(),
            ImmutableCollections.putEntry(memberShares, dealer.index(), share));
    return phase == CeremonyPhase.CONFIRMING ? next.endStepIfDue(clock) : next;
  }

  /**
   * Streams the members whose share may be invalid. A removed dealer has cheated, and needs none.
   */
  private IntStream streamUnprovenRecipients(int dealerIndex) {
    return IntStream.range(0, requiresVerifiableShares() ? committee.size() : 0)
        .filter(
            memberIndex ->
                !confirmers.contains(memberIndex)
                    && !removedDealers.contains(memberIndex)
                    && !getVerifiableShares(memberIndex).containsKey(dealerIndex));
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
    hasTimedOut = false;
    key = Optional.empty();
    return this;
  }

  /**
   * Ends dealing or confirming once all have taken part, or one timeout after the floor has and no
   * earlier than the key deadline. Confirming also needs a floor of deals without an unproven
   * share, and drops the others.
   */
  private Ceremony endStepIfDue(BoardClock clock) {
    int participantCount = phase == CeremonyPhase.DEALING ? deals.size() : confirmers.size();
    if (participantCount < committee.ceremonyFloor()) {
      return this;
    }
    long deadline = deadlineUptimeMs.orElse(clock.uptimeMs() + timeoutMs);
    deadlineUptimeMs = OptionalLong.of(deadline);
    hasTimedOut = clock.uptimeMs() >= deadline && clock.timeMs() >= rules.keyDeadlineMs();
    boolean hasEveryParticipant =
        phase == CeremonyPhase.DEALING
            ? dealLogIndexes.size() == committee.size()
            : confirmers.size() == deals.size();
    if (!hasTimedOut && !hasEveryParticipant) {
      return this;
    }
    if (phase == CeremonyPhase.DEALING) {
      return startStep(CeremonyPhase.CONFIRMING, clock);
    }
    SortedMap<Integer, Deal> provenDeals = new TreeMap<>(deals);
    provenDeals
        .keySet()
        .removeIf(dealerIndex -> streamUnprovenRecipients(dealerIndex).findAny().isPresent());
    if (provenDeals.size() < committee.ceremonyFloor()) {
      return this;
    }
    deals = Collections.unmodifiableSortedMap(provenDeals);
    phase = CeremonyPhase.CONFIRMED;
    stepStartTimeMs = clock.timeMs();
    key = Optional.of(CommitteeKey.combine(deals.values()));
    return this;
  }
}
