package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoTest {
  private final Memo<String, Integer> memo = new Memo<>(2);
  private final AtomicInteger computationCount = new AtomicInteger();

  @Test
  void evictsLeastRecentlyUsedResult() {
    assertThat(Stream.of("a", "b", "a", "c", "a", "b").map(this::getValue))
        .containsExactly(1, 2, 1, 3, 1, 4);
  }

  @Test
  void sharesRunningComputationAndBlocksNoOtherKey() throws Exception {
    List<Future<Integer>> waiters = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      memo.getOrCompute(
          "a",
          () -> {
            waiters.add(threads.submit(() -> getValue("a")));
            return 100 + CompletableFuture.supplyAsync(() -> getValue("b"), threads).join();
          });
    }

    assertThat(waiters.getFirst().get()).isEqualTo(101);
  }

  private int getValue(String key) {
    return memo.getOrCompute(key, computationCount::incrementAndGet);
  }
}
