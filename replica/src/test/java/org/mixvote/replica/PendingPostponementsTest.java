package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import java.nio.file.Files;
import java.nio.file.Path;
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
class PendingPostponementsTest {
  @TempDir private Path directory;

  @Test
  void postponementStaysPendingUntilItsPredecessorIsLogged() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      local.startReplica(0);
      HttpEndpoint endpoint = local.openEndpoint(0);
      assertThat(submitPostponement(local, endpoint, 1)).isEqualTo("503 postponement_pending");
      local.startReplica(1);
      local.startReplica(2);
      while (!fetchStatus(endpoint).replica().availability().equals("ready")) {
        Thread.sleep(50);
      }
      long readyTimeMs = fetchStatus(endpoint).boardTimeMs();
      while (fetchStatus(endpoint).boardTimeMs() < readyTimeMs + 1000) {
        Thread.sleep(50);
      }
      Path pendingFile = directory.resolve("replica-0/postponements/1");
      assertThat(pendingFile).exists();

      assertThat(submitPostponement(local, endpoint, 0)).isIn("none", "503 postponement_pending");

      while (Files.exists(pendingFile)) {
        Thread.sleep(50);
      }
      while (fetchStatus(endpoint).rescheduleCount() < 2) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void postponementIsPendingOnlyOnceItIsStored() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      local.startReplica(0);
      HttpEndpoint endpoint = local.openEndpoint(0);
      Path obstacle = Files.createFile(directory.resolve("replica-0/postponements"));
      assertThat(submitPostponement(local, endpoint, 0)).isEqualTo("500 internal_error");

      Files.delete(obstacle);
      assertThat(submitPostponement(local, endpoint, 0)).isEqualTo("503 postponement_pending");
      assertThat(directory.resolve("replica-0/postponements/0")).isNotEmptyFile();
    }
  }

  private static ElectionStatus fetchStatus(HttpEndpoint endpoint) {
    return StatusClient.fetchStatus(endpoint, TIMEOUT).join();
  }

  private static String submitPostponement(
      LocalElection local, HttpEndpoint endpoint, int sequenceNumber) {
    Manifest manifest = local.getElection().getManifest();
    Reschedule reschedule =
        new Reschedule(
            sequenceNumber,
            manifest.getOpeningTime().toInstant().toEpochMilli(),
            manifest.getClosingTime().plusHours(sequenceNumber + 1L).toInstant().toEpochMilli());
    byte[] entry = local.getElection().signReschedule(reschedule).toEntry();
    return getError(endpoint.post("/v1/entries", entry, Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT));
  }
}
