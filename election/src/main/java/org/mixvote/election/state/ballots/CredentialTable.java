package org.mixvote.election.state.ballots;

import java.util.Optional;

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
  record BallotRow(LoggedBallot ballot, byte[] ciphertextBytes, long refillTimeMs) {}

  KeyRow getKey(int rollIndex);

  void putKey(int rollIndex, KeyRow row);

  boolean hasBallot(int rollIndex);

  Optional<BallotRow> findBallot(int rollIndex);

  void putBallot(int rollIndex, BallotRow row);

  /** Copies point 0 or 1 of the current ciphertext, which must exist, without allocating. */
  void copyPoint(int rollIndex, int pointIndex, byte[] target, int targetOffset);
}
