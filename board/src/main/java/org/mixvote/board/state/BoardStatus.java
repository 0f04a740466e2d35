package org.mixvote.board.state;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A snapshot of one replica.
 *
 * @param isReady whether the replica has caught up and has a recent certified tick
 * @param height the number of decided blocks
 * @param leaderIndex the leader of {@code round} at {@code height}
 * @param isDiskIntact false while the disk may lack votes that the replica has sent
 * @param fsyncMillis the median duration of recent fsyncs
 * @param isSlow whether a quorum of other replicas would serve a client far sooner
 */
public record BoardStatus(
    Participation participation,
    boolean isReady,
    long height,
    int round,
    int leaderIndex,
    long logSize,
    long certifiedSize,
    long lastTickMillis,
    int pendingEntryCount,
    boolean isDiskIntact,
    long fsyncMillis,
    boolean isSlow,
    List<PeerStatus> peers) {
  /**
   * Another replica, as it describes itself. An empty value has not been measured recently.
   *
   * @param participation empty if the peer is unreachable
   * @param roundTripMillis includes the waits for both consensus threads
   * @param clockOffsetMillis the peer's clock minus this replica's
   * @param isSlow whether its disk or links are far slower than those of a quorum
   * @param hasDuplicateKey whether {@code duplicateKeyCount} rose within the last minute
   * @param duplicateKeyCount rises while two processes with its key displace each other
   * @param invalidEntryCount the entries that it forwarded although they can never be valid
   */
  public record PeerStatus(
      int replicaIndex,
      boolean isReachable,
      long height,
      Optional<Participation> participation,
      OptionalLong roundTripMillis,
      OptionalLong clockOffsetMillis,
      OptionalLong fsyncMillis,
      boolean isSlow,
      boolean hasDuplicateKey,
      long duplicateKeyCount,
      long invalidEntryCount) {
    public boolean canVote() {
      return participation.equals(Optional.of(Participation.VOTING));
    }
  }

  public BoardStatus {
    peers = List.copyOf(peers);
  }

  public BoardStatus withoutReadiness() {
    return new BoardStatus(
        participation,
        false,
        height,
        round,
        leaderIndex,
        logSize,
        certifiedSize,
        lastTickMillis,
        pendingEntryCount,
        isDiskIntact,
        fsyncMillis,
        isSlow,
        peers);
  }
}
