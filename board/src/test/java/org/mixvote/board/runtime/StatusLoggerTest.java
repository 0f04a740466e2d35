package org.mixvote.board.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;

class StatusLoggerTest {
  private final List<String> lines = new ArrayList<>();
  private final StatusLogger logger =
      new StatusLogger(
          0,
          createStatus(true, false, 0),
          _ -> List.of("192.0.2.1:1", "192.0.2.2:2"),
          (level, line) -> lines.add(level + " " + line));

  @Test
  void logsConnectionsAtMostOnceASecond() {
    for (int timeMillis = 0; timeMillis < 2000; timeMillis += 200) {
      logger.logChanges(createStatus(true, timeMillis % 400 == 0, 0), timeMillis);
    }

    assertThat(lines)
        .containsExactly(
            "INFO Replica 3 is connected at 192.0.2.2:2",
            "WARN Replica 3 is disconnected or silent");
  }

  @Test
  void warnsOnceOfADuplicateKeyWithBothAddresses() {
    logger.logChanges(createStatus(true, false, 1), 0);
    logger.logChanges(createStatus(true, false, 2), 5000);

    assertThat(lines)
        .singleElement()
        .asString()
        .contains("WARN", "replica 3 runs twice", "192.0.2.1:1 and 192.0.2.2:2");
  }

  @Test
  void warnsOfARolledBackDisk() {
    logger.logChanges(createStatus(false, false, 0), 0);

    assertThat(lines).singleElement().asString().contains("WARN", "rolled back");
  }

  private static BoardStatus createStatus(
      boolean isDiskIntact, boolean isPeerReachable, long duplicateKeyCount) {
    OptionalLong unknown = OptionalLong.empty();
    BoardStatus.PeerStatus peer =
        new BoardStatus.PeerStatus(
            3,
            isPeerReachable,
            0,
            Optional.empty(),
            unknown,
            unknown,
            unknown,
            false,
            duplicateKeyCount > 0,
            duplicateKeyCount,
            0);
    return new BoardStatus(
        Participation.JOINING, false, 0, 0, 0, 0, 0, 0, 0, isDiskIntact, 0, false, List.of(peer));
  }
}
