package org.mixvote.math;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.mixvote.math.field.KernelState;
import org.mixvote.math.field.Rows;
import org.mixvote.math.parallel.Priority;
import org.mixvote.math.parallel.WorkerPool;

/**
 * Parallel loops on the process-wide threads of the bulk operations.
 *
 * <p>The calling thread takes part, so loops nest and never queue behind other work. If tasks
 * throw, the loop throws the exception of the lowest index once all running tasks have ended.
 */
public final class Parallelism {
  public static final int MAXIMUM_THREAD_COUNT = 1024;

  private static final int RANGES_PER_THREAD = 16;

  /** Each segment in progress keeps one worker from more urgent loops. */
  private static final int THREADS_PER_SEGMENT = 16;

  /** Work on the indexes from {@code from}, inclusive, to {@code to}, exclusive. */
  @FunctionalInterface
  public interface RangeAction extends WorkerPool.BlockAction {}

  private Parallelism() {}

  /** Returns the number of threads that work on one loop; by default, the processor count. */
  public static int getThreadCount() {
    return WorkerPool.getThreadCount();
  }

  public static void setThreadCount(int threadCount) {
    if (threadCount < 1 || threadCount > MAXIMUM_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "threadCount " + threadCount + " is outside 1.." + MAXIMUM_THREAD_COUNT);
    }
    WorkerPool.setThreadCount(threadCount);
  }

  /**
   * Covers {@code 0..size} with disjoint ranges, each of about {@code minimumRangeSize} or more.
   */
  public static void forEachRange(int size, int minimumRangeSize, RangeAction action) {
    int rangeCount = Math.clamp(size / minimumRangeSize, 1, RANGES_PER_THREAD * getThreadCount());
    WorkerPool.forEachBlock(size, Math.max(1, Math.ceilDiv(size, rangeCount)), action);
  }

  public static void forEachIndex(int count, IntConsumer action) {
    WorkerPool.forEachIndex(count, action);
  }

  /** Returns the results of {@code function} for {@code 0..count-1} in a new, modifiable list. */
  public static <T> List<T> mapIndexes(int count, IntFunction<T> function) {
    List<T> results = new ArrayList<>(Collections.nCopies(count, null));
    forEachIndex(count, index -> results.set(index, function.apply(index)));
    return results;
  }

  /**
   * Runs {@code action} on the workers while this thread runs {@code blockingAction}, which may
   * wait for input. If both throw, the exception of {@code action} is thrown.
   */
  public static void runConcurrently(Runnable action, Runnable blockingAction) {
    WorkerPool.runConcurrently(action, blockingAction);
  }

  /**
   * Calls {@code producer}, which may wait for input, for each index in this thread and in order.
   * Meanwhile the workers start the tasks that it has returned, at most {@code depth} at a time.
   * With two, they find work while the last part of a task ends.
   */
  public static void runPipeline(int count, int depth, IntFunction<Runnable> producer) {
    WorkerPool.runPipeline(count, depth, producer);
  }

  /**
   * Returns the results of long tasks that are parallel by themselves. {@code reader} prepares them
   * in this thread and in order. On many threads they overlap, which hides their serial parts.
   */
  public static <S, T> List<T> mapSegments(List<S> segments, Function<S, Supplier<T>> reader) {
    List<T> results = new ArrayList<>(Collections.nCopies(segments.size(), null));
    runPipeline(
        segments.size(),
        getThreadCount() / THREADS_PER_SEGMENT,
        index -> {
          Supplier<T> task = reader.apply(segments.get(index));
          return () -> results.set(index, task.get());
        });
    return results;
  }

  /** Makes the current thread ask {@code priority} before each of its later outermost loops. */
  public static void setThreadPriority(Supplier<Priority> priority) {
    WorkerPool.setThreadPriority(priority);
  }

  /** Calls {@code action} in this thread; other threads help its loops only when otherwise idle. */
  public static <T> T callAtLowPriority(Supplier<T> action) {
    return WorkerPool.callAtPriority(Priority.BACKGROUND, action);
  }

  /** Calls {@code action} in this thread, and pauses its loops while any other loop runs. */
  public static <T> T callAtIdlePriority(Supplier<T> action) {
    return WorkerPool.callAtPriority(Priority.IDLE, action);
  }

  /**
   * Calls {@code action} in this thread. Once the thread is interrupted, the parallel loops of
   * {@code action} start no more tasks and throw {@link
   * java.util.concurrent.CancellationException}.
   */
  public static <T> T callInterruptibly(Supplier<T> action) {
    return WorkerPool.callInterruptibly(action);
  }

  /** Like {@link #callInterruptibly}, without a result. */
  public static void runInterruptibly(Runnable action) {
    callInterruptibly(
        () -> {
          action.run();
          return action;
        });
  }

  /**
   * While restricted, only a quarter of the threads help background loops, which leaves cores idle
   * for requests.
   */
  public static void setBackgroundRestricted(boolean isRestricted) {
    WorkerPool.setBackgroundRestricted(isRestricted);
  }

  /** Like {@link #callAtLowPriority}, without a result. */
  public static void runAtLowPriority(Runnable action) {
    callAtLowPriority(
        () -> {
          action.run();
          return action;
        });
  }

  /**
   * Compiles the vector kernels and waits for that, which otherwise happens in the background once
   * a process has done enough arithmetic. Call it before a measurement.
   *
   * @return false if this platform stays on scalar kernels
   */
  public static boolean warmUpVectorKernels() {
    return Rows.warmUp();
  }

  /** Returns how many arithmetic kernels of this process are in {@code state}. */
  public static long countKernels(KernelState state) {
    return Rows.countKernels(state);
  }
}
