package org.mixvote.replica.peer;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Runs tasks in simulated time. */
final class ManualScheduler implements Scheduler {
  private record Task(long timeMs, long sequenceNumber, Runnable action) {}

  private final NavigableSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::timeMs).thenComparingLong(Task::sequenceNumber));
  private long timeMs;
  private long taskCount;

  @Override
  public long getTimeMs() {
    return timeMs;
  }

  @Override
  public Runnable scheduleTask(long delayMs, Runnable action) {
    Task task = new Task(timeMs + delayMs, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  void runAllTasks() {
    while (!tasks.isEmpty()) {
      Task task = tasks.removeFirst();
      timeMs = task.timeMs();
      task.action().run();
    }
  }
}
