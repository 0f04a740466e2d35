package org.mixvote.trustee.schedule;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.math.Parallelism;
import org.mixvote.math.parallel.Priority;
import org.mixvote.trustee.board.ViewFeed;
import org.mixvote.trustee.duty.Duty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a trustee's duties, retries their local failures, and stops all on an alarm. Each duty has a
 * thread, because other parties can make it wait. The duties share only the cores, which {@link
 * PriorityPolicy} assigns anew before each parallel loop.
 */
public final class DutyScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DutyScheduler.class);
  private static final long INITIAL_RETRY_DELAY_MS = 100;
  private static final long MAXIMUM_RETRY_DELAY_MS = 3_000;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  /** One iteration of a loop. It blocks until there is work. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Waits before a retry. */
  @FunctionalInterface
  interface Sleeper {
    void sleep(long delayMs) throws InterruptedException;
  }

  private final PriorityPolicy policy;
  private final Sleeper sleeper;
  private final ViewFeed views;
  private final Consumer<Throwable> alarmHandler;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile boolean isStopped;

  /** Creates a scheduler that calls {@code alarmHandler} at most once, with the cause. */
  public DutyScheduler(TrusteeId self, ViewFeed views, Consumer<Throwable> alarmHandler) {
    this(self, views, alarmHandler, Thread::sleep);
  }

  DutyScheduler(TrusteeId self, ViewFeed views, Consumer<Throwable> alarmHandler, Sleeper sleeper) {
    this.policy = new PriorityPolicy(self);
    this.sleeper = sleeper;
    this.views = views;
    this.alarmHandler = alarmHandler;
  }

  /** Calls {@code duty} with each newest snapshot, until the election is cancelled. */
  public void startDuty(String name, WorkClass workClass, Duty duty) {
    startPermanentDuty(
        name,
        workClass,
        snapshot -> {
          if (!snapshot.isCancelled()) {
            duty.handleSnapshot(snapshot);
          }
        });
  }

  /** Calls {@code duty} with each newest snapshot, also after a cancellation. */
  public void startPermanentDuty(String name, WorkClass workClass, Duty duty) {
    AtomicLong handledLogSize = new AtomicLong();
    startLoop(
        name,
        () -> {
          ElectionSnapshot snapshot = views.awaitView(handledLogSize.get()).snapshot();
          if (!isStopped) {
            Parallelism.setThreadPriority(() -> getPriority(workClass));
            duty.handleSnapshot(snapshot);
            handledLogSize.set(snapshot.logSize());
          }
        });
  }

  /** Repeats {@code task} until this scheduler stops. */
  public synchronized void startLoop(String name, Task task) {
    if (!isStopped) {
      threads.add(
          Thread.ofPlatform().name("trustee-" + name).daemon().start(() -> runLoop(name, task)));
    }
  }

  /** Stops every task and reports {@code cause}, unless this scheduler has stopped already. */
  public void raiseAlarm(Throwable cause) {
    if (stopThreads()) {
      alarmHandler.accept(cause);
    }
  }

  /** Returns how often a task has failed and was retried. */
  public long getFailureCount() {
    return failureCount.get();
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Stops every task. A computation that outlasts the timeout can no longer publish anything. */
  @Override
  public void close() {
    stopThreads();
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    try {
      for (Thread thread : getOtherThreads()) {
        if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          LOGGER.warn("{} is still computing; its result is discarded", thread.getName());
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private Priority getPriority(WorkClass workClass) {
    return policy.getPriority(workClass, views.findNewestView().orElseThrow().snapshot());
  }

  private synchronized boolean stopThreads() {
    if (isStopped) {
      return false;
    }
    isStopped = true;
    getOtherThreads().forEach(Thread::interrupt);
    return true;
  }

  private List<Thread> getOtherThreads() {
    return threads.stream().filter(thread -> !thread.equals(Thread.currentThread())).toList();
  }

  private void runLoop(String name, Task task) {
    long retryDelayMs = INITIAL_RETRY_DELAY_MS;
    try {
      while (!isStopped) {
        if (tryTask(name, task)) {
          retryDelayMs = INITIAL_RETRY_DELAY_MS;
        } else if (!isStopped) {
          failureCount.incrementAndGet();
          sleeper.sleep(retryDelayMs);
          retryDelayMs = Math.min(2 * retryDelayMs, MAXIMUM_RETRY_DELAY_MS);
        }
      }
    } catch (InterruptedException | VerificationException | Error cause) {
      raiseAlarm(cause);
    }
  }

  private boolean tryTask(String name, Task task) throws InterruptedException {
    try {
      task.run();
      return true;
    } catch (VerificationException exception) {
      throw exception;
    } catch (IOException | UncheckedIOException | OutOfMemoryError failure) {
      if (!isStopped) {
        LOGGER.warn("{} failed and is retried: {}", name, failure.toString());
      }
    } catch (RuntimeException exception) {
      if (!isStopped) {
        LOGGER.error("{} failed unexpectedly and is retried", name, exception);
      }
    }
    return false;
  }
}
