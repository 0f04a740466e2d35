package org.mixvote.transport.admission;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * Starts the TLS handshakes of one event loop, to which it is confined. It runs in short slices,
 * between which the loop does all the work of its open connections. So the loop admits as many new
 * connections as it can serve, on any machine and with any certificate.
 */
final class HandshakeScheduler {
  /** The share of the loop's time for the first flights of watchers' handshakes is 1 in this. */
  static final int WATCHER_TIME_DIVISOR = 20;

  /** A flood of requests leaves handshakes this fraction of the time between two slices. */
  private static final int BUSY_TIME_DIVISOR = 8;

  private static final long MINIMUM_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAXIMUM_SLICE_NANOS = Duration.ofMillis(100).toNanos();

  /** Watchers may spend the unused share of this much time at once. */
  private static final long WATCHER_BURST_NANOS = Duration.ofMillis(200).toNanos();

  /** Newcomers that have been waiting without a gap for this long are an overload, not a burst. */
  static final Duration BURST_DURATION = Duration.ofSeconds(1);

  /** About a quarter of a second of newcomers, so that the loop never lacks one. */
  static final int BACKLOG = 64;

  private final HandshakeQueue<Runnable> queue;
  private final ScheduledExecutorService eventLoop;
  private final LongSupplier nanoClock;
  private final NewcomerPacer pacer;
  private Future<?> timer = CompletableFuture.completedFuture(null);
  private long timerNanos;
  private boolean isScheduled;
  private long nextWatcherNanos;
  private long newcomerBacklogStartNanos;
  private volatile double newcomerCutoffScore = 1;

  HandshakeScheduler(
      ScheduledExecutorService eventLoop,
      LongSupplier nanoClock,
      ToDoubleFunction<ClientId> scorer) {
    queue = new HandshakeQueue<>(scorer);
    this.eventLoop = eventLoop;
    this.nanoClock = nanoClock;
    nextWatcherNanos = nanoClock.getAsLong();
    pacer =
        new NewcomerPacer(
            Runtime.getRuntime().availableProcessors(),
            CpuMeter.ofSystem()::measureUtilization,
            nextWatcherNanos);
  }

  /** See {@link HandshakeQueue#addItem}. */
  void addHandshake(Runnable handshake, ClientId client, Priority priority, boolean isResumption) {
    if (!queue.hasRareNewcomers()) {
      newcomerBacklogStartNanos = nanoClock.getAsLong();
    }
    queue.addItem(handshake, client, priority, isResumption);
    publishCutoffScore();
    scheduleSlice();
  }

  void removeHandshake(Runnable handshake) {
    queue.removeItem(handshake);
    publishCutoffScore();
  }

  /**
   * Returns the {@link NetworkScore} from which a newcomer or a watcher has no prospect of a turn,
   * or 1 without an overload. Watchers alone cause none, because a voter may have the address of
   * one. Thread-safe.
   */
  double getCutoffScore(Priority priority) {
    double score = newcomerCutoffScore;
    return priority == Priority.WATCHER && score < 1 ? 0 : score;
  }

  private void publishCutoffScore() {
    boolean isOverloaded =
        nanoClock.getAsLong() - newcomerBacklogStartNanos > BURST_DURATION.toNanos();
    newcomerCutoffScore = isOverloaded ? queue.findCutoffScore(BACKLOG) : 1;
  }

  /** Unlike a submitted task, a scheduled one lets the loop poll its sockets between slices. */
  private void scheduleSlice() {
    if (isScheduled || queue.isEmpty()) {
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    long delayNanos = computeDelayNanos(nowNanos);
    if (delayNanos <= 0) {
      isScheduled = true;
      var _ = eventLoop.schedule(() -> runSlice(nowNanos), 0, TimeUnit.NANOSECONDS);
    } else if (timer.isDone() || nowNanos + delayNanos - timerNanos < 0) {
      timer.cancel(false);
      timerNanos = nowNanos + delayNanos;
      timer =
          eventLoop.schedule(
              () -> eventLoop.execute(this::scheduleSlice), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice(long scheduleNanos) {
    isScheduled = false;
    long nowNanos = nanoClock.getAsLong();
    long endNanos =
        nowNanos
            + Math.clamp(
                (nowNanos - scheduleNanos) / BUSY_TIME_DIVISOR,
                MINIMUM_SLICE_NANOS,
                MAXIMUM_SLICE_NANOS);
    while (nowNanos - endNanos < 0 && !queue.isEmpty() && computeDelayNanos(nowNanos) <= 0) {
      long startNanos = nowNanos;
      queue
          .pollEntry(/* admitsNewcomers= */ pacer.getDelayNanos(nowNanos) <= 0)
          .ifPresent(entry -> runHandshake(entry, startNanos));
      nowNanos = nanoClock.getAsLong();
    }
    publishCutoffScore();
    scheduleSlice();
  }

  private void runHandshake(HandshakeQueue.Entry<Runnable> entry, long startNanos) {
    entry.item().run();
    long durationNanos = nanoClock.getAsLong() - startNanos;
    if (entry.priority() == Priority.WATCHER) {
      long creditNanos = Math.min(startNanos - nextWatcherNanos, WATCHER_BURST_NANOS);
      nextWatcherNanos = startNanos - creditNanos + WATCHER_TIME_DIVISOR * durationNanos;
    } else if (entry.priority() == Priority.NEWCOMER) {
      pacer.recordNewcomer(startNanos);
    } else if (entry.priority() == Priority.VOTER && entry.isResumption()) {
      pacer.recordResumption(durationNanos);
    }
  }

  /** Returns the time until a handshake of the queue, which is not empty, may start. */
  private long computeDelayNanos(long nowNanos) {
    if (queue.countItems(Priority.VOTER) + queue.countItems(Priority.VISITOR) > 0) {
      return 0;
    }
    long delayNanos = pacer.getDelayNanos(nowNanos);
    return queue.countItems(Priority.NEWCOMER) > 0
        ? delayNanos
        : Math.max(delayNanos, nextWatcherNanos - nowNanos);
  }
}
