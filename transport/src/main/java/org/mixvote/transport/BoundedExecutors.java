package org.mixvote.transport;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.mixvote.common.RetryingThreadPool;

/** Creates thread pools with bounded queues. */
public final class BoundedExecutors {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private BoundedExecutors() {}

  /**
   * Returns a pool of daemon threads that exit when idle. It throws {@link
   * RejectedExecutionException} while {@code queueCapacity} tasks are waiting.
   */
  public static ExecutorService create(String threadName, int threadCount, int queueCapacity) {
    return new RetryingThreadPool(
        threadCount,
        threadCount,
        IDLE_TIMEOUT,
        new LinkedBlockingQueue<>(queueCapacity),
        Thread.ofPlatform().daemon().name(threadName + "-", 0).factory());
  }
}
