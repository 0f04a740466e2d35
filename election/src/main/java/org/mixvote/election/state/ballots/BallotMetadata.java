package org.mixvote.election.state.ballots;

import org.mixvote.common.Hash;
import org.mixvote.election.state.collection.RecordPages;

/**
 * The hash, log index and refill time of the ballot in each row of {@link CurrentCiphertexts}. A
 * row is the hash and one word: the log index, and the number of the row's refill time. That number
 * is 0 for a refill time of 0, so only a voter who has revoted takes 8 further bytes.
 */
final class BallotMetadata {
  private static final int REFILL_NUMBER_BITS = 27;
  private static final long REFILL_NUMBER_MASK = (1L << REFILL_NUMBER_BITS) - 1;

  private final RecordPages rows;
  private final RecordPages refillTimes;

  BallotMetadata(int rollSize) {
    rows = new RecordPages(Hash.BYTE_COUNT + Long.BYTES, rollSize);
    refillTimes = new RecordPages(Long.BYTES, rollSize);
  }

  LoggedBallot readBallot(int row) {
    byte[] hash = new byte[Hash.BYTE_COUNT];
    rows.readBytes(row, 0, hash, 0, hash.length);
    return new LoggedBallot(Hash.fromBytes(hash), readWord(row) >>> REFILL_NUMBER_BITS);
  }

  long readRefillTimeMs(int row) {
    int index = findRefillIndex(row);
    return index < 0 ? 0 : refillTimes.readLong(index, 0);
  }

  /** Overwrites {@code row}, or adds it if it follows the last one. */
  void writeRow(int row, byte[] hashSource, int hashOffset, long logIndex, long refillTimeMs) {
    long shiftedLogIndex = Math.multiplyExact(logIndex, 1L << REFILL_NUMBER_BITS);
    int refillIndex = -1;
    if (row == rows.getSize()) {
      rows.addRecord();
    } else {
      refillIndex = findRefillIndex(row);
    }
    if (refillIndex < 0 && refillTimeMs != 0) {
      refillIndex = refillTimes.addRecord();
    }
    if (refillIndex >= 0) {
      refillTimes.writeLong(refillIndex, 0, refillTimeMs);
    }
    rows.writeBytes(row, hashSource, hashOffset, Hash.BYTE_COUNT);
    rows.writeLong(row, Hash.BYTE_COUNT, shiftedLogIndex | (refillIndex + 1));
  }

  /** See {@link RecordPages#preloadRecord}. */
  int preloadRow(int row) {
    return rows.preloadRecord(row);
  }

  private int findRefillIndex(int row) {
    return (int) (readWord(row) & REFILL_NUMBER_MASK) - 1;
  }

  private long readWord(int row) {
    return rows.readLong(row, Hash.BYTE_COUNT);
  }
}
