package org.mixvote.math.parallel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which job a free worker helps. It has no thread and reads no clock. Not thread-safe. Each
 * job has a caller blocked in it.
 */
final class JobQueue {
  /** Longer than most serial sections between the loops of one computation. */
  static final long IDLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final List<Job> jobs = new ArrayList<>();

  /** The incomplete jobs above {@link Priority#IDLE}, and when the last one ended. */
  private int activeJobCount;

  private long activityEndNanos;

  JobQueue(long nowNanos) {
    activityEndNanos = nowNanos - IDLE_DELAY_NANOS;
  }

  void addJob(Job job) {
    jobs.add(job);
    if (job.getPriority() != Priority.IDLE) {
      activeJobCount++;
    }
  }

  /** Removes a job whose tasks are all claimed, although some may still run. */
  void removeJob(Job job) {
    jobs.remove(job);
  }

  void recordCompletion(Job job, long nowNanos) {
    if (job.getPriority() != Priority.IDLE) {
      activeJobCount--;
      activityEndNanos = nowNanos;
    }
  }

  /** Returns the oldest job of the highest priority that has work left. */
  @Nullable Job findJob() {
    Job best = null;
    for (Job job : jobs) {
      if (job.hasUnclaimedTask()
          && (best == null || job.getPriority().compareTo(best.getPriority()) < 0)) {
        best = job;
      }
    }
    return best;
  }

  /** Returns a job nested in {@code ancestor} that has work left. */
  @Nullable Job findNestedJob(Job ancestor) {
    for (Job job : jobs) {
      if (job.hasUnclaimedTask() && job.isNestedIn(ancestor)) {
        return job;
      }
    }
    return null;
  }

  /**
   * Returns how long a worker waits before it asks again, or 0 if it may start a task of {@code
   * job}. It takes no task below the foreground before {@code backgroundStartNanos}.
   */
  long computeDelayNanos(Job job, long backgroundStartNanos, long nowNanos) {
    if (job.getPriority() != Priority.FOREGROUND && nowNanos - backgroundStartNanos < 0) {
      return backgroundStartNanos - nowNanos;
    }
    return job.getPriority() != Priority.IDLE || isIdle(nowNanos) ? 0 : IDLE_DELAY_NANOS;
  }

  boolean isIdle(long nowNanos) {
    return activeJobCount == 0 && nowNanos - activityEndNanos >= IDLE_DELAY_NANOS;
  }
}
