package org.mixvote.election.state.ballots;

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
  private final CredentialTable credentials;
  private final int[] rollIndexes;
  private @Nullable Hash hash;

  CascadeInput(CredentialTable credentials, int voterCount) {
    this.credentials = credentials;
    rollIndexes = new int[voterCount];
    int count = 0;
    for (int rollIndex = 0; count < voterCount; rollIndex++) {
      if (credentials.hasBallot(rollIndex)) {
        rollIndexes[count++] = rollIndex;
      }
    }
  }

  public int getBallotCount() {
    return rollIndexes.length;
  }

  /**
   * Returns the id that this list would have as a blob, so that an equal output list has an equal
   * hash. It is computed on first use, which keeps it out of the validation of the closing tick.
   */
  public synchronized Hash getHash() {
    if (hash == null) {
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
    byte[] bytes = new byte[count * Point.BYTE_COUNT];
    for (int index = 0; index < count; index++) {
      int pointIndex = firstIndex + index < rollIndexes.length ? 0 : 1;
      int rollIndex = rollIndexes[firstIndex + index - pointIndex * rollIndexes.length];
      credentials.copyPoint(rollIndex, pointIndex, bytes, index * Point.BYTE_COUNT);
    }
    return bytes;
  }
}
