package org.mixvote.crypto.bayergroth;

import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** The sizes {@code N}, {@code m}, {@code n} and {@code r} of a proof (section 2). */
public final class ProofDimensions {
  public static final int RECORD_SIZE = 32;
  public static final int MAXIMUM_BALLOT_COUNT = 1 << 26;
  public static final int MAXIMUM_ROUND_LIMIT = 6;

  static final int MAXIMUM_ROW_COUNT = 1 << MAXIMUM_ROUND_LIMIT;

  private final int ballotCount;
  private final int rowCount;
  private final int roundCount;

  private ProofDimensions(int ballotCount, int rowCount, int roundCount) {
    this.ballotCount = ballotCount;
    this.rowCount = rowCount;
    this.roundCount = roundCount;
  }

  public static ProofDimensions derive(int ballotCount, int roundLimit) {
    if (ballotCount < 1 || ballotCount > MAXIMUM_BALLOT_COUNT) {
      throw new IllegalArgumentException(
          "ballotCount " + ballotCount + " is outside 1.." + MAXIMUM_BALLOT_COUNT);
    }
    if (roundLimit < 0 || roundLimit > MAXIMUM_ROUND_LIMIT) {
      throw new IllegalArgumentException(
          "roundLimit " + roundLimit + " is outside 0.." + MAXIMUM_ROUND_LIMIT);
    }
    int rowCount = 1;
    while (rowCount < MAXIMUM_ROW_COUNT && rowCount * rowCount < ballotCount) {
      rowCount *= 2;
    }
    return new ProofDimensions(
        ballotCount, rowCount, Math.min(roundLimit, Integer.numberOfTrailingZeros(rowCount)));
  }

  /** Returns {@code N}. */
  public int getBallotCount() {
    return ballotCount;
  }

  /** Returns the number of records of {@link #RECORD_SIZE} bytes in the proof's blob. */
  public int getRecordCount() {
    return Math.toIntExact(Math.ceilDiv(getFieldByteCount(), RECORD_SIZE));
  }

  /** Returns {@code m}. */
  int getRowCount() {
    return rowCount;
  }

  /** Returns {@code n}. */
  int getColumnCount() {
    return Math.max(2, Math.ceilDiv(ballotCount, rowCount));
  }

  /** Returns {@code r}. */
  int getRoundCount() {
    return roundCount;
  }

  /** Returns {@code M}. */
  int getPaddedCount() {
    return rowCount * getColumnCount();
  }

  int getBlockCount() {
    return 1 << roundCount;
  }

  /** Returns {@code l}. */
  int getBlockRowCount() {
    return rowCount >> roundCount;
  }

  /** Returns {@code l·n}. */
  int getBlockSize() {
    return getPaddedCount() >> roundCount;
  }

  /** Returns the size of the proof without its padding (section 5). */
  long getFieldByteCount() {
    long m = rowCount;
    long n = getColumnCount();
    long l = getBlockRowCount();
    long pointCount = 2 * m + 6L * roundCount + l + 6 + (m > 1 ? 3 * m + 1 : 0);
    long scalarCount = (2 + l) * n + l + 3 + (m > 1 ? 2 * n + 3 : 0);
    return Point.BYTE_COUNT * pointCount + Scalar.BYTE_COUNT * scalarCount;
  }
}
