package org.mixvote.client.receipt;

import java.util.Optional;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.CredentialRecord;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.voting.SavedBallot;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedBallot;

/** Decides whether a statement and a receipt cannot both be true. It checks no signature. */
final class Contradictions {
  private Contradictions() {}

  /** Returns the claim of {@code signed} that contradicts {@code receipt}, if there is one. */
  static Optional<String> findContradiction(
      Manifest manifest, SavedBallot receipt, SignedStatement signed) {
    boolean coversReceipt =
        signed.context().logSize() > receipt.getLogIndex() || signed.statement().isFinal();
    if (signed.statement() instanceof AbsenceStatement absence
        && absence.ballotHash().equals(receipt.getBallotHash())) {
      if (absence.refusal().isPresent()) {
        return Optional.of("the ballot can never become valid");
      }
      return coversReceipt ? Optional.of("the ballot is absent") : Optional.empty();
    }
    if (signed.statement() instanceof CredentialStatement range && coversReceipt) {
      return range
          .findCredential(receipt.getRollIndex())
          .flatMap(credential -> compareCurrentBallot(manifest, receipt, credential));
    }
    return Optional.empty();
  }

  private static Optional<String> compareCurrentBallot(
      Manifest manifest, SavedBallot receipt, CredentialRecord credential) {
    if (credential.getCurrentBallot().isEmpty()) {
      return Optional.of("the credential has no ballot");
    }
    LoggedBallot current = credential.getCurrentBallot().get();
    boolean isCompatible =
        current.ballotHash().equals(receipt.getBallotHash())
            ? current.logIndex() == receipt.getLogIndex()
            : (manifest.isRevotingAllowed() && current.logIndex() > receipt.getLogIndex());
    return isCompatible
        ? Optional.empty()
        : Optional.of(
            "the credential's current ballot is %s at log index %s"
                .formatted(current.ballotHash(), current.logIndex()));
  }
}
