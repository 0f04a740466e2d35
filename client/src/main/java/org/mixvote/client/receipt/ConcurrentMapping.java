package org.mixvote.client.receipt;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Maps a list asynchronously. A call that completes starts the next, whatever else is pending. */
final class ConcurrentMapping<I, O> {
  private final List<? extends I> inputs;
  private final Function<I, CompletableFuture<O>> mapper;
  private final AtomicReferenceArray<O> outputs;
  private final AtomicInteger nextIndex = new AtomicInteger();

  private ConcurrentMapping(List<? extends I> inputs, Function<I, CompletableFuture<O>> mapper) {
    this.inputs = inputs;
    this.mapper = mapper;
    outputs = new AtomicReferenceArray<>(inputs.size());
  }

  /**
   * Returns the outputs in order. At most {@code concurrency} calls are pending; none follows a
   * failure.
   */
  static <I, O> CompletableFuture<List<O>> mapInputs(
      List<? extends I> inputs, int concurrency, Function<I, CompletableFuture<O>> mapper) {
    ConcurrentMapping<I, O> mapping = new ConcurrentMapping<>(inputs, mapper);
    return CompletableFuture.allOf(
            IntStream.range(0, Math.min(concurrency, inputs.size()))
                .mapToObj(_ -> mapping.startWorker())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> IntStream.range(0, inputs.size()).mapToObj(mapping.outputs::get).toList());
  }

  private CompletableFuture<Void> startWorker() {
    return CompletableFuture.allOf()
        .thenCompose(_ -> mapRemainingInputs())
        .whenComplete((_, _) -> nextIndex.set(inputs.size()));
  }

  private CompletableFuture<Void> mapRemainingInputs() {
    for (int next = nextIndex.getAndIncrement();
        next < inputs.size();
        next = nextIndex.getAndIncrement()) {
      int index = next;
      CompletableFuture<Void> call =
          mapper.apply(inputs.get(index)).thenAccept(output -> outputs.set(index, output));
      if (call.state() != Future.State.SUCCESS) {
        return call.thenCompose(_ -> mapRemainingInputs());
      }
    }
    return CompletableFuture.allOf();
  }
}
