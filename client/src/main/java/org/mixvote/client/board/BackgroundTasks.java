package org.mixvote.client.board;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.mixvote.common.RetryingThreadPool;

/** Runs blocking transfers on shared daemon threads. Each caller bounds its own concurrency. */
final class BackgroundTasks {
  private static final ExecutorService EXECUTOR =
      RetryingThreadPool.createCachedPool(
          Thread.ofPlatform().daemon().name("transfer-", 0).factory());

  private BackgroundTasks() {}

  /** Completes {@code result} with the outcome of {@code task}, then runs {@code callback}. */
  static <T> void runTask(Callable<T> task, CompletableFuture<T> result, Runnable callback) {
    var _ = runInterruptibleTask(task, result, callback);
  }

  /** Like {@link #runTask}, and returns a future that can interrupt the task. */
  static <T> Future<?> runInterruptibleTask(
      Callable<T> task, CompletableFuture<T> result, Runnable callback) {
    return EXECUTOR.submit(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
          callback.run();
        });
  }
}
