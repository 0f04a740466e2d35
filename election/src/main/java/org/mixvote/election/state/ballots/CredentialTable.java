package org.mixvote.election.state.ballots;

import java.util.Arrays;
import java.util.Optional;
import org.mixvote.math.Point;

/** The mutable state of every credential, by roll index. */
public interface CredentialTable {
  /**
   * A credential's key after {@code reissueCount} reissues.
   *
   * @param reissueLogIndex the log index of the latest reissue, or 0 without one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record KeyRow(
      byte[] keyBytes,
      int reissueCount,
      long reissueLogIndex,
      Optional<LoggedRevocation> revocation) {}

  /**
   * A credential's current ballot.
   *
   * @param refillTimeMs the board time from which the credential has its full burst of revotes
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record BallotRow(LoggedBallot ballot, byte[] ciphertextBytes, long refillTimeMs) {
    byte[] getEphemeralKeyBytes() {
      return Arrays.copyOf(ciphertextBytes, Point.BYTE_COUNT);
    }
  }

  KeyRow getKey(int rollIndex);

  /** Returns the key unless it is still the roll's own and active. */
  Optional<KeyRow> findChangedKey(int rollIndex);

  void putKey(int rollIndex, KeyRow row);

  boolean hasBallot(int rollIndex);

  /** Tells whether a ballot has this first point. It may miss ballots that have been replaced. */
  boolean hasEphemeralKey(byte[] key);

  Optional<BallotRow> findBallot(int rollIndex);

  void putBallot(int rollIndex, BallotRow row);

  /** Copies point 0 or 1 of the current ciphertexts of {@code rollIndexes}, which must exist. */
  void copyPoints(int[] rollIndexes, int pointIndex, byte[] target, int targetOffset);
}
