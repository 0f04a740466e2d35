package org.mixvote.trustee.relay;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.mixvote.election.participant.TrusteeId;

/**
 * Tells since when a chunk is due: since most trusted stripes have advanced beyond it. Those are
 * the stripes of the replicas and this trustee's own, most of which are honest. Not thread-safe.
 */
final class StripeProgress {
  private final StripePlan plan;
  private final Map<TrusteeId, BitSet> missingChunks = new HashMap<>();

  /** For each median so far, when it was reached; all lower sequence numbers were then due. */
  private final NavigableMap<Integer, Long> medianTimesNanos = new TreeMap<>();

  private int announcedChunkCount;

  StripeProgress(StripePlan plan, TrusteeId self) {
    this.plan = plan;
    plan.getRelays().stream()
        .filter(relay -> !relay.isMixer() || relay.equals(self))
        .forEach(relay -> missingChunks.put(relay, new BitSet()));
  }

  void recordAnnouncement(int sequenceNumber) {
    announcedChunkCount = Math.max(announcedChunkCount, sequenceNumber + 1);
    findStripe(sequenceNumber).ifPresent(stripe -> stripe.set(sequenceNumber));
  }

  void recordDelivery(int sequenceNumber) {
    findStripe(sequenceNumber).ifPresent(stripe -> stripe.clear(sequenceNumber));
  }

  /** Makes the chunks below the median of the stripes' first missing chunks due. */
  void updateMedian(long nowNanos) {
    // A lease holder that is the only replica has no trusted stripe.
    if (missingChunks.isEmpty()) {
      return;
    }
    int[] firstMissingChunks =
        missingChunks.values().stream()
            .mapToInt(stripe -> stripe.isEmpty() ? announcedChunkCount : stripe.nextSetBit(0))
            .sorted()
            .toArray();
    int median = firstMissingChunks[(firstMissingChunks.length - 1) / 2];
    if (medianTimesNanos.ceilingKey(median) == null) {
      medianTimesNanos.put(median, nowNanos);
    }
  }

  /** Returns for how long a chunk has been due, or 0. */
  long getLagNanos(int sequenceNumber, long nowNanos) {
    Map.Entry<Integer, Long> median = medianTimesNanos.higherEntry(sequenceNumber);
    return median == null ? 0 : nowNanos - median.getValue();
  }

  private Optional<BitSet> findStripe(int sequenceNumber) {
    return Optional.ofNullable(missingChunks.get(plan.getRelay(sequenceNumber)));
  }
}
