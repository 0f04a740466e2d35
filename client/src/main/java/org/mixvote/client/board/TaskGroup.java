package org.mixvote.client.board;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.mixvote.transport.Futures;

/** Concurrent tasks whose outcomes one thread consumes in order of completion. */
final class TaskGroup<T> {
  private final BlockingQueue<CompletableFuture<T>> completedTasks = new LinkedBlockingQueue<>();
  private final List<IOException> failures = new ArrayList<>();
  private int pendingCount;

  void startTask(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCount++;
    BackgroundTasks.runTask(task, result, () -> completedTasks.add(result));
  }

  int getPendingCount() {
    return pendingCount;
  }

  /**
   * Waits for one task. Returns nothing at the timeout or if the task threw an IOException, which
   * is recorded. Any other failure of the task is rethrown.
   */
  Optional<T> pollResult(Duration timeout) throws InterruptedIOException {
    try {
      CompletableFuture<T> task = completedTasks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (task != null) {
        pendingCount--;
        return Optional.of(Futures.await(task));
      }
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    } catch (IOException exception) {
      failures.add(exception);
    }
    return Optional.empty();
  }

  List<IOException> getFailures() {
    return List.copyOf(failures);
  }

  /** Returns one exception with the messages of all recorded failures, which it suppresses. */
  IOException combineFailures() {
    IOException combined =
        new IOException(
            failures.stream()
                .map(Throwable::getMessage)
                .distinct()
                .collect(Collectors.joining("; ")));
    failures.forEach(combined::addSuppressed);
    return combined;
  }
}
