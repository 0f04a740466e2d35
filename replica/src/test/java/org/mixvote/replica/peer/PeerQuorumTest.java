package org.mixvote.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Collects two answers for replica 5 of 7, in simulated time. */
class PeerQuorumTest {
  private static final int FAILURE = -1;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final PeerQuorum quorum = new PeerQuorum(5, 7, 2, scheduler);
  private final List<Integer> requestedPeers = new ArrayList<>();
  private final List<Long> durationsMs = new ArrayList<>();
  private final List<List<Integer>> results = new ArrayList<>();

  @Test
  void asksOnlyTheSuccessorsOnAHealthyBoard() {
    runCollections(100, _ -> 40);
    assertThat(results).hasSize(100).containsOnly(List.of(6, 0));
    assertThat(requestedPeers).hasSize(200);
  }

  @Test
  void replacesSilentPeersAndThenAvoidsThem() {
    runCollections(1000, index -> index == 6 || index == 1 ? 60_000 : 40);
    assertThat(results).hasSize(1000).allSatisfy(peers -> assertThat(peers).hasSize(2));
    assertThat(Collections.max(durationsMs)).isLessThan(500);
    assertThat(durationsMs.stream().filter(durationMs -> durationMs > 40)).hasSizeLessThan(100);
  }

  @Test
  void replacesAFailedPeerAtOnce() {
    runCollections(1, index -> index == 6 || index == 0 ? FAILURE : 40);
    assertThat(results).containsExactly(List.of(1, 2));
    assertThat(durationsMs).containsExactly(40L);
  }

  @Test
  void endsWithTooFewAnswersAfterTheTimeoutOrTheLastFailure() {
    runCollections(1, index -> index == 3 ? 40 : 60_000);
    runCollections(1, _ -> FAILURE);
    assertThat(results).containsExactly(List.of(3), List.of());
    assertThat(durationsMs).containsExactly(PeerQuorum.TIMEOUT.toMillis(), 0L);
  }

  @Test
  void addsLittleLoadWhenEveryPeerIsSlow() {
    runCollections(2000, _ -> 600);
    assertThat(results).hasSize(2000).allSatisfy(peers -> assertThat(peers).hasSize(2));
    assertThat(requestedPeers).hasSizeLessThan(2 * 2000 * 11 / 10);
  }

  /** Starts a collection every 10 ms. Each peer answers with its index. */
  private void runCollections(int count, IntUnaryOperator latencyMsByPeer) {
    for (long index = 0; index < count; index++) {
      scheduler.scheduleTask(10 * index, () -> startCollection(latencyMsByPeer));
    }
    scheduler.runAllTasks();
  }

  private void startCollection(IntUnaryOperator latencyMsByPeer) {
    long startTimeMs = scheduler.getTimeMs();
    var _ =
        quorum
            .collectAnswers(peerIndex -> askPeer(peerIndex, latencyMsByPeer.applyAsInt(peerIndex)))
            .thenAccept(
                peers -> {
                  results.add(peers);
                  durationsMs.add(scheduler.getTimeMs() - startTimeMs);
                });
  }

  private CompletableFuture<Integer> askPeer(int peerIndex, int latencyMs) {
    requestedPeers.add(peerIndex);
    if (latencyMs == FAILURE) {
      return CompletableFuture.failedFuture(new IllegalStateException("invalid answer"));
    }
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    scheduler.scheduleTask(latencyMs, () -> answer.complete(peerIndex));
    return answer;
  }
}
