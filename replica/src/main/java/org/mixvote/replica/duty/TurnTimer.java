package org.mixvote.replica.duty;

import java.util.OptionalLong;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.state.cascade.Lease;

/**
 * Measures the live lease's turn on this replica's monotonic clock, which no leader can advance.
 */
final class TurnTimer {
  private final long singleLeaderGapMs;
  private final long coalitionGapMs;
  private final long recentViewAgeMs;
  private final long minimumReplicaTurnMs;
  private int leaseNumber = -1;
  private long startTimeMs;
  private long viewTimeMs;
  private boolean hasRestarted;

  TurnTimer(Timeouts timeouts, int faultCount, long minimumReplicaTurnMs) {
    this.minimumReplicaTurnMs = minimumReplicaTurnMs;
    singleLeaderGapMs = timeouts.computeBlockGapMs(0);
    recentViewAgeMs = 2 * timeouts.tickIntervalMs();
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

  long getTurnMs(Lease lease) {
    return Math.max(lease.durationMs(), lease.holder().isMixer() ? 0 : minimumReplicaTurnMs);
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
    return startTimeMs + getTurnMs(lease) + (hasShuffle ? coalitionGapMs : 0);
  }

  /**
   * Returns that time if the last view is recent then. A turn can end between two ticks, but only a
   * recent view shows that the quorum is intact.
   */
  OptionalLong findImminentOverdueTimeMs(Lease lease, boolean hasShuffle) {
    long timeMs = getOverdueTimeMs(lease, hasShuffle);
    return timeMs - viewTimeMs <= recentViewAgeMs ? OptionalLong.of(timeMs) : OptionalLong.empty();
  }
}
