package org.mixvote.election.state.cascade;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.time.BoardClock;

/**
 * The requests for leases and the leases granted.
 *
 * @param order all trustees; an expiry or a waiver moves one to the back, so first turns come first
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

  /** Returns the attempt that the trustee holds, has completed or can request next. */
  int getAttempt(TrusteeId trustee) {
    return expiryCounts.getOrDefault(trustee, 0) + 1;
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

  LeaseQueue withRequest(TrusteeId trustee, ReadyMessage ready, boolean isLate) {
    boolean isNewWaiver = ready.attempt() == 1 && (ready.hasWaiver() || isLate);
    ReadyMessage request =
        new ReadyMessage(isNewWaiver || hasWaiver(trustee), ready.attempt(), ready.keepList());
    return new LeaseQueue(
        isNewWaiver ? moveToBack(trustee) : order,
        ImmutableCollections.putEntry(requests, trustee, request),
        expiryCounts,
        history);
  }

  LeaseQueue withGrant(TrusteeId holder, Hash inputHash, long durationMs, BoardClock clock) {
    Lease lease =
        new Lease(
            history.size(),
            holder,
            getAttempt(holder),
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
            history, new LeaseRecord(lease, OptionalLong.empty(), false)));
  }

  LeaseQueue withCompletion(long timeMs) {
    return new LeaseQueue(order, requests, expiryCounts, endLease(timeMs, false));
  }

  LeaseQueue withExpiry(long timeMs) {
    TrusteeId holder = history.getLast().lease().holder();
    return new LeaseQueue(
        moveToBack(holder),
        requests,
        ImmutableCollections.putEntry(expiryCounts, holder, getAttempt(holder)),
        endLease(timeMs, true));
  }

  private List<TrusteeId> moveToBack(TrusteeId trustee) {
    return ImmutableCollections.appendElement(
        order.stream().filter(other -> !other.equals(trustee)).toList(), trustee);
  }

  private List<LeaseRecord> endLease(long timeMs, boolean hasExpired) {
    return ImmutableCollections.replaceLast(
        history, new LeaseRecord(history.getLast().lease(), OptionalLong.of(timeMs), hasExpired));
  }
}
