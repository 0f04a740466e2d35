package org.mixvote.rehearsal.load;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.rehearsal.workload.Action;
import org.mixvote.rehearsal.workload.Workload;

/**
 * What follows from a workload alone: when each row is due, which ballot it sends, and which
 * ballots a correct board saves and counts. A ballot is identified by the index of its cast row.
 */
public final class RowPlan {
  static final int NO_ROW = -1;

  private final Workload workload;
  private final IntPredicate missesClose;
  private final int[] dueTimesMs;
  private final int[] ballotRows;
  private final int[] replacedRows;
  private final int[] countedRowsByVoter;

  public RowPlan(Workload workload) {
    this(workload, _ -> false);
  }

  /** {@code missesClose} selects the late rows of a workload with a scheduled close. */
  RowPlan(Workload workload, IntPredicate missesClose) {
    this.workload = workload;
    this.missesClose = missesClose;
    int rollSize = workload.getElection().rollSize();
    dueTimesMs = new int[workload.getRowCount()];
    ballotRows = new int[workload.getRowCount()];
    replacedRows = new int[workload.getRowCount()];
    countedRowsByVoter = createRowTable(rollSize);
    int[] firstCastRows = createRowTable(rollSize);
    int[] latestCastRows = createRowTable(rollSize);
    int[] latestTimesMs = new int[rollSize];
    for (int rowIndex = 0; rowIndex < workload.getRowCount(); rowIndex++) {
      int voter = workload.getVoter(rowIndex);
      latestTimesMs[voter] = Math.max(latestTimesMs[voter], workload.getTimeMs(rowIndex));
      dueTimesMs[rowIndex] = latestTimesMs[voter];
      replacedRows[rowIndex] = countedRowsByVoter[voter];
      if (isCast(rowIndex)) {
        latestCastRows[voter] = rowIndex;
        firstCastRows[voter] = firstCastRows[voter] == NO_ROW ? rowIndex : firstCastRows[voter];
        countedRowsByVoter[voter] = shouldBeSaved(rowIndex) ? rowIndex : countedRowsByVoter[voter];
      }
      boolean isReplay = workload.getAction(rowIndex) == Action.REPLAY;
      ballotRows[rowIndex] = isReplay ? firstCastRows[voter] : latestCastRows[voter];
    }
  }

  public Workload getWorkload() {
    return workload;
  }

  public IntStream streamCastRows() {
    return IntStream.range(0, workload.getRowCount()).filter(this::isCast);
  }

  /** Returns the ballots that must enter the tally, in roll order. */
  public IntStream streamCountedRows() {
    return Arrays.stream(countedRowsByVoter).filter(rowIndex -> rowIndex != NO_ROW);
  }

  public boolean shouldBeSaved(int castRow) {
    return !isLate(castRow)
        && (workload.getElection().revotingAllowed() || replacedRows[castRow] == NO_ROW);
  }

  public boolean shouldBeCounted(int castRow) {
    return countedRowsByVoter[workload.getVoter(castRow)] == castRow;
  }

  /** Sorts row indexes by a non-negative key, then by index, without boxing them. */
  public static int[] sortRows(IntStream rowIndexes, IntUnaryOperator key) {
    return rowIndexes
        .mapToLong(rowIndex -> ((long) key.applyAsInt(rowIndex) << Integer.SIZE) | rowIndex)
        .sorted()
        .mapToInt(packed -> (int) packed)
        .toArray();
  }

  boolean isCast(int rowIndex) {
    return workload.getAction(rowIndex) == Action.CAST;
  }

  /** Returns the row's time, delayed where that keeps its voter's rows in file order. */
  int getDueTimeMs(int rowIndex) {
    return dueTimesMs[rowIndex];
  }

  boolean isLate(int rowIndex) {
    return workload.getElection().scheduledClose()
        ? missesClose.test(rowIndex)
        : dueTimesMs[rowIndex] >= workload.getElection().closeTimeMs();
  }

  /** Returns the cast row whose bytes {@code rowIndex} sends. */
  int getBallotRow(int rowIndex) {
    return ballotRows[rowIndex];
  }

  /** Returns the voter's current ballot when {@code castRow} is sent, or {@link #NO_ROW}. */
  int getReplacedRow(int castRow) {
    return replacedRows[castRow];
  }

  private static int[] createRowTable(int size) {
    int[] table = new int[size];
    Arrays.fill(table, NO_ROW);
    return table;
  }
}
