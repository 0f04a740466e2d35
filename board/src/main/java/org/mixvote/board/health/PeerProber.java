package org.mixvote.board.health;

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
  private long nextProbeMillis;
  private long heightMillis;
  private long slowHeightMillis = Long.MAX_VALUE;

  public PeerProber(ReplicaContext context, PeerTable peers, Hash startNonce) {
    this.context = context;
    this.peers = peers;
    this.startNonce = startNonce;
    this.measurements = context.createPerReplica(() -> new PeerMeasurements(context));
  }

  public void onProbe(int peerIndex, Probe probe) {
    measurements.get(peerIndex).recordProbe(probe);
  }

  /** Sends probes if they are due. */
  public void runStep(Participation participation) {
    if (!context.pollDeadline(nextProbeMillis)) {
      return;
    }
    nextProbeMillis = context.getNowMillis() + getIntervalMillis();
    updateEstimates();
    streamPeerIndexes()
        .forEach(index -> context.getHost().sendMessage(index, createProbe(index, participation)));
  }

  /** Returns whether this replica's disk or links are far slower than those of a quorum. */
  public boolean isSlow() {
    return heightMillis > slowHeightMillis;
  }

  public List<BoardStatus.PeerStatus> getStatuses() {
    return streamPeerIndexes().mapToObj(this::getStatus).toList();
  }

  private BoardStatus.PeerStatus getStatus(int peerIndex) {
    PeerMeasurements peer = measurements.get(peerIndex);
    Optional<Probe> probe = peer.findRecentProbe().filter(_ -> peers.isReachable(peerIndex));
    return new BoardStatus.PeerStatus(
        peerIndex,
        peers.isReachable(peerIndex),
        peers.getHeight(peerIndex),
        probe.map(Probe::participation),
        peer.findRoundTripMillis(),
        peer.findClockOffsetMillis(),
        peer.findFsyncMillis(),
        probe.isPresent() && probe.get().heightMillis() > slowHeightMillis,
        peer.hasDuplicateKey(),
        peer.getDuplicateKeyCount(),
        peers.getInvalidEntryCount(peerIndex));
  }

  private Probe createProbe(int peerIndex, Participation participation) {
    return new Probe(
        startNonce,
        participation,
        context.getNowMillis(),
        context.getHost().getWallTimeMillis(),
        measurements.get(peerIndex).createEcho(),
        Math.clamp(context.getFsyncMillis(), 0, Integer.MAX_VALUE),
        Math.clamp(heightMillis, 0, Integer.MAX_VALUE),
        Optional.empty());
  }

  private void updateEstimates() {
    long delayMillis = selectQuorumValue(PeerMeasurements::findRoundTripMillis) / 2;
    long fsyncMillis =
        Math.max(context.getFsyncMillis(), selectQuorumValue(PeerMeasurements::findFsyncMillis));
    heightMillis = STEP_COUNT_PER_HEIGHT * (delayMillis + fsyncMillis);
    // A silent peer counts as the slowest, so a replica that the quorum needs is never slow.
    LongStream claims =
        streamPeerIndexes()
            .mapToLong(
                index ->
                    measurements
                        .get(index)
                        .findRecentProbe()
                        .map(Probe::heightMillis)
                        .orElse(Integer.MAX_VALUE));
    long quorumMillis =
        MovingMedian.selectLargest(
            LongStream.concat(claims, LongStream.of(heightMillis)),
            context.getIdentity().getWeakQuorumSize());
    slowHeightMillis = 2 * quorumMillis + context.getTimeouts().roundTimeoutMillis() / 2;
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
