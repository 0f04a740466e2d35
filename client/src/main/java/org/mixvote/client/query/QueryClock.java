package org.mixvote.client.query;

import io.vertx.core.Vertx;
import java.util.concurrent.TimeUnit;

/** The monotonic time and the timers of queries. */
interface QueryClock {
  long getNanos();

  /**
   * Runs {@code task} after at least {@code delayNanos}, and returns the action that cancels it.
   */
  Runnable scheduleTask(long delayNanos, Runnable task);

  static QueryClock of(Vertx vertx) {
    return new QueryClock() {
      @Override
      public long getNanos() {
        return System.nanoTime();
      }

      @Override
      public Runnable scheduleTask(long delayNanos, Runnable task) {
        long timerId =
            vertx.setTimer(
                Math.max(0, TimeUnit.NANOSECONDS.toMillis(delayNanos)) + 1, _ -> task.run());
        return () -> vertx.cancelTimer(timerId);
      }
    };
  }
}
