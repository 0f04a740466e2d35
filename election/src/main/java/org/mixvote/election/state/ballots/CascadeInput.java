package org.mixvote.election.state.ballots;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.MemoryBlob;

/**
 * Each credential's current ciphertext at close, in roll order. It is a thread-safe view of the
 * closed ballot box, and its records are those of a ciphertext list.
 */
public final class CascadeInput implements RecordSource {
  /** The number of roll indexes that a read may have to scan to find its first ballot. */
  private static final int GROUP_SIZE = 256;

  private final CredentialTable credentials;
  private final int rollSize;
  private final int ballotCount;
  private volatile int @Nullable [] groupStarts;
  private @Nullable Hash hash;

  /** Takes constant time, because it runs in each validation of the closing tick. */
  CascadeInput(CredentialTable credentials, int rollSize, int ballotCount) {
    this.credentials = credentials;
    this.rollSize = rollSize;
    this.ballotCount = ballotCount;
  }

  public int getBallotCount() {
    return ballotCount;
  }

  /**
   * Returns the id that this list would have as a blob, so that an equal output list has an equal
   * hash. It is computed on first use, which keeps it out of the validation of the closing tick.
   */
  public synchronized Hash getHash() {
    if (hash == null) {
      // Otherwise each worker would count the groups.
      getGroupStarts();
      hash =
          MemoryBlob.computeReference(
                  getRecordSize(), getRecordCount(), (from, to) -> readRecords(from, to - from))
              .id();
    }
    return hash;
  }

  @Override
  public int getRecordSize() {
    return RecordLayout.CIPHERTEXT_LIST.getRecordSize();
  }

  @Override
  public int getRecordCount() {
    return RecordLayout.CIPHERTEXT_LIST.getRecordCount(getBallotCount());
  }

  @Override
  public byte[] readRecords(int firstIndex, int count) {
    Objects.checkFromIndexSize(firstIndex, count, getRecordCount());
    byte[] bytes = new byte[Math.multiplyExact(count, Point.BYTE_COUNT)];
    int firstPointCount = Math.clamp(ballotCount - firstIndex, 0, count);
    copyPoints(0, firstIndex, firstPointCount, bytes, 0);
    copyPoints(
        1,
        firstIndex + firstPointCount - ballotCount,
        count - firstPointCount,
        bytes,
        firstPointCount * Point.BYTE_COUNT);
    return bytes;
  }

  private void copyPoints(
      int pointIndex, int firstBallot, int count, byte[] target, int targetOffset) {
    if (count > 0) {
      credentials.copyPoints(listRollIndexes(firstBallot, count), pointIndex, target, targetOffset);
    }
  }

  private int[] listRollIndexes(int firstBallot, int count) {
    int[] starts = getGroupStarts();
    int match = Arrays.binarySearch(starts, firstBallot);
    int group = match >= 0 ? match : -match - 2;
    int[] rollIndexes = new int[count];
    int offset = starts[group] - firstBallot;
    // It has no branch on hasBallot, which the processor cannot predict.
    for (int rollIndex = group * GROUP_SIZE; offset < count; rollIndex++) {
      rollIndexes[Math.max(0, offset)] = rollIndex;
      offset += credentials.hasBallot(rollIndex) ? 1 : 0;
    }
    return rollIndexes;
  }

  /** Returns the number of ballots before each group. Concurrent first calls compute it twice. */
  private int[] getGroupStarts() {
    int[] starts = groupStarts;
    if (starts == null) {
      starts = new int[Math.ceilDiv(rollSize, GROUP_SIZE)];
      for (int group = 1; group < starts.length; group++) {
        int count = starts[group - 1];
        for (int rollIndex = (group - 1) * GROUP_SIZE;
            rollIndex < group * GROUP_SIZE;
            rollIndex++) {
          count += credentials.hasBallot(rollIndex) ? 1 : 0;
        }
        starts[group] = count;
      }
      groupStarts = starts;
    }
    return starts;
  }
}
