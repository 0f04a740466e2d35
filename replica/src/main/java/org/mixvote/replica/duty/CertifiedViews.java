package org.mixvote.replica.duty;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.ViewFeed;

/**
 * Withholds each snapshot of the replica's state from its trustee until a quorum has certified a
 * checkpoint that covers it. No call blocks the consensus thread.
 */
public final class CertifiedViews {
  /** Beyond this count the oldest snapshot is dropped, which only delays the trustee. */
  private static final int MAXIMUM_PENDING_SNAPSHOT_COUNT = 256;

  private final ViewFeed feed = new ViewFeed();
  private final NavigableMap<Long, ElectionSnapshot> pendingSnapshots = new TreeMap<>();
  private @Nullable CertifiedCheckpoint newestCheckpoint;

  /** Records the state after a decided block. */
  public synchronized void recordSnapshot(ElectionSnapshot snapshot) {
    pendingSnapshots.put(snapshot.logSize(), snapshot);
    if (pendingSnapshots.size() > MAXIMUM_PENDING_SNAPSHOT_COUNT) {
      pendingSnapshots.pollFirstEntry();
    }
    publishCoveredSnapshot();
  }

  /** Records a certified checkpoint of this replica's own log, unless a larger one is known. */
  public synchronized void recordCheckpoint(CertifiedCheckpoint checkpoint) {
    if (newestCheckpoint == null || checkpoint.getSize() >= newestCheckpoint.getSize()) {
      newestCheckpoint = checkpoint;
    }
    publishCoveredSnapshot();
  }

  BoardView awaitView(long knownLogSize) throws InterruptedException {
    return feed.awaitView(knownLogSize);
  }

  Hash getFirstEntryHash() {
    return feed.getFirstEntryHash();
  }

  private void publishCoveredSnapshot() {
    if (newestCheckpoint == null) {
      return;
    }
    NavigableMap<Long, ElectionSnapshot> covered =
        pendingSnapshots.headMap(newestCheckpoint.getSize(), true);
    if (!covered.isEmpty()) {
      feed.publishView(new BoardView(covered.lastEntry().getValue(), newestCheckpoint));
      covered.clear();
    }
  }
}
