package org.mixvote.replica.status;

import org.mixvote.board.state.BoardStatus;
import org.mixvote.trustee.node.MetricSet;

/** The metrics of consensus, for a replica and its peers. */
public final class BoardMetrics {
  private BoardMetrics() {}

  public static void collectMetrics(BoardStatus status, int quorumSize, MetricSet metrics) {
    metrics.addGauge("consensus_height", "Decided blocks.", status.height());
    metrics.addGauge("consensus_round", "The round at the current height.", status.round());
    metrics.addGauge("consensus_leader", "The index of the current leader.", status.leaderIndex());
    metrics.addGauge("quorum_replicas", "Replicas that a receipt needs.", quorumSize);
    metrics.addFlag(
        "slow", "Whether the disk or links are far slower than a quorum's.", status.isSlow());
    metrics.addGauge(
        "fsync_seconds", "The median of recent fsyncs.", status.fsyncMillis() / 1000.0);
    status.peers().forEach(peer -> addPeer(peer, metrics));
  }

  private static void addPeer(BoardStatus.PeerStatus peer, MetricSet metrics) {
    String[] labels = {"peer", String.valueOf(peer.replicaIndex())};
    metrics.addFlag(
        "peer_reachable", "Whether the consensus link works.", peer.isReachable(), labels);
    metrics.addFlag("peer_voting", "Whether the peer can vote.", peer.canVote(), labels);
    metrics.addFlag(
        "peer_slow", "Whether the peer is far slower than a quorum.", peer.isSlow(), labels);
    metrics.addFlag(
        "peer_duplicate_key", "Whether two processes use its key.", peer.hasDuplicateKey(), labels);
    metrics.addCounter(
        "peer_invalid_entries",
        "Forwarded entries that can never be valid.",
        peer.invalidEntryCount(),
        labels);
    peer.roundTripMillis()
        .ifPresent(
            millis ->
                metrics.addGauge(
                    "peer_round_trip_seconds", "The link's round trip.", millis / 1000.0, labels));
    peer.fsyncMillis()
        .ifPresent(
            millis ->
                metrics.addGauge(
                    "peer_fsync_seconds",
                    "The fsync time that it claims.",
                    millis / 1000.0,
                    labels));
  }
}
