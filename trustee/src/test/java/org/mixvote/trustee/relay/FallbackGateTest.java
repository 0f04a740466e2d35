package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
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

  private void runInterval(int chunkCount) {
    for (int count = 0; count < chunkCount; count++) {
      gate.recordSentChunk();
    }
    timerTasks.remove().run();
  }
}
