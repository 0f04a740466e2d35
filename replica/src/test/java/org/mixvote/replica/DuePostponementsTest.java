package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.Entry;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.TrusteeDecorator;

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

  /** The slow clock of replica 2 makes it propose what a faulty leader could. */
  @Test
  void replicasRefuseAnExpiredPostponementAfterABackdatedTick() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      HttpEndpoint endpoint = storeDuringOutage(local, 1000, 0);
      CompletableFuture<Refusal> refusal = new CompletableFuture<>();
      local.startReplica(
          0,
          Optional.empty(),
          Optional.empty(),
          new ReplicaDecorator(
              TrusteeDecorator.NONE, host -> capturePostponementRefusal(host, refusal), _ -> {}));
      local.startReplica(1);

      while (!refusal.isDone()) {
        assertThat(StatusClient.fetchStatus(endpoint, TIMEOUT).join().rescheduleCount()).isZero();
        Thread.sleep(50);
      }
      assertThat(refusal).isCompletedWithValue(Refusal.CLOCK_SKEW);
    }
  }

  /** Returns the status after an outage, in which only replica 2 receives the postponement. */
  private ElectionStatus runOutage(long postponementMs) throws Exception {
    try (LocalElection local = new LocalElection(directory, 4, 1)) {
      HttpEndpoint endpoint = storeDuringOutage(local, postponementMs, HALF_OUTAGE_MS);
      local.startReplica(0);
      local.startReplica(1);
      return waitForBoardTime(endpoint, getClosingTimeMs(local) + HALF_OUTAGE_MS);
    }
  }

  /**
   * Stops the board before the close, restarts replica 2 with its clock {@code clockOffsetMs} after
   * the close, and has it store a postponement. Returns its endpoint.
   */
  private static HttpEndpoint storeDuringOutage(
      LocalElection local, long postponementMs, long clockOffsetMs) throws Exception {
    Manifest manifest = local.getElection().getManifest();
    long closingTimeMs = getClosingTimeMs(local);
    local.setClock(createClock(closingTimeMs - HALF_OUTAGE_MS));
    try (Replica _ = local.startReplica(0);
        Replica _ = local.startReplica(1);
        Replica _ = local.startReplica(2)) {
      waitForBoardTime(local.openEndpoint(2), closingTimeMs - HALF_OUTAGE_MS);
    }
    local.setClock(createClock(closingTimeMs + clockOffsetMs));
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
    local.setClock(createClock(closingTimeMs + HALF_OUTAGE_MS));
    return endpoint;
  }

  private static ReplicaHost capturePostponementRefusal(
      ReplicaHost host, CompletableFuture<Refusal> refusal) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("onProposalRefused")
              && ((Proposal) arguments[0])
                  .block().getPayload().stream()
                      .map(Entry::getBytes)
                      .anyMatch(RescheduleEntry::isReschedule)) {
            refusal.complete((Refusal) arguments[1]);
          }
          return method.invoke(host, arguments);
        };
    return (ReplicaHost)
        Proxy.newProxyInstance(
            ReplicaHost.class.getClassLoader(), new Class<?>[] {ReplicaHost.class}, handler);
  }

  private static long getClosingTimeMs(LocalElection local) {
    return local.getElection().getManifest().getClosingTime().toInstant().toEpochMilli();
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
