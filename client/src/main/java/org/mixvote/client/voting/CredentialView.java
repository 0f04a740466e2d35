package org.mixvote.client.voting;

import java.time.Instant;
import java.util.Arrays;
import org.mixvote.client.statement.CredentialRecord;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.PollState;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedRevocation;

/** The state of the polls and of one credential, from f + 1 replicas or a finished log. */
public record CredentialView(PollState pollState, CredentialRecord credential) {
  /** Returns the first credential of {@code statement}. */
  public static CredentialView of(CredentialStatement statement) {
    return new CredentialView(statement.pollState(), statement.credentials().getFirst());
  }

  /** Fails the check {@code voter.not_on_roll} if {@code rollIndex} is outside the roll. */
  public static void requireRollIndex(Manifest manifest, int rollIndex) {
    if (rollIndex < 0 || rollIndex >= manifest.getRollSize()) {
      throw new VerificationException(
          "voter.not_on_roll",
          "roll index %s is outside the roll of size %s"
              .formatted(rollIndex, manifest.getRollSize()));
    }
  }

  /**
   * Fails the check {@code voter.not_on_roll} unless {@code key} is the credential's current key.
   */
  public void requireKey(int rollIndex, CredentialKey key) {
    if (!Arrays.equals(credential.getPublicKeyBytes(), key.getPublicKeyBytes())) {
      throw new VerificationException(
          "voter.not_on_roll",
          "the codes do not belong to roll index %s of this election, or were replaced by reissued ones"
              .formatted(rollIndex));
    }
  }

  /** Fails the check {@code voter.revoked} if the registrars have revoked the credential. */
  public void requireNoRevocation(int rollIndex) {
    if (credential.getRevocation().isPresent()) {
      LoggedRevocation revocation = credential.getRevocation().orElseThrow();
      throw new VerificationException(
          "voter.revoked",
          "the codes of roll index %s were revoked at %s with the reason %s, by the entry at log index %s"
              .formatted(
                  rollIndex,
                  Instant.ofEpochMilli(revocation.timeMs()),
                  revocation.reason(),
                  revocation.logIndex()));
    }
  }
}
