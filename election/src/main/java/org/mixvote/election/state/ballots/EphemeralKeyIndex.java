package org.mixvote.election.state.ballots;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.mixvote.election.state.collection.RecordPages;
import org.mixvote.math.Point;

/**
 * Finds the first point of a current ciphertext, in 2 bytes for each roll index and 4 for each
 * voter. It is a chained hash table of rows with a fixed number of buckets, so it never rehashes.
 * Voters choose the points, but the hash function is universal, and its salts never leave the
 * process. Not thread-safe.
 */
final class EphemeralKeyIndex {
  /** After a restart, all rows are new. */
  private static final int MINIMUM_PARALLEL_ROW_COUNT = 1 << 14;

  private static final int WORD_COUNT = Point.BYTE_COUNT / Integer.BYTES;

  private final CurrentCiphertexts ciphertexts;
  private final long[] salts = new SecureRandom().longs(WORD_COUNT + 1).toArray();
  private final AtomicIntegerArray firstRowNumbers;
  private final RecordPages nextRows;

  EphemeralKeyIndex(CurrentCiphertexts ciphertexts, int rollSize) {
    this.ciphertexts = ciphertexts;
    firstRowNumbers = new AtomicIntegerArray(Math.ceilDiv(rollSize, 2));
    nextRows = new RecordPages(Integer.BYTES, rollSize);
  }

  boolean containsKey(byte[] key) {
    linkNewRows();
    int row = getFirstRow(computeBucket(key));
    while (row != CurrentCiphertexts.NO_ROW && !Arrays.equals(key, readKey(row))) {
      row = getNextRow(row);
    }
    return row != CurrentCiphertexts.NO_ROW;
  }

  /** Writes the ciphertext of {@code row}, and indexes its key in place of the former one. */
  void writeCiphertext(int row, byte[] ciphertextBytes) {
    boolean isLinked = row < nextRows.getSize();
    if (isLinked) {
      unlinkRow(row);
    }
    ciphertexts.writeCiphertext(row, ciphertextBytes, 0);
    if (isLinked) {
      linkRow(row);
    }
  }

  /** Indexes the rows that have been added since the last call. */
  void linkNewRows() {
    int firstRow = nextRows.getSize();
    int endRow = ciphertexts.getRowCount();
    while (nextRows.getSize() < endRow) {
      nextRows.addRecord();
    }
    IntStream rows = IntStream.range(firstRow, endRow);
    (endRow - firstRow < MINIMUM_PARALLEL_ROW_COUNT ? rows : rows.parallel())
        .forEach(this::linkRow);
  }

  /** Different rows may be linked concurrently. */
  private void linkRow(int row) {
    setNextRow(row, firstRowNumbers.getAndSet(computeBucket(readKey(row)), row + 1) - 1);
  }

  private void unlinkRow(int row) {
    int bucket = computeBucket(readKey(row));
    int previousRow = getFirstRow(bucket);
    if (previousRow == row) {
      firstRowNumbers.set(bucket, getNextRow(row) + 1);
      return;
    }
    while (getNextRow(previousRow) != row) {
      previousRow = getNextRow(previousRow);
    }
    setNextRow(previousRow, getNextRow(row));
  }

  private int getFirstRow(int bucket) {
    return firstRowNumbers.get(bucket) - 1;
  }

  private int getNextRow(int row) {
    return nextRows.readInt(row);
  }

  private void setNextRow(int row, int nextRow) {
    nextRows.writeInt(row, nextRow);
  }

  private byte[] readKey(int row) {
    byte[] key = new byte[Point.BYTE_COUNT];
    ciphertexts.copyPoint(row, 0, key, 0);
    return key;
  }

  /** Multiply-shift hashing of the x coordinate, which at most two points share. */
  private int computeBucket(byte[] key) {
    ByteBuffer words = ByteBuffer.wrap(key);
    long sum = salts[WORD_COUNT];
    for (int index = 0; index < WORD_COUNT; index++) {
      sum += salts[index] * Integer.toUnsignedLong(words.getInt(1 + index * Integer.BYTES));
    }
    return (int) (((sum >>> Integer.SIZE) * firstRowNumbers.length()) >>> Integer.SIZE);
  }
}
