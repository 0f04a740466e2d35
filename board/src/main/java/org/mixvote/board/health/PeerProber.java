package org.mixvote.board.health;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.mixvote.board.environment.MovingMedian;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Probe;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Participation;
import org.mixvote.common.Hash;

/**
 * Exchanges probes with every peer, and derives how fast a quorum's disks and links are. No f peers
 * can raise that estimate above the value of an honest replica.
 */
public final class PeerProber {
  /** The proposal, PREPARE and COMMIT each take one message delay and one fsync. */
  private static final int STEP_COUNT_PER_HEIGHT = 3;

  private final ReplicaContext context;
  private final PeerTable peers;
  private final Hash startNonce;
  private final List<PeerMeasurements> measurements;
  private Optional<Integer> suspectedLeaderIndex = Optional.empty();
  private long nextProbeMillis;
  private long heightMillis;
  private long slowHeightMillis = Long.MAX_VALUE;
  private boolean isSlow;

  public PeerProber(ReplicaContext context, PeerTable peers, Hash startNonce) {
    this.context = context;
    this.peers = peers;
    this.startNonce = startNonce;
    this.measurements = context.createPerReplica(() -> new PeerMeasurements(context));
  }

  public void onProbe(int peerIndex, Probe probe) {
    measurements.get(peerIndex).recordProbe(probe);
  }

  /** Sends probes if they are due, or if this replica's {@code suspicion} has changed. */
  public void runStep(Participation participation, Optional<Integer> suspicion) {
    if (!context.pollDeadline(nextProbeMillis) && suspicion.equals(suspectedLeaderIndex)) {
      return;
    }
    suspectedLeaderIndex = suspicion;
    nextProbeMillis = context.getNowMillis() + getIntervalMillis();
    updateEstimates();
    streamPeerIndexes()
        .forEach(index -> context.getHost().sendMessage(index, createProbe(index, participation)));
  }

  /**
   * Returns the duration of a height that this replica's disk and a quorum's disks and links allow.
   */
  public long getHeightMillis() {
    return heightMillis;
  }

  /** Returns whether f + 1 replicas, and so an honest one, find {@code leaderIndex} too slow. */
  public boolean isSuspectedByWeakQuorum(int leaderIndex) {
    Optional<Integer> leader = Optional.of(leaderIndex);
    int replicaCount = suspectedLeaderIndex.equals(leader) ? 1 : 0;
    for (PeerMeasurements peer : measurements) {
      replicaCount +=
          peer.findRecentProbe().flatMap(Probe::suspectedLeaderIndex).equals(leader) ? 1 : 0;
    }
    return replicaCount >= context.getIdentity().getWeakQuorumSize();
  }

  /**
   * Returns up to f + 1 followers, preferring near ones that do not suspect {@code leaderIndex}.
   */
  public List<Integer> selectRelays(int leaderIndex) {
    return getStatuses().stream()
        .filter(peer -> peer.replicaIndex() != leaderIndex && peer.canVote())
        .sorted(
            Comparator.comparing((BoardStatus.PeerStatus peer) -> hasSuspicion(peer.replicaIndex()))
                .thenComparingLong(peer -> peer.roundTripMillis().orElse(Long.MAX_VALUE)))
        .limit(context.getIdentity().getWeakQuorumSize())
        .map(BoardStatus.PeerStatus::replicaIndex)
        .toList();
  }

  /** Returns whether this replica's disk or links are far slower than those of a quorum. */
  public boolean isSlow() {
    return isSlow;
  }

  /** Returns whether a peer's own measurements show that it is slow. */
  public boolean isSlowPeer(int peerIndex) {
    return findProbe(peerIndex)
        .filter(probe -> probe.heightMillis() > slowHeightMillis)
        .isPresent();
  }

  public List<BoardStatus.PeerStatus> getStatuses() {
    return streamPeerIndexes().mapToObj(this::getStatus).toList();
  }

  private BoardStatus.PeerStatus getStatus(int peerIndex) {
    PeerMeasurements peer = measurements.get(peerIndex);
    Optional<Probe> probe = findProbe(peerIndex);
    return new BoardStatus.PeerStatus(
        peerIndex,
        peers.isReachable(peerIndex),
        peers.getHeight(peerIndex),
        probe.map(Probe::participation),
        peer.findRoundTripMillis(),
        peer.findClockOffsetMillis(),
        peer.findFsyncMillis(),
        isSlowPeer(peerIndex),
        peer.hasDuplicateKey(),
        peer.getDuplicateKeyCount(),
        peers.getInvalidEntryCount(peerIndex));
  }

  private boolean hasSuspicion(int peerIndex) {
    return findProbe(peerIndex).flatMap(Probe::suspectedLeaderIndex).isPresent();
  }

  private Optional<Probe> findProbe(int peerIndex) {
    return measurements.get(peerIndex).findRecentProbe().filter(_ -> peers.isReachable(peerIndex));
  }

  private Probe createProbe(int peerIndex, Participation participation) {
    return new Probe(
        startNonce,
        participation,
        context.getNowMillis(),
        context.getHost().getWallTimeMillis(),
        measurements.get(peerIndex).beginProbe(),
        Math.clamp(context.getConfirmedFsyncMillis(), 0, Integer.MAX_VALUE),
        Math.clamp(heightMillis, 0, Integer.MAX_VALUE),
        suspectedLeaderIndex);
  }

  private void updateEstimates() {
    long previousHeightMillis = heightMillis;
    long delayMillis = selectQuorumValue(PeerMeasurements::findRoundTripMillis) / 2;
    long fsyncMillis =
        Math.max(
            context.getConfirmedFsyncMillis(),
            selectQuorumValue(PeerMeasurements::findFsyncMillis));
    heightMillis = STEP_COUNT_PER_HEIGHT * (delayMillis + fsyncMillis);
    // A silent peer counts as the slowest, so a replica that the quorum needs is never slow.
    LongStream claims =
        streamPeerIndexes()
            .mapToLong(
                index -> findProbe(index).map(Probe::heightMillis).orElse(Integer.MAX_VALUE));
    long quorumMillis =
        MovingMedian.selectLargest(
            LongStream.concat(claims, LongStream.of(heightMillis)),
            context.getIdentity().getWeakQuorumSize());
    slowHeightMillis = 2 * quorumMillis + context.getTimeouts().roundTimeoutMillis() / 2;
    // An echo waits for the peer's next probe, so two probes can be unanswered on a fast link.
    long toleratedCount = 2 + Math.ceilDiv(slowHeightMillis, getIntervalMillis());
    boolean isUnanswered =
        streamPeerIndexes()
                .filter(index -> measurements.get(index).getUnansweredCount() > toleratedCount)
                .count()
            >= context.getIdentity().getWeakQuorumSize();
    // The previous estimate gives peers that became slow at the same time an interval to say so.
    boolean hasSlowHeights =
        Math.min(previousHeightMillis, heightMillis) > slowHeightMillis
            && measurements.stream().filter(PeerMeasurements::hasAllSamples).count()
                >= context.getQuorumSize();
    isSlow = isUnanswered || hasSlowHeights;
  }

  /** Returns the value of the slowest among the 2f fastest peers, or 0 if fewer have one. */
  private long selectQuorumValue(Function<PeerMeasurements, OptionalLong> valueFinder) {
    long[] values =
        measurements.stream()
            .map(valueFinder)
            .flatMapToLong(OptionalLong::stream)
            .sorted()
            .toArray();
    int peerCount = context.getQuorumSize() - 1;
    return peerCount > 0 && peerCount <= values.length ? values[peerCount - 1] : 0;
  }

  private long getIntervalMillis() {
    BoardTimeouts timeouts = context.getTimeouts();
    return Math.min(Math.ceilDiv(timeouts.roundTimeoutMillis(), 2), timeouts.tickIntervalMillis());
  }

  private IntStream streamPeerIndexes() {
    return IntStream.range(0, context.getReplicaCount())
        .filter(index -> index != context.getReplicaIndex());
  }
}
