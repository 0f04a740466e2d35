package org.mixvote.math.parallel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Daemon threads, started on demand, that help callers with their jobs. A caller runs tasks of its
 * own job until none is unclaimed, so jobs nest and never wait for a free worker. Until the last
 * task ends, it helps only with jobs nested in its own, which cannot touch the workspaces that it
 * is using.
 */
public final class WorkerPool {
  /** Work on the indexes from {@code from}, inclusive, to {@code to}, exclusive. */
  @FunctionalInterface
  public interface BlockAction {
    void run(int from, int to);
  }

  private static final ThreadLocal<Boolean> IS_BACKGROUND = ThreadLocal.withInitial(() -> false);
  private static final ThreadLocal<@Nullable Job> CURRENT_JOB = new ThreadLocal<>();
  private static final ReentrantLock LOCK = new ReentrantLock();
  private static final Condition JOB_ADDED = LOCK.newCondition();
  private static final Condition JOB_NESTED_OR_COMPLETED = LOCK.newCondition();

  /** Guarded by {@link #LOCK}, like {@link #workerCount}. Each job has a caller blocked in it. */
  private static final List<Job> JOBS = new ArrayList<>();

  private static int workerCount;
  private static volatile int threadCount = Runtime.getRuntime().availableProcessors();

  private static volatile boolean isBackgroundRestricted;

  private WorkerPool() {}

  public static void setBackgroundRestricted(boolean isRestricted) {
    if (isBackgroundRestricted != isRestricted) {
      LOCK.lock();
      try {
        isBackgroundRestricted = isRestricted;
        JOB_ADDED.signalAll();
      } finally {
        LOCK.unlock();
      }
    }
  }

  public static int getThreadCount() {
    return threadCount;
  }

  public static void setThreadCount(int count) {
    threadCount = count;
  }

  /** Calls {@code action} with the jobs that it starts marked as background jobs. */
  public static <T> T callAtLowPriority(Supplier<T> action) {
    boolean wasBackground = IS_BACKGROUND.get();
    IS_BACKGROUND.set(true);
    try {
      return action.get();
    } finally {
      IS_BACKGROUND.set(wasBackground);
    }
  }

  /** Calls {@code action} with jobs that fail once the current thread is interrupted. */
  public static <T> T callInterruptibly(Supplier<T> action) {
    Job outerJob = CURRENT_JOB.get();
    CURRENT_JOB.set(Job.createInterruptible(outerJob));
    try {
      return action.get();
    } finally {
      CURRENT_JOB.set(outerJob);
    }
  }

  /** Divides {@code size} evenly into the fewest blocks of at most {@code maximumBlockSize}. */
  public static void forEachBlock(int size, int maximumBlockSize, BlockAction action) {
    long blockCount = Math.ceilDiv(size, maximumBlockSize);
    forEachIndex(
        (int) blockCount,
        block ->
            action.run(
                (int) ((long) block * size / blockCount),
                (int) ((block + 1L) * size / blockCount)));
  }

  public static void forEachIndex(int count, IntConsumer action) {
    if (count <= 1 || threadCount == 1) {
      Job currentJob = CURRENT_JOB.get();
      for (int index = 0; index < count; index++) {
        if (currentJob != null) {
          currentJob.requireNotCancelled();
        }
        action.accept(index);
      }
      return;
    }
    runJob(count, action, () -> {});
  }

  /**
   * Runs {@code blockingAction} in this thread while the workers run {@code action}. If both throw,
   * the exception of {@code action} is thrown.
   */
  public static void runConcurrently(Runnable action, Runnable blockingAction) {
    if (threadCount == 1) {
      action.run();
      blockingAction.run();
    } else {
      runJob(1, _ -> action.run(), blockingAction);
    }
  }

  private static void runJob(int count, IntConsumer action, Runnable callerAction) {
    Job job = new Job(count, action, IS_BACKGROUND.get(), CURRENT_JOB.get());
    addJob(job);
    try {
      callerAction.run();
    } finally {
      while (job.hasUnclaimedTask()) {
        runTask(job);
      }
      for (Job nested = awaitNestedJob(job); nested != null; nested = awaitNestedJob(job)) {
        runTask(nested);
      }
      job.rethrowFailure();
    }
  }

  private static void addJob(Job job) {
    LOCK.lock();
    try {
      for (; workerCount < threadCount - 1; workerCount++) {
        int workerIndex = workerCount;
        Thread.ofPlatform()
            .daemon()
            .name("math-worker-" + workerIndex)
            .start(() -> runWorker(workerIndex));
      }
      JOBS.add(job);
      JOB_ADDED.signalAll();
      if (CURRENT_JOB.get() != null) {
        JOB_NESTED_OR_COMPLETED.signalAll();
      }
    } finally {
      LOCK.unlock();
    }
  }

  /**
   * Returns a job nested in {@code job} that has work left, or null once {@code job} is complete.
   */
  private static @Nullable Job awaitNestedJob(Job job) {
    LOCK.lock();
    try {
      JOBS.remove(job);
      while (!job.isComplete()) {
        for (Job other : JOBS) {
          if (other.hasUnclaimedTask() && other.isNestedIn(job)) {
            return other;
          }
        }
        JOB_NESTED_OR_COMPLETED.awaitUninterruptibly();
      }
      return null;
    } finally {
      LOCK.unlock();
    }
  }

  private static void runWorker(int workerIndex) {
    while (true) {
      // An idle worker holds no reference to a job, which would keep its arrays alive.
      runTask(awaitJob(workerIndex));
    }
  }

  private static void runTask(Job job) {
    boolean wasBackground = IS_BACKGROUND.get();
    Job outerJob = CURRENT_JOB.get();
    IS_BACKGROUND.set(job.isBackground());
    CURRENT_JOB.set(job);
    boolean isComplete = job.runNextTask();
    CURRENT_JOB.set(outerJob);
    IS_BACKGROUND.set(wasBackground);
    if (isComplete) {
      LOCK.lock();
      try {
        JOB_NESTED_OR_COMPLETED.signalAll();
      } finally {
        LOCK.unlock();
      }
    }
  }

  private static Job awaitJob(int workerIndex) {
    LOCK.lock();
    try {
      while (true) {
        Job job = workerIndex < threadCount - 1 ? findJob() : null;
        boolean isReserved = isBackgroundRestricted && workerIndex >= threadCount / 4;
        if (job != null && !(isReserved && job.isBackground())) {
          return job;
        }
        JOB_ADDED.awaitUninterruptibly();
      }
    } finally {
      LOCK.unlock();
    }
  }

  /** Returns the oldest foreground job that has work left, or else the oldest background job. */
  private static @Nullable Job findJob() {
    Job backgroundJob = null;
    for (Job job : JOBS) {
      if (job.hasUnclaimedTask()) {
        if (!job.isBackground()) {
          return job;
        }
        backgroundJob = backgroundJob == null ? job : backgroundJob;
      }
    }
    return backgroundJob;
  }
}
