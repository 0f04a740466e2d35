package org.mixvote.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.SingleReplicaBoard;
import org.mixvote.transport.admission.ClientId;

/** Tests admission while verification is suspended, so that admitted ballots stay pending. */
class BallotAdmissionTest {
  private final TestElection election = new TestElection(1, 1, 10);
  private final ElectionDriver driver = new ElectionDriver(election);

  @Test
  void shedsLookupsAndRevotesButNotFirstBallots(@TempDir Path directory) throws IOException {
    driver.openPolls();
    driver.castBallot(0, 1);
    try (Board board = SingleReplicaBoard.openBoard(election, directory)) {
      ElectionState state = driver.getState();
      BallotAdmission admission =
          new BallotAdmission(
              new EntryAdmission(board, state, Runnable::run),
              state,
              new BallotVerificationQueue(state::preverify, _ -> {}, 1),
              _ -> Runnable::run,
              2);
      Entry revote = createEntry(0);
      assertThat(admission.admitBallot(revote, ClientId.ofName("client"))).isNotDone();
      assertThat(admission.admitBallot(revote, ClientId.ofName("client"))).isNotDone();
      admission.requireSpareCapacity("lookups");

      assertThat(admission.admitBallot(createEntry(1), ClientId.ofName("client"))).isNotDone();
      assertThatThrownBy(() -> admission.requireSpareCapacity("lookups"))
          .hasMessageContaining("lookups are deferred");
      CompletableFuture<Admission> shedRevote =
          admission.admitBallot(createEntry(0), ClientId.ofName("client"));
      assertThat(shedRevote.exceptionNow()).hasMessageContaining("revotes are deferred");
      assertThat(admission.admitBallot(createEntry(2), ClientId.ofName("client"))).isNotDone();
      assertThat(admission.getCounters()).containsEntry("pending_ballots", 3L);
    }
  }

  private Entry createEntry(int rollIndex) {
    return Entry.of(driver.createBallot(rollIndex, 1).toEntry());
  }
}
