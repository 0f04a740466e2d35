package org.mixvote.rehearsal.load;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Decides, without I/O, which row to send next. Voters are independent. One voter's rows go in file
 * order, a cast or roll change waits until the previous one has resolved, and no row passes a
 * pending change. Late rows wait for the close.
 */
final class RowScheduler {
  private final RowPlan plan;
  private final int[] rowsByDueTime;
  private final BitSet votersWithPendingCast = new BitSet();
  private final BitSet votersWithPendingChange = new BitSet();
  private final Map<Integer, Queue<Integer>> blockedRowsByVoter = new HashMap<>();
  private final Queue<Integer> releasedRows = new ArrayDeque<>();
  private int dueRowCount;
  private long unresolvedTimelyRowCount;
  private boolean pollsClosed;

  RowScheduler(RowPlan plan) {
    this.plan = plan;
    rowsByDueTime =
        RowPlan.sortRows(IntStream.range(0, plan.getWorkload().getRowCount()), plan::getDueTimeMs);
    unresolvedTimelyRowCount =
        Arrays.stream(rowsByDueTime)
            .filter(row -> !plan.isResend(row) && !plan.isLate(row))
            .count();
  }

  /** Removes and returns a row that may be sent at {@code timeMs}. */
  OptionalInt pollRow(long timeMs) {
    while (releasedRows.isEmpty() && getNextDueTimeMs() <= timeMs) {
      int row = rowsByDueTime[dueRowCount++];
      int voter = plan.getWorkload().getVoter(row);
      blockedRowsByVoter.computeIfAbsent(voter, _ -> new ArrayDeque<>(1)).add(row);
      releaseRows(voter);
    }
    return releasedRows.isEmpty() ? OptionalInt.empty() : OptionalInt.of(releasedRows.remove());
  }

  /** Returns when the next row falls due, or {@link Long#MAX_VALUE} if time releases none. */
  long getNextDueTimeMs() {
    if (dueRowCount == rowsByDueTime.length) {
      return Long.MAX_VALUE;
    }
    int row = rowsByDueTime[dueRowCount];
    return plan.isLate(row) && !pollsClosed ? Long.MAX_VALUE : plan.getDueTimeMs(row);
  }

  /** Records that a cast or a roll change has a receipt or a final refusal. */
  void resolveRow(int rowIndex) {
    int voter = plan.getWorkload().getVoter(rowIndex);
    votersWithPendingCast.clear(voter);
    votersWithPendingChange.clear(voter);
    unresolvedTimelyRowCount -= plan.isLate(rowIndex) ? 0 : 1;
    releaseRows(voter);
  }

  boolean canClosePolls(long timeMs) {
    return unresolvedTimelyRowCount == 0
        && timeMs >= plan.getWorkload().getElection().closeTimeMs();
  }

  void markPollsClosed() {
    pollsClosed = true;
  }

  private void releaseRows(int voter) {
    Queue<Integer> rows = blockedRowsByVoter.get(voter);
    while (rows != null && !rows.isEmpty()) {
      int row = rows.element();
      if (votersWithPendingChange.get(voter)
          || (votersWithPendingCast.get(voter) && !plan.isResend(row))) {
        return;
      }
      if (!plan.isResend(row)) {
        (plan.isCast(row) ? votersWithPendingCast : votersWithPendingChange).set(voter);
      }
      releasedRows.add(rows.remove());
    }
    blockedRowsByVoter.remove(voter);
  }
}
