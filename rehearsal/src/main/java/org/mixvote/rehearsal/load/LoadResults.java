package org.mixvote.rehearsal.load;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.SavedBallot;
import org.mixvote.common.Hash;
import org.mixvote.election.state.rejection.RejectionCode;

/** The final outcome of each row, and the latency of the casts that were saved. */
public final class LoadResults {
  private static final long UNCONFIRMED = -1;
  private static final long REFUSED = -2;

  /** A receipt has over 1 KB, so only these fields outlive its verification. */
  private record ReceiptFields(int getRollIndex, Hash getBallotHash, long getLogIndex)
      implements SavedBallot {
    @Override
    public Optional<BallotReceipt> findReceipt() {
      return Optional.empty();
    }
  }

  private final BitSet rowsRefusedAsClosed = new BitSet();
  private final long[] logIndexes;
  private final MemorySegment ballotHashes;
  private final Histogram latencyMicros = new Histogram(/* numberOfSignificantValueDigits= */ 3);

  private RowPlan plan;

  LoadResults(RowPlan plan) {
    this.plan = plan;
    logIndexes = new long[plan.getWorkload().getRowCount()];
    ballotHashes =
        MemorySegment.ofArray(new long[logIndexes.length * (Hash.BYTE_COUNT / Long.BYTES)]);
    Arrays.fill(logIndexes, UNCONFIRMED);
  }

  /** Returns the plan, in which the rows that missed a scheduled close are late. */
  public RowPlan getPlan() {
    return plan;
  }

  public boolean isSaved(int rowIndex) {
    return logIndexes[rowIndex] >= 0;
  }

  /** Returns what the receipt of a saved cast proved. */
  public SavedBallot getSavedBallot(int castRow) {
    return new ReceiptFields(
        plan.getWorkload().getVoter(castRow),
        Hash.fromBytes(getHashSlot(castRow).toArray(ValueLayout.JAVA_BYTE)),
        logIndexes[castRow]);
  }

  public boolean isRefused(int rowIndex) {
    return logIndexes[rowIndex] == REFUSED;
  }

  /**
   * Returns whether the row got a wrong answer: an entry that was saved or refused against the
   * rules, or a resent one whose answer differs from the first.
   */
  public boolean hasWrongOutcome(int rowIndex) {
    return plan.getEntryRow(rowIndex) == rowIndex
        ? isSaved(rowIndex) != plan.shouldBeSaved(rowIndex)
        : logIndexes[rowIndex] != logIndexes[plan.getEntryRow(rowIndex)];
  }

  /** Returns a percentile of the time from a cast's scheduled time to its verified receipt. */
  public double getLatencyMs(double percentile) {
    return Math.round(latencyMicros.getValueAtPercentile(percentile) / 100.0) / 10.0;
  }

  /** Returns the number of rows that were refused because polls had closed. */
  public int getLateRowCount() {
    return rowsRefusedAsClosed.cardinality();
  }

  /** Must follow the last outcome of a workload with a scheduled close. */
  void markLateRows() {
    plan = new RowPlan(plan.getWorkload(), rowsRefusedAsClosed::get);
  }

  long getSavedCastCount() {
    return latencyMicros.getTotalCount();
  }

  void recordChangeOutcome(int rowIndex, ChangeOutcome outcome) {
    logIndexes[rowIndex] =
        outcome instanceof ChangeOutcome.Saved saved ? saved.receipt().getIndex() : REFUSED;
    if (outcome instanceof ChangeOutcome.Refused refused
        && refused.codes().contains(RejectionCode.POLLS_CLOSED.getName())) {
      rowsRefusedAsClosed.set(rowIndex);
    }
  }

  void recordFinalOutcome(int rowIndex, long timeMicros, CastOutcome outcome) {
    logIndexes[rowIndex] =
        outcome instanceof CastOutcome.Saved saved ? saved.receipt().getLogIndex() : REFUSED;
    if (outcome instanceof CastOutcome.Refused refused
        && refused.code().equals(RejectionCode.POLLS_CLOSED.getName())) {
      rowsRefusedAsClosed.set(rowIndex);
    }
    if (plan.isCast(rowIndex) && outcome instanceof CastOutcome.Saved saved) {
      saved.receipt().requireRollIndex(plan.getWorkload().getVoter(rowIndex));
      getHashSlot(rowIndex)
          .copyFrom(MemorySegment.ofArray(saved.receipt().getBallotHash().toBytes()));
      latencyMicros.recordValue(timeMicros - 1000L * plan.getWorkload().getTimeMs(rowIndex));
    }
  }

  private MemorySegment getHashSlot(int castRow) {
    return ballotHashes.asSlice((long) castRow * Hash.BYTE_COUNT, Hash.BYTE_COUNT);
  }
}
