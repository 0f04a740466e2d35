package org.mixvote.trustee.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;

/**
 * Compares clocks with the median of the replicas' clocks. The board's time is no reference,
 * because it is the clock of the leader alone.
 */
public final class ClockOffsets {
  private ClockOffsets() {}

  /**
   * Returns how far each node's clock is ahead of that median, in milliseconds. It is empty unless
   * a quorum was timed, which keeps the median within the honest replicas' range.
   */
  public static Map<TrusteeId, Long> computeOffsets(
      Manifest manifest, TrusteeId self, Map<TrusteeId, PeerProbe.Result> results) {
    Map<TrusteeId, Long> offsetsMs = new HashMap<>(Map.of(self, 0L));
    results.forEach(
        (peer, result) ->
            result.clockOffsetMs().ifPresent(offsetMs -> offsetsMs.put(peer, offsetMs)));
    return subtractMedian(manifest, offsetsMs);
  }

  /** Like {@link #computeOffsets}, for {@code measuredOffsetsMs} from any one clock. */
  public static Map<TrusteeId, Long> subtractMedian(
      Manifest manifest, Map<TrusteeId, Long> measuredOffsetsMs) {
    Map<TrusteeId, Long> offsetsMs = new HashMap<>(measuredOffsetsMs);
    List<Long> replicaOffsetsMs =
        offsetsMs.entrySet().stream()
            .filter(entry -> !entry.getKey().isMixer())
            .map(Map.Entry::getValue)
            .sorted()
            .toList();
    if (replicaOffsetsMs.size() < manifest.getLogIdentity().getQuorumSize()) {
      return Map.of();
    }
    long medianMs = replicaOffsetsMs.get(replicaOffsetsMs.size() / 2);
    offsetsMs.replaceAll((_, offsetMs) -> offsetMs - medianMs);
    return Map.copyOf(offsetsMs);
  }
}
