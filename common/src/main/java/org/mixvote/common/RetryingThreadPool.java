package org.mixvote.common;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A pool whose threads exit when idle. While the operating system refuses a new thread, it delays
 * the task instead of throwing an error, which its caller might cache or die of.
 */
public final class RetryingThreadPool extends ThreadPoolExecutor {
  private static final long RETRY_DELAY_MS = 200;
  private static final Duration CACHED_IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final ScheduledThreadPoolExecutor RETRY_SCHEDULER = startRetryScheduler();

  public RetryingThreadPool(
      int coreThreadCount,
      int maximumThreadCount,
      Duration idleTimeout,
      BlockingQueue<Runnable> queue,
      ThreadFactory factory) {
    super(
        coreThreadCount,
        maximumThreadCount,
        idleTimeout.toMillis(),
        TimeUnit.MILLISECONDS,
        queue,
        factory);
    allowCoreThreadTimeOut(true);
  }

  /** Returns a pool that starts a thread for a task whenever none is idle. */
  public static RetryingThreadPool createCachedPool(ThreadFactory factory) {
    return new RetryingThreadPool(
        0, Integer.MAX_VALUE, CACHED_IDLE_TIMEOUT, new SynchronousQueue<>(), factory);
  }

  @Override
  public void execute(Runnable task) {
    // A failed attempt may already have queued the task.
    AtomicBoolean hasStarted = new AtomicBoolean();
    executeOrDelay(
        () -> {
          if (!hasStarted.getAndSet(true)) {
            task.run();
          }
        });
  }

  private void executeOrDelay(Runnable task) {
    try {
      super.execute(task);
    } catch (OutOfMemoryError _) {
      // The JVM itself logs each thread that it fails to start.
      scheduleRetry(task);
    }
  }

  private void scheduleRetry(Runnable task) {
    var _ = RETRY_SCHEDULER.schedule(() -> retryTask(task), RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
  }

  /** The task was accepted, so a full queue only delays it further. */
  private void retryTask(Runnable task) {
    try {
      executeOrDelay(task);
    } catch (RejectedExecutionException _) {
      if (!isShutdown()) {
        scheduleRetry(task);
      }
    }
  }

  private static ScheduledThreadPoolExecutor startRetryScheduler() {
    ScheduledThreadPoolExecutor scheduler =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("pool-retry").factory());
    scheduler.prestartCoreThread();
    return scheduler;
  }
}
