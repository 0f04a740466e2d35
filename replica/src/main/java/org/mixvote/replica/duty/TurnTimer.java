package org.mixvote.replica.duty;

import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.state.cascade.Lease;

/**
 * Measures the live lease's turn on this replica's monotonic clock, which no leader can advance.
 */
final class TurnTimer {
  private final long singleLeaderGapMs;
  private final long coalitionGapMs;
  private int leaseNumber = -1;
  private long startTimeMs;
  private long viewTimeMs;
  private boolean hasRestarted;

  TurnTimer(Timeouts timeouts, int faultCount) {
    singleLeaderGapMs = timeouts.computeBlockGapMs(0);
    coalitionGapMs = timeouts.computeBlockGapMs(faultCount);
  }

  /**
   * Records a new certified view in which {@code lease} is live. A gap between views means a lost
   * quorum and restarts the turn; one that f leaders can cause does so only once for a lease.
   */
  void recordView(Lease lease, long timeMs) {
    if (lease.number() != leaseNumber) {
      leaseNumber = lease.number();
      startTimeMs = timeMs;
      hasRestarted = false;
    } else if (timeMs - viewTimeMs > (hasRestarted ? coalitionGapMs : singleLeaderGapMs)) {
      startTimeMs = timeMs;
      hasRestarted = true;
    }
    viewTimeMs = timeMs;
  }

  /** Starts the live lease's turn again at the last view. */
  void restartTurn() {
    startTimeMs = viewTimeMs;
  }

  /**
   * Returns when {@code lease} is overdue. With {@code hasShuffle}, that includes the longest time
   * for which leaders can censor the shuffle.
   */
  long getOverdueTimeMs(Lease lease, boolean hasShuffle) {
    return startTimeMs + lease.durationMs() + (hasShuffle ? coalitionGapMs : 0);
  }
}
