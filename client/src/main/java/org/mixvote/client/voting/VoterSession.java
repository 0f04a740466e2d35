package org.mixvote.client.voting;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mixvote.client.statement.PollState;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.transport.Futures;

/** Builds and casts the ballots of one credential. Its methods block; it is not thread-safe. */
public final class VoterSession {
  private static final Duration FORK_CHECK_TIMEOUT = Duration.ofSeconds(3);

  private final VoterClient client;
  private final int rollIndex;
  private final CredentialKey key;
  private final Set<Hash> sentBallotHashes = new HashSet<>();

  public VoterSession(VoterClient client, int rollIndex, CredentialKey key) {
    this.client = client;
    this.rollIndex = rollIndex;
    this.key = key;
  }

  /**
   * Encrypts and signs a ballot that replaces the credential's current one, if there is one.
   *
   * @param answers for each question, 0 for blank or the choice's index plus 1
   * @throws VerificationException {@code voter.not_on_roll}, {@code voter.polls_not_open}, {@code
   *     voter.polls_closed} or {@code voter.already_voted}
   */
  public Ballot buildBallot(List<Integer> answers, Duration timeout) throws IOException {
    return buildBallotFromView(answers, Futures.await(client.fetchCredential(rollIndex, timeout)));
  }

  /**
   * Builds and casts a ballot; {@code timeout} applies to each request.
   *
   * <p>A ballot refused as stale is rebuilt only if the current ballot is an earlier one of this
   * session. Any other may hold a newer choice, so the refusal is returned for the voter to decide.
   */
  public CastOutcome castVote(List<Integer> answers, Duration timeout, PendingBallotStore store)
      throws IOException {
    CastOutcome outcome = sendBallot(buildBallot(answers, timeout), timeout, store);
    while (outcome instanceof CastOutcome.Refused refused && refused.isStale()) {
      CredentialView view = Futures.await(client.fetchCredential(rollIndex, timeout));
      if (getCurrentBallotHash(view).filter(sentBallotHashes::contains).isEmpty()) {
        break;
      }
      outcome = sendBallot(buildBallotFromView(answers, view), timeout, store);
    }
    return outcome;
  }

  private CastOutcome sendBallot(Ballot ballot, Duration timeout, PendingBallotStore store)
      throws IOException {
    store.saveBallot(ballot);
    sentBallotHashes.add(new BallotEntry(ballot).computeHash());
    CastOutcome outcome = Futures.await(client.castBallot(ballot, timeout));
    if (outcome instanceof CastOutcome.Unconfirmed) {
      checkForFork(Collections.min(List.of(timeout, FORK_CHECK_TIMEOUT)));
    }
    return outcome;
  }

  /**
   * A receipt's consistency proof is unsigned, so only a lookup tells a fork from one faulty
   * replica.
   */
  private void checkForFork(Duration timeout) throws InterruptedIOException {
    try {
      Futures.await(client.fetchCredential(rollIndex, timeout));
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException _) {
      // The board is unreachable, which explains the missing confirmation.
    }
  }

  private Ballot buildBallotFromView(List<Integer> answers, CredentialView view) {
    requireEligibility(view);
    Manifest manifest = client.getManifest();
    BallotContext context =
        new BallotContext(manifest.getElectionId(), view.pollState().electionKey().orElseThrow());
    return BallotDraft.encrypt(context, manifest.getAnswerCodec().encode(answers))
        .sign(rollIndex, key, getCurrentBallotHash(view));
  }

  private void requireEligibility(CredentialView view) {
    view.requireKey(rollIndex, key);
    view.requireNoRevocation(rollIndex);
    if (view.pollState().stage() == PollState.Stage.CANCELLED) {
      throw new VerificationException("voter.polls_closed", "the election was cancelled");
    } else if (view.pollState().hasClosed()) {
      throw new VerificationException("voter.polls_closed", "polls have closed");
    } else if (view.pollState().stage() == PollState.Stage.SUSPENDED) {
      throw new VerificationException(
          "voter.polls_suspended",
          "polls are suspended after an outage; vote again if the close is postponed");
    } else if (view.pollState().stage() != PollState.Stage.OPEN) {
      throw new VerificationException("voter.polls_not_open", "polls are not open yet");
    } else if (!client.getManifest().isRevotingAllowed()
        && getCurrentBallotHash(view).isPresent()) {
      throw new VerificationException(
          "voter.already_voted",
          "roll index " + rollIndex + " has voted, and this election allows no revoting");
    }
  }

  private static Optional<Hash> getCurrentBallotHash(CredentialView view) {
    return view.credential().getCurrentBallot().map(LoggedBallot::ballotHash);
  }
}
