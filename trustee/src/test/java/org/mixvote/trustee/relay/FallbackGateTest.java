package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FallbackGateTest {
  private final Queue<Runnable> timerTasks = new ArrayDeque<>();
  private final FallbackGate gate = new FallbackGate(3, timerTasks::add);

  @Test
  void failureWaitsForAnIntervalWithFewerChunksThanABusyOne() {
    IOException failure = new IOException("no confirmation");
    CompletableFuture<?> delivery = gate.delayFailure(failure);

    runInterval(3);
    runInterval(10);
    assertThat(delivery).isNotDone();

    runInterval(2);
    assertThat(delivery.exceptionNow()).isSameAs(failure);
    assertThat(timerTasks).isEmpty();
  }

  @Test
  void announcementThatHasTimedOutIsConfirmedWhileTheLinkIsStillBusy() {
    CompletableFuture<String> timeout = CompletableFuture.failedFuture(new IOException("timeout"));
    Queue<CompletableFuture<String>> responses =
        new ArrayDeque<>(List.of(timeout, timeout, CompletableFuture.completedFuture("stored")));
    CompletableFuture<String> delivery = gate.awaitDelivery(responses::remove);

    runInterval(3);
    assertThat(delivery).isNotDone();
    runInterval(3);

    assertThat(delivery).isCompletedWithValue("stored");
  }

  @Test
  void announcementIsNotRepeatedOnceTheDeliveryHasFailed() {
    Queue<CompletableFuture<String>> responses =
        new ArrayDeque<>(List.of(CompletableFuture.failedFuture(new IOException("refused"))));
    CompletableFuture<String> delivery = gate.awaitDelivery(responses::remove);

    runInterval(0);

    assertThat(delivery.exceptionNow()).hasMessage("refused");
    assertThat(timerTasks).isEmpty();
  }

  private void runInterval(int chunkCount) {
    for (int count = 0; count < chunkCount; count++) {
      gate.recordSentChunk();
    }
    for (int taskCount = timerTasks.size(); taskCount > 0; taskCount--) {
      timerTasks.remove().run();
    }
  }
}
