package org.mixvote.replica.peer;

import io.vertx.core.Vertx;
import java.util.concurrent.TimeUnit;

/** A monotonic clock with timers. */
public interface Scheduler {
  long getTimeMs();

  /** Runs {@code task} after {@code delayMs}, and returns an action that cancels it. */
  Runnable scheduleTask(long delayMs, Runnable task);

  static Scheduler of(Vertx vertx) {
    return new Scheduler() {
      @Override
      public long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }

      @Override
      public Runnable scheduleTask(long delayMs, Runnable task) {
        long timerId = vertx.setTimer(Math.max(1, delayMs), _ -> task.run());
        return () -> vertx.cancelTimer(timerId);
      }
    };
  }
}
