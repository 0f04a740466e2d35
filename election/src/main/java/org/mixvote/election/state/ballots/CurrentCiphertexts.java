package org.mixvote.election.state.ballots;

import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.election.state.collection.RecordPages;
import org.mixvote.math.Point;

/**
 * Each voter's current ciphertext. A roll index gets the next row with its first ballot, so it
 * takes only 4 bytes until then.
 */
final class CurrentCiphertexts {
  static final int NO_ROW = -1;

  private static final int PRELOAD_ROW_COUNT = 128;

  /** The row plus 1, or 0, by roll index. */
  private final int[] rowNumbers;

  private final RecordPages rows;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int preloadedSum;

  CurrentCiphertexts(int rollSize) {
    rowNumbers = new int[rollSize];
    rows = new RecordPages(Ciphertext.BYTE_COUNT, rollSize);
  }

  int getRowCount() {
    return rows.getSize();
  }

  /** Returns the row of {@code rollIndex}, or {@link #NO_ROW}. */
  int findRow(int rollIndex) {
    return rowNumbers[rollIndex] - 1;
  }

  int addRow(int rollIndex) {
    int row = rows.addRecord();
    rowNumbers[rollIndex] = row + 1;
    return row;
  }

  void writeCiphertext(int row, byte[] source, int sourceOffset) {
    rows.writeBytes(row, source, sourceOffset, Ciphertext.BYTE_COUNT);
  }

  /** See {@link RecordPages#preloadRecord}. */
  int preloadRow(int row) {
    return rows.preloadRecord(row);
  }

  byte[] readCiphertext(int row) {
    byte[] bytes = new byte[Ciphertext.BYTE_COUNT];
    rows.readBytes(row, 0, bytes, 0, bytes.length);
    return bytes;
  }

  void copyPoint(int row, int pointIndex, byte[] target, int targetOffset) {
    rows.readBytes(row, pointIndex * Point.BYTE_COUNT, target, targetOffset, Point.BYTE_COUNT);
  }

  /** Copies point {@code pointIndex} of each of {@code rollIndexes}, which must have a ballot. */
  void copyPoints(int[] rollIndexes, int pointIndex, byte[] target, int targetOffset) {
    int sum = 0;
    for (int from = 0; from < rollIndexes.length; from += PRELOAD_ROW_COUNT) {
      int to = Math.min(rollIndexes.length, from + PRELOAD_ROW_COUNT);
      for (int index = from; index < to; index++) {
        sum +=
            rows.preloadBytes(
                findRow(rollIndexes[index]), pointIndex * Point.BYTE_COUNT, Point.BYTE_COUNT);
      }
      for (int index = from; index < to; index++) {
        copyPoint(
            findRow(rollIndexes[index]),
            pointIndex,
            target,
            targetOffset + index * Point.BYTE_COUNT);
      }
    }
    preloadedSum = sum;
  }
}
