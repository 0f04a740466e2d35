package org.mixvote.board.health;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.EntryBatch;

/**
 * Judges the leader of round 0 by how long valid entries wait after this replica has sent them to
 * it, against what a quorum's disks and links allow (journal/decisions/slow-leaders.md).
 */
public final class LeaderMonitor {
  /** An entry waits for the height in progress and for its own; the third is the margin. */
  private static final int HEIGHT_COUNT_PER_WAIT = 3;

  private static final int MARGIN_DIVISOR = 10;

  /** Entries may wait too long for one part in this many of the time. */
  private static final int TOLERANCE_DIVISOR = 100;

  /** The cap on the excess, in allowed waits. It ends a suspicion soon after its cause. */
  private static final double MAXIMUM_EXCESS = 1.25;

  private final ReplicaContext context;
  private final LongSupplier heightMillis;
  private final LeaderHistory history;
  private int leaderIndex;
  private long tenureStartMillis;
  private long lastDecisionMillis;
  private long lastVerificationMillis;
  private double excessMillis;
  private boolean isSuspected;

  /** {@code heightMillis} is the duration of a height that a quorum's disks and links allow. */
  public LeaderMonitor(ReplicaContext context, LongSupplier heightMillis, int leaderIndex) {
    this.context = context;
    this.heightMillis = heightMillis;
    this.history = new LeaderHistory(context);
    this.leaderIndex = leaderIndex;
  }

  /**
   * Records a decided block.
   *
   * @param oldestSendMillis when this replica sent the oldest entry that is in the block, or is
   *     still pending and valid; {@link Long#MAX_VALUE} if there is none
   * @param verificationMillis this replica's own time for the block, which is not the leader's
   */
  public void recordBlock(Block block, long oldestSendMillis, long verificationMillis) {
    long nowMillis = context.getNowMillis();
    excessMillis =
        Math.max(0, excessMillis - (double) (nowMillis - lastDecisionMillis) / TOLERANCE_DIVISOR);
    if (block.getAuthorIndex() != leaderIndex) {
      leaderIndex = block.getAuthorIndex();
      tenureStartMillis = nowMillis;
      excessMillis = 0;
    } else if (oldestSendMillis != Long.MAX_VALUE && leaderIndex != context.getReplicaIndex()) {
      // Behind a full block, entries wait for the backlog, so only this height counts.
      boolean isFull = EntryBatch.isFull(block.getEntries(), context.getLimits().blockEntryCount());
      long startMillis =
          Math.max(oldestSendMillis, isFull ? lastDecisionMillis : tenureStartMillis);
      long ownMillis = verificationMillis + lastVerificationMillis;
      recordWait(nowMillis - startMillis - ownMillis - context.estimateTransferMillis(block));
    }
    isSuspected = excessMillis > getAllowedWaitMillis();
    lastDecisionMillis = nowMillis;
    lastVerificationMillis = verificationMillis;
  }

  public Optional<Integer> findSuspectedLeader() {
    return isSuspected ? Optional.of(leaderIndex) : Optional.empty();
  }

  public long getAllowedWaitMillis() {
    return Math.max(computeMeasuredWaitMillis(), history.computeLimitMillis());
  }

  private void recordWait(long waitMillis) {
    history.recordHeight(waitMillis <= computeMeasuredWaitMillis());
    long allowedMillis = getAllowedWaitMillis();
    if (waitMillis > allowedMillis) {
      excessMillis =
          Math.min(excessMillis + waitMillis - allowedMillis, MAXIMUM_EXCESS * allowedMillis);
      if (excessMillis > allowedMillis) {
        history.recordSlowLeader(leaderIndex, waitMillis);
      }
    }
  }

  private long computeMeasuredWaitMillis() {
    return HEIGHT_COUNT_PER_WAIT
            * (heightMillis.getAsLong() + context.getLimits().blockIntervalMillis())
        + context.getTimeouts().roundTimeoutMillis() / MARGIN_DIVISOR;
  }
}
