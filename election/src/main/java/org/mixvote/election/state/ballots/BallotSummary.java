package org.mixvote.election.state.ballots;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.tlog.cache.EntrySummary;

/**
 * What the state keeps of a valid ballot. Its encoding starts with the ballot's entry type, and is
 * part of the format of {@link org.mixvote.tlog.cache.VerifiedLogCache}.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record BallotSummary(int rollIndex, byte[] ciphertextBytes) {
  private static final int CIPHERTEXT_OFFSET = 1 + Integer.BYTES;

  public static BallotSummary of(Ballot ballot) {
    return new BallotSummary(ballot.getRollIndex(), ballot.getCiphertextBytes());
  }

  public static BallotSummary decode(EntrySummary summary) {
    int offset = getCiphertextOffset(summary);
    return new BallotSummary(
        readRollIndex(summary),
        Arrays.copyOfRange(summary.array(), offset, offset + Ciphertext.BYTE_COUNT));
  }

  public static int readRollIndex(EntrySummary summary) {
    return ByteBuffer.wrap(summary.array()).getInt(summary.getBodyOffset() + 1);
  }

  static int getCiphertextOffset(EntrySummary summary) {
    return summary.getBodyOffset() + CIPHERTEXT_OFFSET;
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(CIPHERTEXT_OFFSET + Ciphertext.BYTE_COUNT)
        .put((byte) BallotEntry.TYPE)
        .putInt(rollIndex)
        .put(ciphertextBytes)
        .array();
  }
}
