package org.mixvote.board.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.mixvote.board.state.BoardStatus;
import org.slf4j.event.Level;

/** Logs the changes of a replica's status. No peer can cause more than a few lines a second. */
final class StatusLogger {
  private static final long PEER_INTERVAL_MILLIS = 1000;
  private static final long DUPLICATE_KEY_INTERVAL_MILLIS = 60_000;

  private final int replicaIndex;
  private final IntFunction<List<String>> recentAddresses;
  private final BiConsumer<Level, String> output;
  private final Map<Integer, Long> nextDuplicateKeyMillis = new HashMap<>();
  private BoardStatus previous;
  private List<BoardStatus.PeerStatus> previousPeers;
  private long nextPeerMillis;

  /** {@code recentAddresses} returns the remote addresses of a peer's last two connections. */
  StatusLogger(
      int replicaIndex,
      BoardStatus initial,
      IntFunction<List<String>> recentAddresses,
      BiConsumer<Level, String> output) {
    this.replicaIndex = replicaIndex;
    this.recentAddresses = recentAddresses;
    this.output = output;
    this.previous = initial;
    this.previousPeers = initial.peers();
    if (!initial.isDiskIntact()) {
      output.accept(
          Level.WARN,
          "The disk of replica %s is empty, restored or repaired. It votes only after a quorum of other replicas has logged its nonce"
              .formatted(replicaIndex));
    }
  }

  void logChanges(BoardStatus status, long nowMillis) {
    logOwnChanges(status);
    previous = status;
    if (nowMillis >= nextPeerMillis) {
      nextPeerMillis = nowMillis + PEER_INTERVAL_MILLIS;
      for (int index = 0; index < previousPeers.size(); index++) {
        logPeerChanges(previousPeers.get(index), status.peers().get(index), nowMillis);
      }
      previousPeers = status.peers();
    }
  }

  private void logOwnChanges(BoardStatus status) {
    if (previous.isDiskIntact() && !status.isDiskIntact()) {
      output.accept(
          Level.WARN,
          "A peer holds a vote of replica %s that its disk lacks: the disk was rolled back, or the key runs twice. It votes again once the other replicas have logged its nonce"
              .formatted(replicaIndex));
    }
    if (status.isSlow() != previous.isSlow()) {
      output.accept(
          status.isSlow() ? Level.WARN : Level.INFO,
          "The disk or links of replica %s are %s far slower than a quorum's"
              .formatted(replicaIndex, status.isSlow() ? "now" : "no longer"));
    }
    if (status.participation() != previous.participation()
        || status.leaderIndex() != previous.leaderIndex()) {
      output.accept(
          Level.INFO,
          "Replica %s is %s at height %s, round %s; the leader is replica %s"
              .formatted(
                  replicaIndex,
                  status.participation(),
                  status.height(),
                  status.round(),
                  status.leaderIndex()));
    }
  }

  private void logPeerChanges(
      BoardStatus.PeerStatus before, BoardStatus.PeerStatus peer, long nowMillis) {
    int peerIndex = peer.replicaIndex();
    if (peer.isReachable() && !before.isReachable()) {
      output.accept(
          Level.INFO,
          "Replica %s is connected at %s"
              .formatted(peerIndex, recentAddresses.apply(peerIndex).getLast()));
    } else if (before.isReachable() && !peer.isReachable()) {
      output.accept(Level.WARN, "Replica %s is disconnected or silent".formatted(peerIndex));
    }
    if (peer.invalidEntryCount() > before.invalidEntryCount()) {
      output.accept(
          Level.WARN,
          "Replica %s is faulty: it has forwarded %s entries that can never be valid, so its forwarded entries are ignored for now"
              .formatted(peerIndex, peer.invalidEntryCount()));
    }
    if (peer.duplicateKeyCount() > before.duplicateKeyCount()
        && nowMillis >= nextDuplicateKeyMillis.getOrDefault(peerIndex, 0L)) {
      nextDuplicateKeyMillis.put(peerIndex, nowMillis + DUPLICATE_KEY_INTERVAL_MILLIS);
      output.accept(
          Level.WARN,
          "The key of replica %s runs twice: processes at %s displace each other; its operator must stop one"
              .formatted(peerIndex, String.join(" and ", recentAddresses.apply(peerIndex))));
    }
  }
}
