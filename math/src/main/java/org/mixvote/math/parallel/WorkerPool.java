package org.mixvote.math.parallel;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  /**
   * After a foreground task, a worker waits this long for another before it takes a background
   * task. That may last far longer than the gap between two loops of one computation.
   */
  private static final long BACKGROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Bounds the pause before an idle task, in case another job waits for a lock that it holds. */
  private static final long MAXIMUM_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final ThreadLocal<Supplier<Priority>> PRIORITY =
      ThreadLocal.withInitial(() -> () -> Priority.FOREGROUND);
  private static final ThreadLocal<Boolean> IS_IN_TASK = ThreadLocal.withInitial(() -> false);
  private static final ThreadLocal<@Nullable Job> CURRENT_JOB = new ThreadLocal<>();
  private static final ReentrantLock LOCK = new ReentrantLock();
  private static final Condition JOB_ADDED = LOCK.newCondition();
  private static final Condition JOB_NESTED_OR_COMPLETED = LOCK.newCondition();

  /** Guarded by {@link #LOCK}, like {@link #workerCount}. */
  private static final JobQueue JOBS = new JobQueue(System.nanoTime());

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

  /** Calls {@code action}, whose jobs have {@code priority}. */
  public static <T> T callAtPriority(Priority priority, Supplier<T> action) {
    Supplier<Priority> outerPriority = PRIORITY.get();
    PRIORITY.set(() -> priority);
    try {
      return action.get();
    } finally {
      PRIORITY.set(outerPriority);
    }
  }

  /** Gives the later jobs of the current thread the priority that {@code priority} then returns. */
  public static void setThreadPriority(Supplier<Priority> priority) {
    PRIORITY.set(priority);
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

  /**
   * Calls {@code producer} for each index in this thread, in order, while the workers run up to
   * {@code depth} of the tasks that it has returned. Throws the exception of the lowest index.
   */
  public static void runPipeline(int count, int depth, IntFunction<Runnable> producer) {
    if (count <= 1 || depth == 0 || threadCount == 1) {
      IntStream.range(0, count).forEach(index -> producer.apply(index).run());
      return;
    }
    Deque<Job> runningJobs = new ArrayDeque<>();
    try {
      for (int index = 0; index < count; index++) {
        Runnable task = producer.apply(index);
        if (runningJobs.size() == depth) {
          finishJob(runningJobs.getFirst());
          runningJobs.getFirst().rethrowFailure();
          runningJobs.removeFirst();
        }
        runningJobs.add(startJob(1, _ -> task.run()));
      }
    } finally {
      runningJobs.forEach(WorkerPool::finishJob);
      runningJobs.forEach(Job::rethrowFailure);
    }
  }

  private static void runJob(int count, IntConsumer action, Runnable callerAction) {
    Job job = startJob(count, action);
    try {
      callerAction.run();
    } finally {
      finishJob(job);
      job.rethrowFailure();
    }
  }

  private static Job startJob(int count, IntConsumer action) {
    Job job = new Job(count, action, PRIORITY.get().get(), CURRENT_JOB.get());
    addJob(job);
    return job;
  }

  private static void finishJob(Job job) {
    while (job.hasUnclaimedTask()) {
      // A worker that paused inside a task would be lost to the other jobs.
      if (job.getPriority() == Priority.IDLE && !IS_IN_TASK.get()) {
        awaitIdleness();
      }
      runTask(job);
    }
    for (Job nested = awaitNestedJob(job); nested != null; nested = awaitNestedJob(job)) {
      runTask(nested);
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
      JOBS.addJob(job);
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
      JOBS.removeJob(job);
      while (!job.isComplete()) {
        Job nested = JOBS.findNestedJob(job);
        if (nested != null) {
          return nested;
        }
        JOB_NESTED_OR_COMPLETED.awaitUninterruptibly();
      }
      return null;
    } finally {
      LOCK.unlock();
    }
  }

  private static void runWorker(int workerIndex) {
    long backgroundStartNanos = System.nanoTime();
    while (true) {
      // An idle worker holds no reference to a job, which would keep its arrays alive.
      if (helpJob(awaitJob(workerIndex, backgroundStartNanos)) == Priority.FOREGROUND) {
        backgroundStartNanos = System.nanoTime() + BACKGROUND_DELAY_NANOS;
      }
    }
  }

  /**
   * Returns the priority of {@code job}. No job overtakes one in the foreground, so the worker
   * takes its next task without the lock.
   */
  private static Priority helpJob(Job job) {
    do {
      runTask(job);
    } while (job.getPriority() == Priority.FOREGROUND && job.hasUnclaimedTask());
    return job.getPriority();
  }

  private static void runTask(Job job) {
    Supplier<Priority> outerPriority = PRIORITY.get();
    boolean wasInTask = IS_IN_TASK.get();
    Job outerJob = CURRENT_JOB.get();
    PRIORITY.set(job::getPriority);
    IS_IN_TASK.set(true);
    CURRENT_JOB.set(job);
    boolean isComplete = job.runNextTask();
    CURRENT_JOB.set(outerJob);
    IS_IN_TASK.set(wasInTask);
    PRIORITY.set(outerPriority);
    if (isComplete) {
      LOCK.lock();
      try {
        JOBS.recordCompletion(job, System.nanoTime());
        JOB_NESTED_OR_COMPLETED.signalAll();
      } finally {
        LOCK.unlock();
      }
    }
  }

  private static Job awaitJob(int workerIndex, long backgroundStartNanos) {
    while (true) {
      LOCK.lock();
      try {
        Job job = workerIndex < threadCount - 1 ? JOBS.findJob() : null;
        boolean isReserved = isBackgroundRestricted && workerIndex >= threadCount / 4;
        if (job == null || (isReserved && job.getPriority() != Priority.FOREGROUND)) {
          JOB_ADDED.awaitUninterruptibly();
        } else {
          long delayNanos = JOBS.computeDelayNanos(job, backgroundStartNanos, System.nanoTime());
          if (delayNanos == 0) {
            return job;
          }
          var _ = JOB_ADDED.awaitNanos(delayNanos);
        }
      } catch (InterruptedException _) {
        // Nothing interrupts a worker, and it would only look for a job again.
      } finally {
        LOCK.unlock();
      }
    }
  }

  private static void awaitIdleness() {
    long deadlineNanos = System.nanoTime() + MAXIMUM_PAUSE_NANOS;
    while (!isIdle()
        && System.nanoTime() - deadlineNanos < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(JobQueue.IDLE_DELAY_NANOS);
    }
  }

  private static boolean isIdle() {
    LOCK.lock();
    try {
      return JOBS.isIdle(System.nanoTime());
    } finally {
      LOCK.unlock();
    }
  }
}
