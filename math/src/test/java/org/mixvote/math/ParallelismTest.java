package org.mixvote.math;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.math.parallel.Priority;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParallelismTest extends MultiThreadedTestBase {
  @Test
  void interruptionCancelsOnlyTheLoopsOfAnInterruptibleCall() {
    Thread caller = Thread.currentThread();
    AtomicInteger taskCount = new AtomicInteger();
    Supplier<Integer> loop =
        () -> {
          Parallelism.forEachIndex(10, _ -> taskCount.incrementAndGet());
          return taskCount.get();
        };
    assertThat(Parallelism.callInterruptibly(loop)).isEqualTo(10);

    caller.interrupt();
    try {
      assertThatThrownBy(() -> Parallelism.callInterruptibly(loop))
          .isInstanceOf(CancellationException.class);
      assertThat(loop.get()).isEqualTo(20);
    } finally {
      Thread.interrupted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 1000})
  void nestedLoopsCoverEveryIndexOnce(int size) {
    AtomicIntegerArray counts = new AtomicIntegerArray(size * 20);
    Parallelism.forEachIndex(
        20,
        outer ->
            Parallelism.forEachRange(
                size,
                3,
                (from, to) ->
                    IntStream.range(from, to)
                        .forEach(index -> counts.incrementAndGet(outer * size + index))));
    assertThat(IntStream.range(0, size * 20).map(counts::get)).allMatch(count -> count == 1);
  }

  @Test
  void waitingCallerHelpsWithNestedLoops() {
    int threadCount = Parallelism.getThreadCount();
    Phaser allThreads = new Phaser(threadCount);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    Semaphore loopStarted = new Semaphore(0);
    Parallelism.runConcurrently(
        () ->
            Parallelism.forEachIndex(
                threadCount,
                _ -> {
                  threads.add(Thread.currentThread());
                  loopStarted.release();
                  allThreads.arriveAndAwaitAdvance();
                }),
        loopStarted::acquireUninterruptibly);
    assertThat(threads).hasSize(threadCount).contains(Thread.currentThread());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void pipelineProducesInOrderAndBoundsItsUnfinishedTasks(int depth) {
    Thread caller = Thread.currentThread();
    List<Integer> producedIndexes = new ArrayList<>();
    AtomicIntegerArray runCounts = new AtomicIntegerArray(50);

    Parallelism.runPipeline(
        runCounts.length(),
        depth,
        index -> {
          assertThat(Thread.currentThread()).isEqualTo(caller);
          producedIndexes.add(index);
          return () -> {
            assertThat(
                    IntStream.rangeClosed(0, index - Math.max(1, depth)).map(runCounts::get).sum())
                .isEqualTo(Math.max(0, index + 1 - Math.max(1, depth)));
            Parallelism.forEachIndex(10, _ -> {});
            runCounts.incrementAndGet(index);
          };
        });

    assertThat(producedIndexes).isSorted().hasSize(runCounts.length());
    assertThat(IntStream.range(0, runCounts.length()).map(runCounts::get)).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void pipelineThrowsTheFailureOfTheLowestIndex(int depth) {
    IntFunction<Runnable> producer =
        index -> {
          if (index == 4) {
            throw new IllegalStateException("read 4");
          }
          return () -> {
            if (index >= 2) {
              throw new IllegalStateException("task " + index);
            }
          };
        };

    assertThatThrownBy(() -> Parallelism.runPipeline(10, depth, producer)).hasMessage("task 2");
  }

  @Test
  void concurrentActionsThrowInSequentialOrder() {
    Runnable failingRead =
        () -> {
          throw new IllegalStateException("read");
        };
    Runnable failingDecode =
        () -> {
          throw new IllegalStateException("decode");
        };
    assertThatThrownBy(() -> Parallelism.runConcurrently(() -> {}, failingRead)).hasMessage("read");
    assertThatThrownBy(() -> Parallelism.runConcurrently(failingDecode, failingRead))
        .hasMessage("decode");
  }

  @Test
  void loopThrowsTheFailureOfTheLowestIndex() {
    CompletableFuture<Boolean> laterTaskStarted = new CompletableFuture<>();
    assertThatThrownBy(
            () ->
                Parallelism.forEachIndex(
                    2,
                    index -> {
                      if (index == 1) {
                        laterTaskStarted.complete(true);
                      }
                      laterTaskStarted.join();
                      throw new IllegalStateException("task " + index);
                    }))
        .hasMessage("task 0");
  }

  @Test
  void foregroundLoopFinishesWhileEveryWorkerIsBlocked() throws InterruptedException {
    Semaphore startedTasks = new Semaphore(0);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Runnable backgroundLoop =
        () ->
            Parallelism.forEachIndex(
                100,
                _ -> {
                  startedTasks.release();
                  release.join();
                });
    Thread background =
        Thread.ofPlatform().start(() -> Parallelism.runAtLowPriority(backgroundLoop));
    startedTasks.acquire(Parallelism.getThreadCount());
    AtomicIntegerArray counts = new AtomicIntegerArray(3);
    Parallelism.forEachIndex(3, counts::incrementAndGet);
    release.complete(true);
    background.join();
    assertThat(counts).containsExactly(1, 1, 1);
  }

  @Test
  void idleLoopPausesForAnotherLoopButNeverDeadlocksWithIt() throws Exception {
    Parallelism.setThreadCount(4);
    int taskCount = 2;
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch idleTasks = new CountDownLatch(taskCount);
    CompletableFuture<Void> foreground =
        CompletableFuture.runAsync(
            () ->
                Parallelism.forEachIndex(
                    2,
                    _ -> {
                      started.countDown();
                      awaitLatch(idleTasks);
                    }));
    started.await();
    Set<Thread> idleThreads = ConcurrentHashMap.newKeySet();
    long startNanos = System.nanoTime();

    Parallelism.callAtIdlePriority(
        () -> {
          Parallelism.forEachIndex(
              taskCount,
              _ -> {
                idleThreads.add(Thread.currentThread());
                idleTasks.countDown();
              });
          return taskCount;
        });

    foreground.get();
    assertThat(idleThreads).containsExactly(Thread.currentThread());
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void threadPriorityIsAskedOnceForEachOutermostLoop() throws InterruptedException {
    Parallelism.setThreadCount(4);
    AtomicInteger queryCount = new AtomicInteger();
    Thread.ofPlatform()
        .start(
            () -> {
              Parallelism.setThreadPriority(
                  () -> {
                    queryCount.incrementAndGet();
                    return Priority.BACKGROUND;
                  });
              for (int loopIndex = 0; loopIndex < 3; loopIndex++) {
                Parallelism.forEachIndex(8, _ -> Parallelism.forEachIndex(8, _ -> {}));
              }
            })
        .join();

    assertThat(queryCount).hasValue(3);
  }

  private static void awaitLatch(CountDownLatch latch) {
    try {
      latch.await();
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
