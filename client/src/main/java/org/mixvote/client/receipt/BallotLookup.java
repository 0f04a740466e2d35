package org.mixvote.client.receipt;

import java.io.IOException;
import java.util.Optional;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedBallot;

/** Verified, blocking answers about a voter's ballots. */
public interface BallotLookup {
  /** A credential's current ballot, if it has one, and the state of the polls at that moment. */
  record CurrentBallot(PollState pollState, Optional<BallotReceipt> receipt) {}

  Manifest getManifest();

  /** Fails the check {@code voter.not_on_roll} if {@code rollIndex} is outside the roll. */
  CredentialView readCredential(int rollIndex) throws IOException;

  Optional<BallotReceipt> findBallot(TrackingCode code) throws IOException;

  ReceiptCheck checkReceipt(BallotReceipt receipt) throws IOException;

  /**
   * Looks up the current ballot of the voter who holds {@code key}, in any stage of the polls.
   *
   * @throws VerificationException {@code voter.not_on_roll}, {@code voter.revoked} or {@code
   *     receipt.absent}
   */
  default CurrentBallot findCurrentBallot(int rollIndex, CredentialKey key) throws IOException {
    CredentialView view = readCredential(rollIndex);
    view.requireKey(rollIndex, key);
    view.requireNoRevocation(rollIndex);
    if (view.credential().getCurrentBallot().isEmpty()) {
      return new CurrentBallot(view.pollState(), Optional.empty());
    }
    LoggedBallot ballot = view.credential().getCurrentBallot().get();
    Optional<BallotReceipt> receipt =
        findBallot(TrackingCode.of(ballot.logIndex(), ballot.ballotHash()))
            .filter(found -> found.getBallotHash().equals(ballot.ballotHash()));
    if (receipt.isEmpty()) {
      throw new VerificationException(
          "receipt.absent",
          "the board names ballot %s as current, but denies having it"
              .formatted(ballot.ballotHash()));
    }
    receipt.get().requireRollIndex(rollIndex);
    return new CurrentBallot(view.pollState(), receipt);
  }
}
