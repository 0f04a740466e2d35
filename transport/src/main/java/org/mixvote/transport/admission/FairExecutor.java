package org.mixvote.transport.admission;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import org.mixvote.transport.BoundedExecutors;

/** A thread pool that serves its clients in round-robin order. Thread-safe. */
public final class FairExecutor implements AutoCloseable {
  private final FairShareTable<Runnable> tasks = new FairShareTable<>();
  private final ExecutorService threads;
  private final int queueCapacity;

  /** Creates a pool whose queue is bounded as in {@link FairShareTable#tryAddRequestItem}. */
  public FairExecutor(String threadName, int threadCount, int queueCapacity) {
    this.queueCapacity = queueCapacity;
    threads = BoundedExecutors.create(threadName, threadCount, Integer.MAX_VALUE);
  }

  /** Returns the executor for the stages of {@code client}'s futures. */
  public Executor getExecutor(ClientId client) {
    return task -> {
      // The wrapper makes two submissions of one task distinct items.
      if (threads.isShutdown()
          || !tasks.tryAddRequestItem(client, new FutureTask<>(task, true), queueCapacity)) {
        throw new RejectedExecutionException(
            "the pool is closed, or its queue of " + queueCapacity + " tasks is full");
      }
      threads.execute(() -> tasks.pollItem().ifPresent(Runnable::run));
    };
  }

  /** Discards the queued tasks and waits for the running ones. */
  @Override
  public void close() {
    threads.shutdown();
    while (tasks.countItems() > 0) {
      tasks.pollItem();
    }
    threads.close();
  }
}
