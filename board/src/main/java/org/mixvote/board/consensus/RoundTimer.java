package org.mixvote.board.consensus;

import java.util.function.LongSupplier;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.health.LeaderHistory;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.BoardTimeouts;

/**
 * Computes round deadlines. The base timeout follows a quorum's disks and links, and the timeouts
 * that f + 1 recent leaders missed. So no leader can raise it by being slow.
 */
final class RoundTimer {
  private static final int DURATION_MULTIPLIER = 3;

  private final ReplicaContext context;
  private final Mempool mempool;
  private final LongSupplier heightMillis;
  private final LeaderHistory history;
  private int startedRound = VoteStatement.NO_ROUND;
  private long roundStartMillis;
  private long dueMillis = Long.MAX_VALUE;

  /** The time for which the timers of this height's earlier rounds ran. */
  private long failedMillis;

  /** {@code heightMillis} is the duration of a height that a quorum's disks and links allow. */
  RoundTimer(ReplicaContext context, Mempool mempool, LongSupplier heightMillis) {
    this.context = context;
    this.mempool = mempool;
    this.heightMillis = heightMillis;
    this.history = new LeaderHistory(context);
  }

  /**
   * Starts the timer at the first call for {@code round}, and returns whether it has expired. The
   * caller must then leave the round.
   *
   * @param workMillis the extension for the round's block
   */
  boolean pollExpiry(int round, int leaderIndex, long workMillis) {
    if (round != startedRound) {
      startedRound = round;
      roundStartMillis = context.getNowMillis();
    }
    dueMillis = workMillis + (round == 0 ? computeFirstProposalMillis() : roundStartMillis);
    if (!context.pollDeadline(dueMillis + computeTimeoutMillis())) {
      return false;
    }
    stopRound();
    history.recordSlowLeader(leaderIndex, failedMillis);
    return true;
  }

  /** Ends the running round, if any. Neither an early end nor a pause inflates later timeouts. */
  void stopRound() {
    failedMillis += Math.clamp(context.getNowMillis() - dueMillis, 0, computeTimeoutMillis());
    dueMillis = Long.MAX_VALUE;
  }

  long getRetransmissionIntervalMillis() {
    return Math.ceilDiv(computePacingMillis(), 2);
  }

  /** Returns how long a leader may delay a proposal and still expect a decision in its round. */
  long getMaximumProposalDelayMillis() {
    return computePacingMillis() / DURATION_MULTIPLIER;
  }

  void onHeightDecided() {
    stopRound();
    history.recordHeight(failedMillis < computeMeasuredMillis());
    failedMillis = 0;
    startedRound = VoteStatement.NO_ROUND;
  }

  private long computeFirstProposalMillis() {
    long idleMillis = roundStartMillis + context.getTimeouts().tickIntervalMillis();
    if (mempool.getEntryCount() == 0) {
      return idleMillis;
    }
    long pendingSinceMillis =
        Math.max(roundStartMillis, mempool.getPendingEntries().getFirst().getArrivalMillis());
    return Math.min(idleMillis, pendingSinceMillis + context.getLimits().blockIntervalMillis());
  }

  /**
   * Doubles per round up to the censorship timeout, and then grows by half, without a bound. Faster
   * growth would let faulty leaders multiply the length of a disturbance that has just ended.
   */
  private long computeTimeoutMillis() {
    long doubledMillis = Math.min(failedMillis, context.getTimeouts().censorshipTimeoutMillis());
    return Math.max(computeBaseMillis(), Math.max(doubledMillis, failedMillis / 2));
  }

  /** The cap on the history bounds the gap between ticks that f faulty leaders can cause. */
  private long computeBaseMillis() {
    return Math.max(
        computeMeasuredMillis(),
        Math.min(history.computeLimitMillis(), context.getTimeouts().censorshipTimeoutMillis()));
  }

  /** Faulty replicas can make the slowest honest one count, so the margin has the same cap. */
  private long computeMeasuredMillis() {
    BoardTimeouts timeouts = context.getTimeouts();
    long durationMillis = heightMillis.getAsLong();
    return Math.max(
        Math.max(timeouts.roundTimeoutMillis(), durationMillis),
        Math.min(DURATION_MULTIPLIER * durationMillis, timeouts.censorshipTimeoutMillis()));
  }

  private long computePacingMillis() {
    BoardTimeouts timeouts = context.getTimeouts();
    return Math.max(
        timeouts.roundTimeoutMillis(),
        Math.min(computeBaseMillis(), timeouts.getBroadcastAgeMillis()));
  }
}
