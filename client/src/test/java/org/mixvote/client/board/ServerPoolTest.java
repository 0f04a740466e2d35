package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ServerPoolTest {
  @Test
  void responseToAnEarlierRequestDoesNotClearASuspicion() throws Exception {
    ServerPool<String> pool = new ServerPool<>(List.of("first", "second"));
    CompletableFuture<String> calledServer = new CompletableFuture<>();
    CompletableFuture<String> delayedResponse = new CompletableFuture<>();
    CompletableFuture<String> earlierCall =
        BackgroundTasks.startTask(
            () ->
                pool.callFastest(
                    server -> {
                      calledServer.complete(server);
                      return delayedResponse.join();
                    }));
    String faultyServer = calledServer.join();
    AtomicBoolean hasFailed = new AtomicBoolean();
    while (!hasFailed.get()) {
      pool.callNext(
          Duration.ofMinutes(1),
          server -> {
            if (server.equals(faultyServer)) {
              hasFailed.set(true);
              throw new IOException("injected failure");
            }
            return server;
          });
    }

    delayedResponse.complete(faultyServer);
    earlierCall.join();

    Queue<String> callOrder = new ConcurrentLinkedQueue<>();
    pool.callFastest(callOrder::add);
    assertThat(callOrder.peek()).isNotEqualTo(faultyServer);
  }
}
