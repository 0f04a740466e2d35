package org.mixvote.trustee.relay;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.mixvote.election.participant.TrusteeId;

/**
 * Keeps a faulty relay from costing a hedge delay in every step, and lets a healthy one return:
 * each fault suspends a relay four times as long as its previous one. A holder can make honest
 * relays look faulty by starving them, so at most as many count as there are faulty trustees. Not
 * thread-safe.
 */
final class SuspendedRelays {
  private static final int DURATION_FACTOR = 4;

  private record Suspension(int faultCount, double endLeaseCount) {}

  private final int slotCount;
  private final Map<TrusteeId, Suspension> suspensions = new TreeMap<>();
  private int leaseCount;

  SuspendedRelays(int slotCount) {
    this.slotCount = slotCount;
  }

  /** Records the relays that were skipped when a lease ended. */
  void recordLease(Set<TrusteeId> skippedRelays) {
    List<TrusteeId> newFaults = skippedRelays.stream().filter(id -> !isSuspended(id)).toList();
    leaseCount++;
    // More faults than slots are the fault of the holder, or of this trustee's own link.
    if (newFaults.size() <= slotCount) {
      for (TrusteeId relay : newFaults) {
        int faultCount = getFaultCount(relay) + 1;
        suspensions.put(
            relay, new Suspension(faultCount, leaseCount + Math.pow(DURATION_FACTOR, faultCount)));
      }
    }
  }

  /** Returns the relays to exclude from this trustee's own transfer, the most faulty first. */
  List<TrusteeId> listSuspendedRelays() {
    return suspensions.keySet().stream()
        .filter(this::isSuspended)
        .sorted(Comparator.comparingInt(this::getFaultCount).reversed())
        .limit(slotCount)
        .toList();
  }

  /**
   * Returns the relays to skip although a holder includes them. That moves their stripes to the
   * replicas, whose own stripes then lag, so one fault does not suffice.
   */
  Set<TrusteeId> getRepeatedlyFaultyRelays() {
    return listSuspendedRelays().stream()
        .filter(relay -> getFaultCount(relay) > 1)
        .collect(Collectors.toUnmodifiableSet());
  }

  private boolean isSuspended(TrusteeId relay) {
    Suspension suspension = suspensions.get(relay);
    return suspension != null && leaseCount < suspension.endLeaseCount();
  }

  private int getFaultCount(TrusteeId relay) {
    Suspension suspension = suspensions.get(relay);
    return suspension == null ? 0 : suspension.faultCount();
  }
}
