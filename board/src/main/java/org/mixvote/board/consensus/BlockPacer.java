package org.mixvote.board.consensus;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.OptionalLong;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.mempool.ForwardReceiver;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.StateMachine;

/**
 * Decides when a leader proposes. Each block costs every replica the same signatures, messages and
 * fsyncs, so when congestion makes heights slow, the leader pauses between them and the blocks grow
 * (journal/decisions/casting.md).
 */
final class BlockPacer {
  private static final int PAUSE_PER_EXCESS_DURATION = 3;

  /**
   * Once two successive blocks hold this fraction of a full one, the fixed costs no longer justify
   * a pause.
   */
  private static final int EFFICIENT_BLOCK_DIVISOR = 4;

  /** Fewer entries than this are no load, but trustees' messages on which the count waits. */
  private static final int MINIMUM_LOAD_ENTRY_COUNT = 16;

  /** The shortest of this many heights counts, so that one late height causes no pause. */
  private static final int RECENT_HEIGHT_COUNT = 3;

  /** The baseline rises by 1 ms in this time, and so follows a network that has become slower. */
  private static final long BASELINE_DRIFT_MILLIS = 1000;

  private final ReplicaContext context;
  private final StateMachine stateMachine;
  private final Mempool mempool;
  private final ForwardReceiver forwardReceiver;
  private final RoundTimer timer;
  private final Deque<Long> recentDurationsMillis = new ArrayDeque<>();
  private long baselineMillis = Integer.MAX_VALUE;
  private long baselineTimeMillis;
  private long pauseMillis;
  private long lastProposalMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  private int lastEntryCount;
  private boolean hasProposed;
  private int startedRound = VoteStatement.NO_ROUND;
  private long roundStartMillis;

  BlockPacer(
      ReplicaContext context,
      StateMachine stateMachine,
      Mempool mempool,
      ForwardReceiver forwardReceiver,
      RoundTimer timer) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.mempool = mempool;
    this.forwardReceiver = forwardReceiver;
    this.timer = timer;
  }

  /** Returns whether this replica, which leads {@code round}, should propose now. */
  boolean pollProposalTime(int round) {
    if (round != startedRound) {
      startedRound = round;
      roundStartMillis = context.getNowMillis();
    }
    long dueMillis =
        roundStartMillis
            + Math.min(computeDelayMillis(round), timer.getMaximumProposalDelayMillis());
    if (round == 0) {
      dueMillis = Math.max(dueMillis, computeEarliestProposalMillis());
    }
    return context.getNowMillis() >= dueMillis || context.pollDeadline(dueMillis);
  }

  void onProposalSent(Block block) {
    lastEntryCount = block.getEntries().size();
    lastProposalMillis = context.getNowMillis();
    hasProposed = true;
  }

  void onHeightDecided() {
    if (hasProposed) {
      recordDuration(context.getNowMillis() - lastProposalMillis);
    }
    hasProposed = false;
    startedRound = VoteStatement.NO_ROUND;
  }

  private long computeEarliestProposalMillis() {
    long busyMillis = lastProposalMillis + context.getLimits().blockIntervalMillis();
    if (mempool.getEntryCount() > 0) {
      return busyMillis;
    }
    long idleMillis = lastProposalMillis + context.getTimeouts().tickIntervalMillis();
    OptionalLong transitionMillis = stateMachine.findTransitionTimeMillis();
    if (transitionMillis.isEmpty()) {
      return idleMillis;
    }
    long remainingMillis = transitionMillis.getAsLong() - context.getHost().getWallTimeMillis();
    return Math.min(idleMillis, Math.max(busyMillis, context.getNowMillis() + remainingMillis));
  }

  private long computeDelayMillis(int round) {
    int blockEntryCount = context.getLimits().blockEntryCount();
    // To the followers, a block without the entries that they sent long ago is censorship.
    if (mempool.getEntryCount() < blockEntryCount && forwardReceiver.isBacklogged()) {
      return Long.MAX_VALUE;
    }
    int entryCount = lastEntryCount + mempool.getEntryCount();
    boolean isInefficient =
        entryCount >= MINIMUM_LOAD_ENTRY_COUNT
            && entryCount < blockEntryCount / EFFICIENT_BLOCK_DIVISOR;
    return round == 0 && isInefficient ? pauseMillis : 0;
  }

  /** The baseline is the duration of an uncongested height, which is mostly network delay. */
  private void recordDuration(long durationMillis) {
    long nowMillis = context.getNowMillis();
    long expectedMillis = baselineMillis + (nowMillis - baselineTimeMillis) / BASELINE_DRIFT_MILLIS;
    if (durationMillis < expectedMillis) {
      baselineMillis = durationMillis;
      baselineTimeMillis = nowMillis;
    }
    recentDurationsMillis.addLast(durationMillis);
    if (recentDurationsMillis.size() > RECENT_HEIGHT_COUNT) {
      recentDurationsMillis.removeFirst();
    }
    long excessMillis =
        Collections.min(recentDurationsMillis)
            - expectedMillis
            - 2 * context.getLimits().blockIntervalMillis();
    pauseMillis = PAUSE_PER_EXCESS_DURATION * Math.max(0, excessMillis);
  }
}
