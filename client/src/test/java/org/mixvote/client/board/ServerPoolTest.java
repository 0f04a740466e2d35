package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mixvote.transport.Futures;

@Timeout(60)
class ServerPoolTest {
  @Test
  void tricklingServerPreventsNoRetryOfAnotherAndIsThenInterrupted() throws Exception {
    ServerPool<String> pool =
        new ServerPool<>(List.of("trickling", "intact"), Duration.ofMillis(100));
    AtomicBoolean hasFailed = new AtomicBoolean();
    CompletableFuture<Boolean> interruption = new CompletableFuture<>();

    String result =
        pool.callFastestOfAll(
            server -> {
              if (server.equals("trickling")) {
                try {
                  Futures.sleep(Duration.ofSeconds(40));
                } finally {
                  interruption.complete(Thread.currentThread().isInterrupted());
                }
              } else if (!hasFailed.getAndSet(true)) {
                throw new IOException("injected failure");
              }
              return server;
            });

    assertThat(result).isEqualTo("intact");
    assertThat(interruption.get()).isTrue();
  }

  @Test
  void fastResponseAfterManyHedgeDelaysIsNoCongestion() throws IOException {
    int serverCount = 9;
    ServerPool<Integer> pool =
        new ServerPool<>(IntStream.range(0, serverCount).boxed().toList(), Duration.ofMillis(850));
    AtomicInteger callCount = new AtomicInteger();

    pool.callFastestOfAll(
        server -> {
          if (callCount.incrementAndGet() < serverCount) {
            Futures.sleep(Duration.ofSeconds(40));
          }
          return server;
        });

    assertThat(pool.getCongestionDelayNanos()).isZero();
  }

  @Test
  void responseToAnEarlierRequestDoesNotClearASuspicion() throws Exception {
    ServerPool<String> pool = new ServerPool<>(List.of("first", "second"));
    CompletableFuture<String> calledServer = new CompletableFuture<>();
    CompletableFuture<String> delayedResponse = new CompletableFuture<>();
    CompletableFuture<String> earlierCall = new CompletableFuture<>();
    BackgroundTasks.runTask(
        () ->
            pool.callFastest(
                server -> {
                  calledServer.complete(server);
                  return delayedResponse.join();
                }),
        earlierCall,
        () -> {});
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
