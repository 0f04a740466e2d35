package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
  void pollsDoNotProlongAVotersPriority() {
    history.recordActivity(CLIENT, Activity.VOTING);
    nowNanos += ClientHistory.RETENTION.toNanos();
    history.recordActivity(CLIENT, Activity.WATCHING);
    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.VOTER);

    nowNanos += Duration.ofMinutes(1).toNanos();

    assertThat(history.getPriority(CLIENT)).isEqualTo(Priority.NEWCOMER);
  }
}
