package org.mixvote.trustee.relay;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.mixvote.election.participant.TrusteeId;

/**
 * Keeps a faulty relay from costing a hedge delay in every step. A holder can make honest relays
 * look faulty by starving them, so there are only as many slots as faulty trustees. Not
 * thread-safe.
 */
final class SuspendedRelays {
  private final int slotCount;

  /** From the oldest suspension to the newest. */
  private final Map<TrusteeId, RelayFault> suspensions = new LinkedHashMap<>();

  SuspendedRelays(int slotCount) {
    this.slotCount = slotCount;
  }

  /** Records the relays that were skipped when a lease ended; returns those to skip in the next. */
  Map<TrusteeId, RelayFault> advanceLease(Map<TrusteeId, RelayFault> skippedRelays) {
    Map<TrusteeId, RelayFault> newFaults = new TreeMap<>(skippedRelays);
    newFaults.keySet().removeAll(suspensions.keySet());
    // More faults than slots are the fault of the holder, or of this trustee's own link.
    if (newFaults.size() <= slotCount) {
      newFaults.forEach(this::suspendRelay);
    }
    return Map.copyOf(suspensions);
  }

  /**
   * Without a free slot, a failed relay replaces the oldest lagging one, or else the oldest of all.
   */
  private void suspendRelay(TrusteeId relay, RelayFault fault) {
    if (suspensions.size() == slotCount && fault == RelayFault.FAILED) {
      suspensions.remove(
          Collections.min(suspensions.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    if (suspensions.size() < slotCount) {
      suspensions.put(relay, fault);
    }
  }
}
