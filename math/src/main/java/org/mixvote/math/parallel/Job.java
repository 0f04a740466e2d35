package org.mixvote.math.parallel;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Numbered tasks that any threads claim in ascending order. */
final class Job {
  private final int taskCount;
  private final IntConsumer action;
  private final Priority priority;
  private final @Nullable Job parent;

  /** The thread whose interruption cancels this job and those nested in it. */
  private final @Nullable Thread owner;

  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile int failedIndex = Integer.MAX_VALUE;
  private volatile @Nullable Throwable failure;

  /** {@code parent} is the job, if any, whose task started this one. */
  Job(int taskCount, IntConsumer action, Priority priority, @Nullable Job parent) {
    this(taskCount, action, priority, parent, parent == null ? null : parent.owner);
  }

  private Job(
      int taskCount,
      IntConsumer action,
      Priority priority,
      @Nullable Job parent,
      @Nullable Thread owner) {
    this.parent = parent;
    this.owner = owner;
    this.taskCount = taskCount;
    this.action = action;
    this.priority = priority;
  }

  /** Returns a job without tasks, whose nested jobs fail once the current thread is interrupted. */
  static Job createInterruptible(@Nullable Job parent) {
    return new Job(0, _ -> {}, Priority.FOREGROUND, parent, Thread.currentThread());
  }

  Priority getPriority() {
    return priority;
  }

  boolean hasUnclaimedTask() {
    return nextIndex.get() < taskCount;
  }

  boolean isComplete() {
    return finishedCount.get() == taskCount;
  }

  boolean isNestedIn(Job ancestor) {
    return parent != null && (parent.equals(ancestor) || parent.isNestedIn(ancestor));
  }

  /**
   * Runs the next task, if there is one, and tells whether it completed the job. Tasks after a
   * failed one are skipped.
   */
  boolean runNextTask() {
    int index = nextIndex.getAndIncrement();
    if (index >= taskCount) {
      return false;
    }
    try {
      requireNotCancelled();
      if (index < failedIndex) {
        action.accept(index);
      }
    } catch (Throwable thrown) {
      recordFailure(index, thrown);
    }
    return finishedCount.incrementAndGet() == taskCount;
  }

  void requireNotCancelled() {
    if (owner != null && owner.isInterrupted()) {
      throw new CancellationException("thread " + owner.getName() + " was interrupted");
    }
  }

  /** Throws what a sequential run would have thrown. */
  void rethrowFailure() {
    switch (failure) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Error error -> throw error;
      default -> throw new IllegalStateException("task " + failedIndex + " failed", failure);
    }
  }

  private synchronized void recordFailure(int index, Throwable thrown) {
    if (index < failedIndex) {
      failedIndex = index;
      failure = thrown;
    }
  }
}
