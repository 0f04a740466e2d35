package org.mixvote.replica.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.SingleReplicaBoard;
import org.mixvote.transport.VertxFactory;

class CastingWarmUpTest {
  /** Lets the board log whatever is submitted. */
  private static final class AcceptingStateMachine implements StateMachine, Speculation {
    @Override
    public Map<Integer, Rejection> preverify(List<Entry> entries) {
      return Map.of();
    }

    @Override
    public Speculation beginSpeculation() {
      return this;
    }

    @Override
    public Optional<Rejection> tryAppend(Entry entry) {
      return Optional.empty();
    }

    @Override
    public void apply(long firstIndex, List<Entry> entries) {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({
    "9999, 1, 32, false",
    "10000, 1, 2, true",
    "10000, 7, 27, false",
    "10000, 7, 28, true"
  })
  void needsALargeRollAndOwnCores(
      int rollSize, int replicasPerHost, int coreCount, boolean isExpected) {
    assertThat(CastingWarmUp.isWorthwhile(rollSize, replicasPerHost, coreCount))
        .isEqualTo(isExpected);
  }

  @Test
  void answersItsRequestsAndLogsNothing(@TempDir Path directory) throws IOException {
    TestElection election = new TestElection(1, 1, 10);
    Board.initialize(directory, election.getManifest().getLogIdentity(), 0);
    ElectionState state = new ElectionState(election.getManifest(), election.getRoll());
    Vertx vertx = VertxFactory.createVertx(1);
    try (Board board =
            SingleReplicaBoard.openBoard(election, directory, new AcceptingStateMachine());
        CastingWarmUp warmUp =
            new CastingWarmUp(board, state, election.getKey(TrusteeId.ofReplica(0)))) {
      assertThat(warmUp.runRounds(vertx, 2)).isEqualTo(64 + 63);
      byte[] lastEntry = {(byte) 0xff};
      board.submit(Entry.of(lastEntry)).join();
      assertThat(board.readEntries(0, board.getLogSize()))
          .filteredOn(entry -> !Entry.of(entry).isBoardEntry())
          .containsExactly(lastEntry);
    } finally {
      vertx.close().await();
    }
  }
}
