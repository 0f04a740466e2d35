package org.mixvote.election.state.ballots;

import java.util.Optional;

/** The current key, the current ballot and the revocation of one roll index. */
public final class CredentialState {
  private final byte[] keyBytes;
  private final Optional<LoggedBallot> currentBallot;
  private final Optional<LoggedRevocation> revocation;

  CredentialState(
      byte[] keyBytes,
      Optional<LoggedBallot> currentBallot,
      Optional<LoggedRevocation> revocation) {
    this.revocation = revocation;
    this.keyBytes = keyBytes;
    this.currentBallot = currentBallot;
  }

  /** Returns the compressed public key. */
  public byte[] getKeyBytes() {
    return keyBytes.clone();
  }

  public Optional<LoggedBallot> getCurrentBallot() {
    return currentBallot;
  }

  /** A revoked index keeps its last key, and has no ballot. */
  public Optional<LoggedRevocation> getRevocation() {
    return revocation;
  }
}
