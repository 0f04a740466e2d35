package org.mixvote.election.state.ballots;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Roll;
import org.mixvote.math.Point;

/** The applied credentials, in arrays: 114 bytes each beside the roll, and no object per ballot. */
public final class PackedCredentialTable implements CredentialTable {
  private static final int CIPHERTEXT_BYTE_COUNT = 2 * Point.BYTE_COUNT;

  /** Log index 0 is a tick, so a zeroed row has no ballot. */
  private static final long NO_BALLOT = 0;

  // Row layout: log index, refill time, ballot hash, ciphertext.
  private static final int REFILL_TIME_OFFSET = Long.BYTES;
  private static final int HASH_OFFSET = REFILL_TIME_OFFSET + Long.BYTES;
  private static final int CIPHERTEXT_OFFSET = HASH_OFFSET + Hash.BYTE_COUNT;
  private static final int ROW_BYTE_COUNT = CIPHERTEXT_OFFSET + CIPHERTEXT_BYTE_COUNT;
  private static final int ROWS_PER_PAGE = 1 << 20;

  private final Roll roll;
  private final Map<Integer, KeyRow> changedKeys = new HashMap<>();
  private final ByteBuffer[] pages;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int preloadedSum;

  public PackedCredentialTable(Roll roll) {
    this.roll = roll;
    pages = new ByteBuffer[Math.ceilDiv(roll.getSize(), ROWS_PER_PAGE)];
    for (int index = 0; index < pages.length; index++) {
      int rowCount = Math.min(ROWS_PER_PAGE, roll.getSize() - index * ROWS_PER_PAGE);
      pages[index] = ByteBuffer.allocate(rowCount * ROW_BYTE_COUNT);
    }
  }

  @Override
  public KeyRow getKey(int rollIndex) {
    KeyRow changed = changedKeys.get(rollIndex);
    return changed != null
        ? changed
        : new KeyRow(roll.getKeyBytes(rollIndex), 0, 0, Optional.empty());
  }

  @Override
  public void putKey(int rollIndex, KeyRow row) {
    changedKeys.put(rollIndex, row);
  }

  @Override
  public boolean hasBallot(int rollIndex) {
    return getPage(rollIndex).getLong(getOffset(rollIndex)) != NO_BALLOT;
  }

  @Override
  public Optional<BallotRow> findBallot(int rollIndex) {
    if (!hasBallot(rollIndex)) {
      return Optional.empty();
    }
    ByteBuffer page = getPage(rollIndex);
    int offset = getOffset(rollIndex);
    byte[] hash = new byte[Hash.BYTE_COUNT];
    byte[] ciphertext = new byte[CIPHERTEXT_BYTE_COUNT];
    page.get(offset + HASH_OFFSET, hash).get(offset + CIPHERTEXT_OFFSET, ciphertext);
    LoggedBallot ballot = new LoggedBallot(Hash.fromBytes(hash), page.getLong(offset));
    return Optional.of(
        new BallotRow(ballot, ciphertext, page.getLong(offset + REFILL_TIME_OFFSET)));
  }

  @Override
  public void putBallot(int rollIndex, BallotRow row) {
    int offset = getOffset(rollIndex);
    getPage(rollIndex)
        .putLong(offset, row.ballot().logIndex())
        .putLong(offset + REFILL_TIME_OFFSET, row.refillTimeMs())
        .put(offset + HASH_OFFSET, row.ballot().ballotHash().toBytes())
        .put(offset + CIPHERTEXT_OFFSET, row.ciphertextBytes());
  }

  @Override
  public void copyPoint(int rollIndex, int pointIndex, byte[] target, int targetOffset) {
    int offset = getOffset(rollIndex) + CIPHERTEXT_OFFSET + pointIndex * Point.BYTE_COUNT;
    getPage(rollIndex).get(offset, target, targetOffset, Point.BYTE_COUNT);
  }

  /**
   * Reads the cache lines of these credentials in one loop, in which their misses overlap. The
   * rules would wait for each in turn, which took nearly half the time of a replay.
   */
  public void preloadRows(int[] rollIndexes) {
    int sum = 0;
    for (int rollIndex : rollIndexes) {
      if (rollIndex < roll.getSize()) {
        ByteBuffer page = getPage(rollIndex);
        int offset = getOffset(rollIndex);
        sum +=
            page.get(offset)
                + page.get(offset + ROW_BYTE_COUNT / 2)
                + page.get(offset + ROW_BYTE_COUNT - 1);
        sum += roll.getKeyByte(rollIndex, 0) + roll.getKeyByte(rollIndex, Point.BYTE_COUNT - 1);
      }
    }
    preloadedSum = sum;
  }

  private ByteBuffer getPage(int rollIndex) {
    return pages[rollIndex / ROWS_PER_PAGE];
  }

  private static int getOffset(int rollIndex) {
    return (rollIndex % ROWS_PER_PAGE) * ROW_BYTE_COUNT;
  }
}
