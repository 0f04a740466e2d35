package org.mixvote.replica.api;

import java.util.Optional;
import org.mixvote.board.Board;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * Tracks whether the certified log holds the outcome. No later entry changes a ballot, a credential
 * or the result, so such a log is served without a quorum or a recent tick.
 */
public final class FinalLog {
  private volatile long outcomeLogSize = Long.MAX_VALUE;
  private volatile Optional<ElectionSnapshot> lastSnapshotBeforeOutcome = Optional.empty();

  /** Records the state after a block. One thread calls this, in log order. */
  public void recordSnapshot(ElectionSnapshot snapshot) {
    if (snapshot.getOutcome().isEmpty()) {
      lastSnapshotBeforeOutcome = Optional.of(snapshot);
    } else if (snapshot.logSize() < outcomeLogSize) {
      outcomeLogSize = snapshot.logSize();
    }
  }

  public boolean isCertified(Board board) {
    return getCertifiedSize(board) >= outcomeLogSize;
  }

  /**
   * Returns the state to report in a status. It withholds an outcome until its checkpoint is
   * certified and durable, so a replica that has reported one can serve it after any restart.
   */
  public ElectionSnapshot selectReportedSnapshot(Board board, ElectionSnapshot applied) {
    return applied.getOutcome().isEmpty() || isCertified(board)
        ? applied
        : lastSnapshotBeforeOutcome.orElse(applied);
  }

  /**
   * Returns the log size to name in a statement about the state at {@code appliedLogSize}. Without
   * a quorum the last decided block may never be certified, so a final statement does not await it.
   */
  long getStatementLogSize(Board board, long appliedLogSize) {
    return isCertified(board) ? Math.min(appliedLogSize, getCertifiedSize(board)) : appliedLogSize;
  }

  private static long getCertifiedSize(Board board) {
    return board.getCertifiedCheckpoint().map(CertifiedCheckpoint::getSize).orElse(0L);
  }
}
