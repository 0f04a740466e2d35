package org.mixvote.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
  private final ManualScheduler scheduler = new ManualScheduler();

  @Test
  void sendsTheFirstRequestAtOnceAndTheRestInBoundedBatches() {
    List<String> batches = new ArrayList<>();
    RequestBatcher<Integer, Integer> batcher =
        new RequestBatcher<>(
            scheduler,
            requests -> {
              batches.add(requests.size() + " at " + scheduler.getTimeMs());
              return CompletableFuture.completedFuture(
                  requests.stream().map(request -> -request).toList());
            });
    List<CompletableFuture<Integer>> answers =
        IntStream.range(0, 300).mapToObj(batcher::submitRequest).toList();
    scheduler.runAllTasks();

    assertThat(batches).containsExactly("1 at 0", "256 at 0", "43 at 10");
    IntStream.range(0, 300)
        .forEach(index -> assertThat(answers.get(index)).isCompletedWithValue(-index));
  }

  @Test
  void failsTheRequestsThatAFailedOrShortBatchLeavesUnanswered() {
    assertThat(
            new RequestBatcher<Integer, Integer>(
                    scheduler, _ -> CompletableFuture.completedFuture(List.of()))
                .submitRequest(1))
        .isCompletedExceptionally();
    assertThat(
            new RequestBatcher<Integer, Integer>(
                    scheduler,
                    _ -> {
                      throw new IllegalStateException("the endpoint is closed");
                    })
                .submitRequest(1))
        .isCompletedExceptionally();
  }
}
