package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.mixvote.replica.LocalElection.TIMEOUT;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.StatusClient;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;

@Timeout(120)
class WrongClockTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @ParameterizedTest
  @ValueSource(ints = {8, -60})
  void replicaWithAWrongClockIsNeitherReadyNorASpare(int offsetSeconds, @TempDir Path directory)
      throws IOException {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      local.moveReplica(3);
      for (int index = 0; index < 3; index++) {
        local.startReplica(index);
      }
      local.setClock(Clock.offset(Clock.systemUTC(), Duration.ofSeconds(offsetSeconds)));
      local.startReplica(3);

      waitForMarginWithoutSpare(local.openEndpoint(0));
      waitForMarginWithoutSpare(local.openEndpoint(3));

      URI adminUrl =
          URI.create(
              "http://"
                  + local.getAddresses().findAdminAddress(TrusteeId.ofReplica(3)).orElseThrow());
      HttpEndpoint admin = HttpEndpoint.open(local.getVertx(), adminUrl);
      while (!String.valueOf(catchThrowable(() -> admin.get("/readyz", 9999, TIMEOUT).join()))
          .contains("clock_skew_ms")) {
        Futures.sleep(POLL_INTERVAL);
      }
      assertThat(StatusClient.fetchStatus(admin, TIMEOUT).join().replica().counters())
          .containsEntry("voting", 1L);
    }
  }

  /** Waits until all four replicas answer and vote, and only three count towards the margin. */
  private static void waitForMarginWithoutSpare(HttpEndpoint endpoint) throws IOException {
    Health.Margin expected = new Health.Margin(Health.Threshold.VOTING, Role.REPLICA, 3, 3, 4);
    Health health;
    do {
      Futures.sleep(POLL_INTERVAL);
      health = StatusClient.fetchStatus(endpoint, TIMEOUT).join().health();
    } while (health.nodes().stream().anyMatch(node -> Objects.equals(node.voting(), false))
        || health.nodes().stream()
            .anyMatch(node -> node.voting() != null && node.state() == Health.State.UNREACHABLE)
        || !health.margins().contains(expected));
  }
}
