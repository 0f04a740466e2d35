package org.mixvote.client.voting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.voting.MockReplicas.ELECTION;
import static org.mixvote.client.voting.MockReplicas.TIMEOUT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.client.receipt.ReplicaLookup;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.ElectionDriver;

class VoterSessionTest {
  private final MockReplicas replicas = new MockReplicas();
  private final VoterClient client = replicas.connectClient();
  private final VoterSession session = new VoterSession(client, 0, ELECTION.getCredential(0));
  private final List<Ballot> storedBallots = new ArrayList<>();

  @AfterEach
  void closeReplicas() {
    replicas.close();
  }

  @Test
  void doesNotRebuildStaleBallotOverBallotOfAnotherDevice() throws IOException {
    Ballot newerBallot = replicas.createBallot(0);
    CastOutcome outcome =
        session.castVote(
            List.of(2),
            TIMEOUT,
            ballot -> {
              storedBallots.add(ballot);
              MockReplicas.saveBallot(client, newerBallot);
            });

    assertThat(outcome).isEqualTo(CastOutcome.Refused.of(RejectionCode.STALE_REPLACED_HASH));
    assertThat(storedBallots).hasSize(1);
    assertThat(getCurrentBallotHash()).isEqualTo(new BallotEntry(newerBallot).computeHash());
  }

  @Test
  void rebuildsStaleBallotOverItsOwnWithheldBallot() throws IOException {
    replicas.setBehavior(
        (_, request, honestResponse) -> request.getBody().length > 0 ? null : honestResponse.get());
    client.fetchCredential(0, TIMEOUT).join();
    assertThat(session.castVote(List.of(1), Duration.ofSeconds(3), storedBallots::add))
        .isInstanceOf(CastOutcome.Unconfirmed.class);

    replicas.setBehavior(MockReplicas.HONEST);
    CastOutcome outcome =
        session.castVote(
            List.of(2),
            TIMEOUT,
            ballot -> {
              storedBallots.add(ballot);
              MockReplicas.saveBallot(client, storedBallots.getFirst());
            });

    assertThat(outcome).isInstanceOf(CastOutcome.Saved.class);
    assertThat(storedBallots).hasSize(3);
    assertThat(getCurrentBallotHash())
        .isEqualTo(new BallotEntry(storedBallots.getLast()).computeHash());
  }

  @Test
  void namesWhyNoBallotCanBeBuilt() throws IOException {
    assertThat(session.buildBallot(List.of(0), TIMEOUT).getReplacedBallotHash()).isEmpty();
    for (int rollIndex : List.of(1, ELECTION.getRoll().getSize())) {
      assertThatThrownBy(
              () ->
                  new VoterSession(client, rollIndex, ELECTION.getCredential(0))
                      .buildBallot(List.of(0), TIMEOUT))
          .hasMessageStartingWith("voter.not_on_roll");
    }
    replicas.getLog().updateDriver(ElectionDriver::closePolls);
    assertThatThrownBy(() -> session.buildBallot(List.of(0), TIMEOUT))
        .hasMessageStartingWith("voter.polls_closed");
    replicas.setLog(new MockLog(ELECTION, List.of()));
    VoterSession earlySession =
        new VoterSession(replicas.connectClient(), 0, ELECTION.getCredential(0));
    assertThatThrownBy(() -> earlySession.buildBallot(List.of(0), TIMEOUT))
        .hasMessageStartingWith("voter.polls_not_open");
  }

  @Test
  void findsTheCurrentBallotBeforeAndAfterTheClose() throws IOException {
    ReplicaLookup lookup = new ReplicaLookup(client, TIMEOUT);
    assertThat(lookup.findCurrentBallot(0, ELECTION.getCredential(0)).receipt()).isEmpty();
    MockReplicas.saveBallot(client, replicas.createBallot(0));
    BallotReceipt revote = MockReplicas.saveBallot(client, replicas.createBallot(0));
    assertThat(lookup.findCurrentBallot(0, ELECTION.getCredential(0)).receipt())
        .map(BallotReceipt::getBallotHash)
        .contains(revote.getBallotHash());

    replicas.getLog().updateDriver(ElectionDriver::closePolls);

    var current = lookup.findCurrentBallot(0, ELECTION.getCredential(0));
    assertThat(current.pollState().hasClosed()).isTrue();
    assertThat(current.receipt())
        .map(BallotReceipt::getBallotHash)
        .contains(revote.getBallotHash());
    assertThatThrownBy(() -> lookup.findCurrentBallot(0, ELECTION.getCredential(1)))
        .hasMessageStartingWith("voter.not_on_roll");
  }

  private Hash getCurrentBallotHash() {
    return client
        .fetchCredential(0, TIMEOUT)
        .join()
        .credential()
        .getCurrentBallot()
        .orElseThrow()
        .ballotHash();
  }
}
