package org.mixvote.rehearsal.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.election.state.ballots.BallotBox;
import org.mixvote.rehearsal.workload.Action;
import org.mixvote.rehearsal.workload.Workload;

/**
 * What follows from a workload alone: when each row is due, which entry it sends, and which entries
 * a correct board saves and counts. An entry is identified by the first row that sends it.
 */
public final class RowPlan {
  static final int NO_ROW = -1;

  private final Workload workload;
  private final IntPredicate missesClose;
  private final int[] dueTimesMs;
  private final int[] entryRows;
  private final int[] replacedRows;
  private final int[] countedRowsByVoter;
  private final byte[] reissueCounts;
  private final BitSet rowsAfterRevocation = new BitSet();

  public RowPlan(Workload workload) {
    this(workload, _ -> false);
  }

  /** {@code missesClose} selects the late rows of a workload with a scheduled close. */
  RowPlan(Workload workload, IntPredicate missesClose) {
    this.workload = workload;
    this.missesClose = missesClose;
    int rollSize = workload.getElection().rollSize();
    dueTimesMs = new int[workload.getRowCount()];
    entryRows = new int[workload.getRowCount()];
    replacedRows = new int[workload.getRowCount()];
    countedRowsByVoter = createRowTable(rollSize);
    int[] firstCastRows = createRowTable(rollSize);
    int[] latestCastRows = createRowTable(rollSize);
    reissueCounts = new byte[workload.getRowCount()];
    byte[] reissueCountsByVoter = new byte[rollSize];
    Map<Integer, Integer> revocationRowsByVoter = new HashMap<>();
    int[] latestTimesMs = new int[rollSize];
    for (int rowIndex = 0; rowIndex < workload.getRowCount(); rowIndex++) {
      int voter = workload.getVoter(rowIndex);
      latestTimesMs[voter] = Math.max(latestTimesMs[voter], workload.getTimeMs(rowIndex));
      dueTimesMs[rowIndex] = latestTimesMs[voter];
      replacedRows[rowIndex] = countedRowsByVoter[voter];
      reissueCounts[rowIndex] = reissueCountsByVoter[voter];
      rowsAfterRevocation.set(rowIndex, revocationRowsByVoter.containsKey(voter));
      Action action = workload.getAction(rowIndex);
      if (action == Action.REVOKE && shouldBeSaved(rowIndex)) {
        revocationRowsByVoter.put(voter, rowIndex);
      }
      if (action == Action.REISSUE && shouldBeSaved(rowIndex)) {
        reissueCountsByVoter[voter]++;
      }
      if (isCast(rowIndex)) {
        latestCastRows[voter] = rowIndex;
        firstCastRows[voter] = firstCastRows[voter] == NO_ROW ? rowIndex : firstCastRows[voter];
        countedRowsByVoter[voter] = shouldBeSaved(rowIndex) ? rowIndex : countedRowsByVoter[voter];
      }
      entryRows[rowIndex] =
          switch (action) {
            case CAST, REISSUE -> rowIndex;
            case RETRY -> latestCastRows[voter];
            case REPLAY -> firstCastRows[voter];
            case REVOKE -> revocationRowsByVoter.getOrDefault(voter, rowIndex);
          };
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

  /** Tells whether a correct board logs the new entry of a cast or a roll change. */
  public boolean shouldBeSaved(int rowIndex) {
    boolean hasBallot = replacedRows[rowIndex] != NO_ROW;
    return !isLate(rowIndex)
        && !rowsAfterRevocation.get(rowIndex)
        && switch (workload.getAction(rowIndex)) {
          case CAST, RETRY, REPLAY -> workload.getElection().revotingAllowed() || !hasBallot;
          case REVOKE -> !hasBallot;
          case REISSUE -> reissueCounts[rowIndex] < BallotBox.MAXIMUM_REISSUE_COUNT;
        };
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

  boolean isRollChange(int rowIndex) {
    return workload.getAction(rowIndex).isRollChange();
  }

  boolean isResend(int rowIndex) {
    return workload.getAction(rowIndex).isResend();
  }

  IntStream streamChangeRows() {
    return IntStream.range(0, workload.getRowCount()).filter(this::isRollChange);
  }

  /** Returns the number of the voter's reissues that take effect before the row. */
  int getReissueCount(int rowIndex) {
    return reissueCounts[rowIndex];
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

  /** Returns the first row that sends the bytes of {@code rowIndex}. */
  int getEntryRow(int rowIndex) {
    return entryRows[rowIndex];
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
