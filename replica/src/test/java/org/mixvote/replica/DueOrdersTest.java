package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.function.Predicate;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * A sealed election whose embargo of 2 hours ends during an outage, which lasts until hour 5. The
 * board's clock is a day behind, so the trustees' own clocks hold back no share.
 */
@Timeout(300)
class DueOrdersTest {
  private final OffsetDateTime startTime = OffsetDateTime.now(ZoneOffset.UTC).minusDays(1);
  @TempDir private Path directory;

  /** Without {@code embargoHour}, the order is a cancellation. */
  @ParameterizedTest
  @CsvSource({", finished, cancelled", "9, embargoed, ", "4, finished, certified"})
  void storedOrderPrecedesDecryptionUnlessItHasPassed(
      Integer embargoHour, String expectedPhase, String expectedOutcome) throws Exception {
    try (LocalElection local =
        new LocalElection(
            directory,
            4,
            1,
            builder ->
                builder
                    .setOpeningTime(startTime)
                    .setClosingTime(startTime.plusHours(1))
                    .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS))) {
      TestElection election = local.getElection();
      setHour(local, 0);
      sealAndStopBoard(local);
      ElectionEntry order =
          embargoHour == null
              ? election.signCancellation("Order 7")
              : election.signEmbargoExtension(getTimeMs(embargoHour));
      setHour(local, 3);
      try (Replica _ = local.startReplica(2)) {
        assertThat(submitEntry(local, order)).isEqualTo("503 postponement_pending");
      }

      setHour(local, 5);
      for (int index = 0; index < 3; index++) {
        local.startReplica(index);
      }
      ElectionStatus status =
          waitForStatus(
              local,
              candidate ->
                  candidate.result() != null
                      || (candidate.boardTimeMs() >= getTimeMs(5)
                          && candidate.phase().equals("embargoed")));
      assertThat(status.phase()).isEqualTo(expectedPhase);
      assertThat(status.result() == null ? null : status.result().outcome())
          .isEqualTo(expectedOutcome);
    }
  }

  private void sealAndStopBoard(LocalElection local) throws Exception {
    TestElection election = local.getElection();
    try (Replica _ = local.startReplica(0);
        Replica _ = local.startReplica(1);
        Replica _ = local.startReplica(2);
        Replica _ = local.startReplica(3);
        VoterClient client = local.connectClient()) {
      local.startMixer();
      LocalElection.saveBallot(client, local.buildBallot(client, 0, 1));
      waitForStatus(local, status -> status.turnout().voterCount() == 1);
      assertThat(submitEntry(local, election.signEmbargoExtension(getTimeMs(2)))).isEqualTo("none");
      assertThat(submitEntry(local, election.signReschedule(new Reschedule(0, 0, 0))))
          .isEqualTo("none");
      waitForStatus(local, status -> status.phase().equals("embargoed"));
    }
  }

  private long getTimeMs(int hour) {
    return startTime.plusHours(hour).toInstant().toEpochMilli();
  }

  private static void setHour(LocalElection local, int hour) {
    local.setClock(Clock.offset(Clock.systemUTC(), Duration.ofHours(hour).minusDays(1)));
  }

  private static String submitEntry(LocalElection local, ElectionEntry entry) throws IOException {
    try (HttpEndpoint endpoint = local.openEndpoint(2)) {
      return getError(
          endpoint.post("/v1/entries", entry.toEntry(), Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT));
    }
  }

  private static ElectionStatus waitForStatus(
      LocalElection local, Predicate<ElectionStatus> condition) throws InterruptedException {
    try (HttpEndpoint endpoint = local.openEndpoint(2)) {
      ElectionStatus status = StatusClient.fetchStatus(endpoint, TIMEOUT).join();
      while (!condition.test(status)) {
        Thread.sleep(100);
        status = StatusClient.fetchStatus(endpoint, TIMEOUT).join();
      }
      return status;
    }
  }
}
