package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

  @Test
  void readyReplicaReportsAStoredPostponementToARequestThatDoesNotWait() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1, 1)) {
      local.startReplica(0);
      HttpEndpoint endpoint = local.openEndpoint(0);
      while (!fetchStatus(endpoint).replica().availability().equals("ready")) {
        Thread.sleep(50);
      }
      byte[] entry = signPostponement(local, 0);
      assertThat(
              getError(
                  endpoint.post(
                      "/v1/entries?wait=false", entry, Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT)))
          .isEqualTo("503 postponement_pending");
      while (fetchStatus(endpoint).rescheduleCount() == 0) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void postponementThatIsUnreadableAtTheStartIsReadAgain() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1, 1)) {
      Path pendingFile =
          Files.createDirectories(directory.resolve("replica-0/postponements")).resolve("0");
      // A regular file whose first read fails with EIO, even for root.
      Files.createSymbolicLink(pendingFile, Path.of("/proc/self/mem"));
      assertThatIOException().isThrownBy(() -> Files.readAllBytes(pendingFile));
      local.startReplica(0);
      HttpEndpoint endpoint = local.openEndpoint(0);

      Files.move(
          Files.write(directory.resolve("intact"), signPostponement(local, 0)),
          pendingFile,
          StandardCopyOption.ATOMIC_MOVE);

      while (fetchStatus(endpoint).rescheduleCount() == 0) {
        Thread.sleep(50);
      }
      assertThat(fetchStatus(endpoint).closeTimeMs())
          .isEqualTo(
              local
                  .getElection()
                  .getManifest()
                  .getClosingTime()
                  .plusHours(1)
                  .toInstant()
                  .toEpochMilli());
    }
  }

  private static ElectionStatus fetchStatus(HttpEndpoint endpoint) {
    return StatusClient.fetchStatus(endpoint, TIMEOUT).join();
  }

  private static String submitPostponement(
      LocalElection local, HttpEndpoint endpoint, int sequenceNumber) {
    byte[] entry = signPostponement(local, sequenceNumber);
    return getError(endpoint.post("/v1/entries", entry, Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT));
  }

  private static byte[] signPostponement(LocalElection local, int sequenceNumber) {
    Manifest manifest = local.getElection().getManifest();
    Reschedule reschedule =
        new Reschedule(
            sequenceNumber,
            manifest.getOpeningTime().toInstant().toEpochMilli(),
            manifest.getClosingTime().plusHours(sequenceNumber + 1L).toInstant().toEpochMilli());
    return local.getElection().signReschedule(reschedule).toEntry();
  }
}
