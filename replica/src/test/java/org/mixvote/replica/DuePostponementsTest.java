package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.http.HttpEndpoint;

@Timeout(120)
class DuePostponementsTest {
  private static final long HALF_OUTAGE_MS = 10_000;

  @TempDir private Path directory;

  @Test
  void postponementOutlastsAShortOutageAcrossTheClose() throws Exception {
    assertThat(runOutage(3_600_000).rescheduleCount()).isEqualTo(1);
  }

  @Test
  void expiredPostponementDoesNotDelayTheClose() throws Exception {
    assertThat(runOutage(HALF_OUTAGE_MS / 2).rescheduleCount()).isZero();
  }

  /** Returns the status after an outage, in which only replica 2 receives the postponement. */
  private ElectionStatus runOutage(long postponementMs) throws Exception {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      Manifest manifest = local.getElection().getManifest();
      long closingTimeMs = manifest.getClosingTime().toInstant().toEpochMilli();
      local.setClock(createClock(closingTimeMs - HALF_OUTAGE_MS));
      try (Replica _ = local.startReplica(0);
          Replica _ = local.startReplica(1);
          Replica _ = local.startReplica(2)) {
        waitForBoardTime(local.openEndpoint(2), closingTimeMs - HALF_OUTAGE_MS);
      }
      local.setClock(createClock(closingTimeMs + HALF_OUTAGE_MS));
      local.startReplica(2);
      HttpEndpoint endpoint = local.openEndpoint(2);
      Reschedule reschedule =
          new Reschedule(
              0,
              manifest.getOpeningTime().toInstant().toEpochMilli(),
              closingTimeMs + postponementMs);
      byte[] entry = local.getElection().signReschedule(reschedule).toEntry();
      assertThat(getError(endpoint.post("/v1/entries", entry, Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT)))
          .isEqualTo("503 postponement_pending");
      local.startReplica(0);
      local.startReplica(1);
      return waitForBoardTime(endpoint, closingTimeMs + HALF_OUTAGE_MS);
    }
  }

  private static Clock createClock(long timeMs) {
    return Clock.fixed(Instant.ofEpochMilli(timeMs), ZoneOffset.UTC);
  }

  private static ElectionStatus waitForBoardTime(HttpEndpoint endpoint, long timeMs)
      throws InterruptedException {
    while (true) {
      ElectionStatus status = StatusClient.fetchStatus(endpoint, TIMEOUT).join();
      if (status.boardTimeMs() >= timeMs) {
        return status;
      }
      Thread.sleep(50);
    }
  }
}
