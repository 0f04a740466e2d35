package org.mixvote.trustee.relay;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.election.participant.TrusteeId;

/**
 * Keeps a faulty relay from costing a hedge in every step. A holder can make honest relays look
 * faulty by starving them, so suspensions are few and expire. Not thread-safe.
 */
final class SuspendedRelays {
  static final int SUSPENSION_LEASE_COUNT = 7;
  private static final int TRUSTEES_PER_SUSPENSION = 4;

  private final int maximumCount;
  private final Map<TrusteeId, Integer> remainingLeaseCounts = new HashMap<>();

  SuspendedRelays(int trusteeCount) {
    this.maximumCount = trusteeCount / TRUSTEES_PER_SUSPENSION;
  }

  /** Records the relays that were skipped when a lease ended; returns those to skip in the next. */
  Set<TrusteeId> advanceLease(Set<TrusteeId> skippedRelays) {
    remainingLeaseCounts.replaceAll((_, count) -> count - 1);
    if (Stream.concat(skippedRelays.stream(), remainingLeaseCounts.keySet().stream())
            .distinct()
            .count()
        <= maximumCount) {
      skippedRelays.forEach(
          relay -> remainingLeaseCounts.putIfAbsent(relay, SUSPENSION_LEASE_COUNT));
    }
    remainingLeaseCounts.values().removeIf(count -> count == 0);
    return Set.copyOf(remainingLeaseCounts.keySet());
  }
}
