package org.mixvote.replica.status;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.trustee.node.ClockOffsets;

/** The replicas' clocks, as the consensus probes of {@code replicaIndex} measure them. */
public record ReplicaClocks(Manifest manifest, int replicaIndex, BoardStatus board) {
  /** Describes an offset above the clock skew, with which {@code replica} refuses valid ticks. */
  public Optional<String> findProblem(TrusteeId replica) {
    long skewMs = manifest.getTimeouts().clockSkewMs();
    Map<TrusteeId, Long> offsetsMs = new HashMap<>(Map.of(TrusteeId.ofReplica(replicaIndex), 0L));
    for (BoardStatus.PeerStatus peer : board.peers()) {
      // An offset is exact only to within half of the round trip.
      if (peer.roundTripMillis().orElse(Long.MAX_VALUE) <= skewMs) {
        peer.clockOffsetMillis()
            .ifPresent(
                offsetMs -> offsetsMs.put(TrusteeId.ofReplica(peer.replicaIndex()), offsetMs));
      }
    }
    return Optional.ofNullable(ClockOffsets.subtractMedian(manifest, offsetsMs).get(replica))
        .filter(offsetMs -> offsetMs < -skewMs || offsetMs > skewMs)
        .map(
            offsetMs ->
                "the replica's clock differs by %s ms from the replicas' median, but clock_skew_ms is %s"
                    .formatted(offsetMs, skewMs));
  }
}
