package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientHistoryTest {
  private static final ClientId CLIENT = ClientId.ofName("client");

  private long nowNanos = -Duration.ofMinutes(5).toNanos();
  private final ClientHistory history = new ClientHistory(1 << 16, () -> nowNanos);

  @ParameterizedTest
  @CsvSource({
    "OTHER, VISITOR",
    "OTHER WATCHING WATCHING, VISITOR",
    "OTHER WATCHING WATCHING WATCHING, WATCHER",
    "WATCHING WATCHING WATCHING WATCHING, WATCHER",
    "WATCHING WATCHING WATCHING OTHER, VISITOR",
    "WATCHING WATCHING WATCHING VOTING, VOTER",
    "VOTING OTHER WATCHING WATCHING WATCHING, VOTER"
  })
  void priorityFollowsTheActivities(String activities, Priority expectedPriority) {
    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.NEWCOMER);

    for (String activity : activities.split(" ", -1)) {
      history.recordActivity(CLIENT, Activity.valueOf(activity));
    }

    assertThat(history.getPriority(CLIENT)).isEqualTo(expectedPriority);
  }

  @Test
  void pageThatPollsEveryFiveMinutesIsNoWatcher() {
    for (int count = 0; count < 5; count++) {
      nowNanos += Duration.ofMinutes(5).toNanos();
      history.recordActivity(CLIENT, Activity.WATCHING);
    }

    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.VISITOR);
  }

  @Test
  void fullTableForgetsOlderClientsFirst() {
    recordVoters("earlier", 1 << 18);
    nowNanos += Duration.ofMinutes(1).toNanos();

    List<ClientId> voters = recordVoters("recent", 1 << 11);

    assertThat(voters).extracting(history::getPriority).containsOnly(Priority.VOTER);
  }

  private List<ClientId> recordVoters(String prefix, int count) {
    List<ClientId> voters =
        IntStream.range(0, count).mapToObj(index -> ClientId.ofName(prefix + index)).toList();
    voters.forEach(voter -> history.recordActivity(voter, Activity.VOTING));
    return voters;
  }

  @Test
  void watcherThatKeepsConnectingStaysOne() {
    for (int count = 0; count < ClientHistory.WATCHER_POLL_COUNT; count++) {
      history.recordActivity(CLIENT, Activity.WATCHING);
    }

    for (int count = 0; count < 5; count++) {
      nowNanos += Duration.ofMinutes(5).toNanos();
      assertThat(history.rankConnection(CLIENT)).isEqualTo(Priority.WATCHER);
    }
  }

  @Test
  void pollsDoNotProlongAVotersPriority() {
    history.recordActivity(CLIENT, Activity.VOTING);
    nowNanos += ClientHistory.RETENTION.toNanos();
    history.recordActivity(CLIENT, Activity.WATCHING);
    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.VOTER);

    nowNanos += Duration.ofMinutes(1).toNanos();

    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.NEWCOMER);
  }
}
