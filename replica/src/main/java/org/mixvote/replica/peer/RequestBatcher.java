package org.mixvote.replica.peer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Joins the requests to one peer into batches. A request after a pause leaves at once, and under
 * load one batch leaves in each interval. Thread-safe.
 */
public final class RequestBatcher<Q, A> {
  public static final int MAXIMUM_BATCH_SIZE = 256;
  static final long INTERVAL_MS = 10;

  private record Batch<Q, A>(List<Q> requests, CompletableFuture<List<A>> answers) {
    Batch() {
      this(new ArrayList<>(), new CompletableFuture<>());
    }
  }

  private final Scheduler scheduler;
  private final Function<List<Q>, CompletableFuture<List<A>>> sender;
  private Batch<Q, A> openBatch = new Batch<>();
  private long nextSendTimeMs;

  /** Creates a batcher whose {@code sender} returns one answer for each request, in order. */
  public RequestBatcher(Scheduler scheduler, Function<List<Q>, CompletableFuture<List<A>>> sender) {
    this.scheduler = scheduler;
    this.sender = sender;
    this.nextSendTimeMs = scheduler.getTimeMs();
  }

  public CompletableFuture<A> submitRequest(Q request) {
    Batch<Q, A> batch;
    int index;
    boolean isDue;
    synchronized (this) {
      batch = openBatch;
      index = batch.requests().size();
      batch.requests().add(request);
      long delayMs = nextSendTimeMs - scheduler.getTimeMs();
      isDue = (delayMs <= 0 || index + 1 == MAXIMUM_BATCH_SIZE) && tryCloseBatch(batch);
      if (!isDue && index == 0) {
        scheduler.scheduleTask(delayMs, () -> sendIfOpen(batch));
      }
    }
    if (isDue) {
      sendBatch(batch);
    }
    return batch.answers().thenApply(answers -> answers.get(index));
  }

  private void sendIfOpen(Batch<Q, A> batch) {
    if (tryCloseBatch(batch)) {
      sendBatch(batch);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized boolean tryCloseBatch(Batch<Q, A> batch) {
    if (batch != openBatch) {
      return false;
    }
    openBatch = new Batch<>();
    nextSendTimeMs = scheduler.getTimeMs() + INTERVAL_MS;
    return true;
  }

  private void sendBatch(Batch<Q, A> batch) {
    var _ =
        CompletableFuture.completedFuture(batch.requests())
            .thenCompose(sender)
            .thenApply(batch.answers()::complete)
            .exceptionally(batch.answers()::completeExceptionally);
  }
}
