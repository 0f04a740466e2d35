package org.mixvote.election.state.cascade;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.time.BoardClock;

/**
 * The requests for leases and the leases granted.
 *
 * @param order all trustees; an expiry, a waiver, a late first {@code Ready} or a voided lease
 *     moves one to the back
 * @param requests each trustee's latest {@code Ready}, with the waiver that its first one had or
 *     implied
 */
record LeaseQueue(
    List<TrusteeId> order,
    SortedMap<TrusteeId, ReadyMessage> requests,
    SortedMap<TrusteeId, Integer> expiryCounts,
    List<LeaseRecord> history) {
  static LeaseQueue createInitial(Manifest manifest) {
    return new LeaseQueue(
        manifest.getTrustees(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        List.of());
  }

  Optional<Lease> getLiveLease() {
    return history.isEmpty() || history.getLast().endTimeMs().isPresent()
        ? Optional.empty()
        : Optional.of(history.getLast().lease());
  }

  /** Returns the attempt of the trustee's current or next {@code Ready}. */
  int getAttempt(TrusteeId trustee) {
    return expiryCounts.getOrDefault(trustee, 0) + 1;
  }

  /** Counts voided leases too, so that a repeated shuffle of one input is a new log entry. */
  int getLeaseAttempt(TrusteeId trustee) {
    return getAttempt(trustee)
        + (int)
            history.stream()
                .filter(granted -> granted.isVoided() && granted.lease().holder().equals(trustee))
                .count();
  }

  Optional<ReadyMessage> findRequest(TrusteeId trustee) {
    return Optional.ofNullable(requests.get(trustee));
  }

  boolean isReady(TrusteeId trustee) {
    return findRequest(trustee).filter(ready -> ready.attempt() == getAttempt(trustee)).isPresent();
  }

  boolean hasWaiver(TrusteeId trustee) {
    return findRequest(trustee).filter(ReadyMessage::hasWaiver).isPresent();
  }

  int getGeneration(TrusteeId trustee, Hash inputHash) {
    return (int)
        history.stream()
            .map(LeaseRecord::lease)
            .filter(lease -> lease.holder().equals(trustee))
            .map(Lease::inputHash)
            .distinct()
            .takeWhile(leasedHash -> !leasedHash.equals(inputHash))
            .count();
  }

  LeaseQueue withRequest(TrusteeId trustee, ReadyMessage ready, CascadeClock clock) {
    boolean isFirst = ready.attempt() == 1;
    boolean isNewWaiver = isFirst && (ready.hasWaiver() || clock.impliesWaiver(trustee));
    ReadyMessage request =
        new ReadyMessage(isNewWaiver || hasWaiver(trustee), ready.attempt(), ready.keepList());
    return new LeaseQueue(
        isNewWaiver || (isFirst && clock.isPastQueueWindow(trustee))
            ? moveToBack(List.of(trustee))
            : order,
        ImmutableCollections.putEntry(requests, trustee, request),
        expiryCounts,
        history);
  }

  LeaseQueue withGrant(TrusteeId holder, Hash inputHash, long durationMs, BoardClock clock) {
    Lease lease =
        new Lease(
            history.size(),
            holder,
            getLeaseAttempt(holder),
            inputHash,
            getGeneration(holder, inputHash),
            clock.timeMs(),
            durationMs,
            clock.uptimeMs() + durationMs);
    return new LeaseQueue(
        order,
        requests,
        expiryCounts,
        ImmutableCollections.appendElement(
            history, new LeaseRecord(lease, OptionalLong.empty(), false, false)));
  }

  LeaseQueue withCompletion(long timeMs) {
    return new LeaseQueue(order, requests, expiryCounts, endLease(timeMs, false));
  }

  LeaseQueue withExpiry(long timeMs) {
    TrusteeId holder = history.getLast().lease().holder();
    return new LeaseQueue(
        moveToBack(List.of(holder)),
        requests,
        ImmutableCollections.putEntry(expiryCounts, holder, getAttempt(holder)),
        endLease(timeMs, true));
  }

  /** Voids each lease after that of {@code rejected}, unless it has expired. */
  LeaseQueue withRejection(Logged<ShuffleMessage> rejected, long timeMs) {
    List<LeaseRecord> records = new ArrayList<>(history);
    List<TrusteeId> holders = new ArrayList<>();
    for (int number = records.size() - 1;
        !records.get(number).lease().isCompletedBy(rejected);
        number--) {
      LeaseRecord granted = records.get(number);
      if (!granted.hasExpired()) {
        records.set(number, granted.toVoided(timeMs));
        holders.addFirst(granted.lease().holder());
      }
    }
    return new LeaseQueue(moveToBack(holders), requests, expiryCounts, List.copyOf(records));
  }

  /** If most mixers have a waiver, they are not slow in comparison with the others. */
  List<TrusteeId> listSlowMixers() {
    List<TrusteeId> mixers = requests.keySet().stream().filter(this::hasWaiver).toList();
    return 2L * mixers.size() > order.stream().filter(TrusteeId::isMixer).count()
        ? List.of()
        : mixers;
  }

  private List<TrusteeId> moveToBack(List<TrusteeId> trustees) {
    return Stream.concat(
            order.stream().filter(other -> !trustees.contains(other)), trustees.stream())
        .toList();
  }

  private List<LeaseRecord> endLease(long timeMs, boolean hasExpired) {
    return ImmutableCollections.replaceLast(
        history,
        new LeaseRecord(history.getLast().lease(), OptionalLong.of(timeMs), hasExpired, false));
  }
}
