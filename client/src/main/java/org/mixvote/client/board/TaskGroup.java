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
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.mixvote.transport.Futures;

/** Concurrent tasks whose outcomes one thread consumes in order of completion. */
final class TaskGroup<T> {
  private record Task<T>(Callable<T> callable, CompletableFuture<T> result, boolean isRetry) {}

  private record Failure<T>(Callable<T> callable, IOException exception, long timeNanos) {}

  private final List<Future<?>> executions = new ArrayList<>();
  private final BlockingQueue<Task<T>> completedTasks = new LinkedBlockingQueue<>();
  private final List<Failure<T>> failures = new ArrayList<>();
  private int pendingCount;
  private int firstAttemptCount;

  void startTask(Callable<T> task) {
    firstAttemptCount++;
    startAttempt(task, /* isRetry= */ false);
  }

  private void startAttempt(Callable<T> task, boolean isRetry) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCount++;
    executions.add(
        BackgroundTasks.runInterruptibleTask(
            task, result, () -> completedTasks.add(new Task<>(task, result, isRetry))));
  }

  /**
   * Repeats the tasks that failed over {@code delay} ago, so that slow ones cannot prevent a retry.
   * It stops with the last first attempt, since retries would otherwise prolong each other forever.
   */
  void restartFailedTasks(Duration delay) {
    while (firstAttemptCount > 0
        && !failures.isEmpty()
        && System.nanoTime() - failures.getFirst().timeNanos() > delay.toNanos()) {
      startAttempt(failures.removeFirst().callable(), /* isRetry= */ true);
    }
  }

  void interruptTasks() {
    executions.forEach(execution -> execution.cancel(/* mayInterruptIfRunning= */ true));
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
      Task<T> task = completedTasks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return task == null ? Optional.empty() : recordOutcome(task);
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    }
  }

  private Optional<T> recordOutcome(Task<T> task) {
    pendingCount--;
    firstAttemptCount -= task.isRetry() ? 0 : 1;
    try {
      return Optional.of(Futures.await(task.result()));
    } catch (IOException exception) {
      failures.add(new Failure<>(task.callable(), exception, System.nanoTime()));
      return Optional.empty();
    }
  }

  List<IOException> getFailures() {
    return failures.stream().map(Failure::exception).toList();
  }

  IOException combineFailures() {
    return combineFailures(getFailures());
  }

  /** Returns one exception with the messages of all {@code failures}, which it suppresses. */
  static IOException combineFailures(List<IOException> failures) {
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
