package org.mixvote.board.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;

/** The timer of one of seven replicas on an idle board, with the default timeouts. */
class RoundTimerTest {
  private final ManualHost host = new ManualHost();
  @AutoClose private final RocksBoardStore store;
  private final RoundTimer timer;

  RoundTimerTest(@TempDir Path directory) throws IOException {
    ReplicaKeys keys = new ReplicaKeys(7, "log");
    store = RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0));
    ReplicaContext context = keys.createContext(0, host, store);
    timer = new RoundTimer(context, new Mempool(context), () -> 60);
  }

  @Test
  void timeoutsGrowExponentially() {
    assertThat(expireRounds(9))
        .containsExactly(500L, 500L, 1000L, 2000L, 4000L, 4000L, 6000L, 9000L, 13_500L);
  }

  @Test
  void twoLeadersCannotRaiseTheBaseTimeout() {
    for (int height = 0; height < 20; height++) {
      assertThat(expireRounds(2)).containsExactly(500L, 500L);
    }
  }

  @Test
  void slowPeriodRaisesTheBaseOnlyToTheCensorshipTimeoutAndOnlyForTwoMinutes() {
    expireRounds(10);
    assertThat(expireRounds(2)).containsExactly(4000L, 4000L);

    while (host.getMonotonicMillis() < 200_000) {
      expireRounds(2);
    }
    assertThat(expireRounds(2)).containsExactly(500L, 500L);
  }

  @Test
  void roundsThatEndEarlyDoNotLengthenLaterOnes() {
    for (int round = 0; round < 20; round++) {
      assertThat(timer.pollExpiry(round, round % 7, 0)).isFalse();
      timer.stopRound();
    }

    assertThat(expireRound(20)).isEqualTo(500);
  }

  /** Returns the timeouts of a height that is decided after {@code roundCount} failed rounds. */
  private List<Long> expireRounds(int roundCount) {
    List<Long> timeouts = IntStream.range(0, roundCount).mapToObj(this::expireRound).toList();
    timer.onHeightDecided();
    return timeouts;
  }

  private long expireRound(int round) {
    long dueMillis =
        host.getMonotonicMillis() + (round == 0 ? BoardTimeouts.DEFAULT.tickIntervalMillis() : 0);
    while (!timer.pollExpiry(round, round % 7, 0)) {
      host.advanceClock(50);
    }
    return host.getMonotonicMillis() - dueMillis;
  }
}
