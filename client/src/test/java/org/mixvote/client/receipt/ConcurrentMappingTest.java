package org.mixvote.client.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentMappingTest {
  private final List<Integer> inputs = IntStream.range(0, 40_000).boxed().toList();
  private final Map<Integer, CompletableFuture<Integer>> pendingCalls = new HashMap<>();
  private final CompletableFuture<List<Integer>> outputs =
      ConcurrentMapping.mapInputs(inputs, 2, this::mapInput);

  @Test
  void onlyPendingCallsCountTowardsTheConcurrency() {
    assertThat(pendingCalls).containsOnlyKeys(0, 10_000);
    pendingCalls.get(10_000).complete(10_000);
    assertThat(pendingCalls).containsOnlyKeys(0, 10_000, 20_000);
    pendingCalls.get(20_000).complete(20_000);
    pendingCalls.get(30_000).complete(30_000);
    assertThat(outputs).isNotDone();
    pendingCalls.get(0).complete(0);
    assertThat(outputs).isCompletedWithValue(inputs);
  }

  @Test
  void startsNoCallAfterAFailure() {
    pendingCalls.get(0).completeExceptionally(new IllegalStateException());
    pendingCalls.get(10_000).complete(10_000);
    assertThat(pendingCalls).containsOnlyKeys(0, 10_000);
    assertThat(outputs).isCompletedExceptionally();
  }

  private CompletableFuture<Integer> mapInput(int input) {
    return input % 10_000 == 0
        ? pendingCalls.computeIfAbsent(input, _ -> new CompletableFuture<>())
        : CompletableFuture.completedFuture(input);
  }
}
