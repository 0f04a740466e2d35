package org.mixvote.board.health;

import java.util.HashMap;
import java.util.Map;
import org.mixvote.board.environment.MovingMedian;
import org.mixvote.board.environment.ReplicaContext;

/**
 * Remembers how slow recent leaders were. Once f + 1 were slow, an honest one was, so the board
 * itself is slow. No f replicas can raise the result, or keep it from expiring.
 */
public final class LeaderHistory {
  /** A record lasts this many censorship timeouts. */
  private static final int EXPIRY_TIMEOUT_COUNT = 30;

  /** After this many without a slow height, the records no longer describe the board. */
  private static final int RECOVERY_TIMEOUT_COUNT = 3;

  private record SlowLeader(long durationMillis, long expiryMillis) {}

  private final ReplicaContext context;
  private final Map<Integer, SlowLeader> slowLeaders = new HashMap<>();
  private long timelySinceMillis = Long.MAX_VALUE;

  public LeaderHistory(ReplicaContext context) {
    this.context = context;
  }

  public void recordSlowLeader(int leaderIndex, long durationMillis) {
    long expiryMillis =
        context.getNowMillis()
            + EXPIRY_TIMEOUT_COUNT * context.getTimeouts().censorshipTimeoutMillis();
    removeExpiredRecords();
    slowLeaders.merge(
        leaderIndex,
        new SlowLeader(durationMillis, expiryMillis),
        (older, newer) -> older.durationMillis() > newer.durationMillis() ? older : newer);
    recordHeight(false);
  }

  /** {@code isTimely} says whether the height met the limit that applies without this history. */
  public void recordHeight(boolean isTimely) {
    timelySinceMillis =
        isTimely ? Math.min(timelySinceMillis, context.getNowMillis()) : Long.MAX_VALUE;
    if (context.getNowMillis() - timelySinceMillis
        >= RECOVERY_TIMEOUT_COUNT * context.getTimeouts().censorshipTimeoutMillis()) {
      slowLeaders.clear();
    }
  }

  /** Returns twice the duration that f + 1 recent leaders reached, or 0. */
  public long computeLimitMillis() {
    removeExpiredRecords();
    int rank = context.getIdentity().getWeakQuorumSize();
    return slowLeaders.size() < rank
        ? 0
        : 2
            * MovingMedian.selectLargest(
                slowLeaders.values().stream().mapToLong(SlowLeader::durationMillis), rank);
  }

  private void removeExpiredRecords() {
    slowLeaders.values().removeIf(leader -> leader.expiryMillis() <= context.getNowMillis());
  }
}
