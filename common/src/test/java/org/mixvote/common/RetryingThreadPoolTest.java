package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryingThreadPoolTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private volatile boolean isThreadCreationFailing = true;

  @Test
  void dependentStageCompletesOnceThreadsCanBeCreatedAgain() {
    try (RetryingThreadPool pool = RetryingThreadPool.createCachedPool(this::createThread)) {
      CompletableFuture<Integer> result = startIncrement(1, pool);
      assertThat(result).isNotDone();

      isThreadCreationFailing = false;

      assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(2);
    }
  }

  @Test
  void fullQueueRejectsNewTasksButNoDelayedOne() throws InterruptedException {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (RetryingThreadPool pool =
        new RetryingThreadPool(1, 1, TIMEOUT, new LinkedBlockingQueue<>(1), this::createThread)) {
      List<CompletableFuture<Boolean>> results =
          IntStream.range(0, 4)
              .mapToObj(CompletableFuture::completedFuture)
              .map(stage -> stage.thenApplyAsync(_ -> release.join(), pool))
              .toList();
      assertThat(results).noneMatch(CompletableFuture::isDone);
      isThreadCreationFailing = false;
      try {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (pool.getQueue().isEmpty() && deadlineNanos - System.nanoTime() > 0) {
          Thread.sleep(25);
        }
        assertThatThrownBy(() -> pool.execute(() -> {}))
            .isInstanceOf(RejectedExecutionException.class);
      } finally {
        release.complete(true);
      }

      assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(TIMEOUT));
    }
  }

  private static CompletableFuture<Integer> startIncrement(int value, Executor executor) {
    return CompletableFuture.completedFuture(value).thenApplyAsync(Math::incrementExact, executor);
  }

  private Thread createThread(Runnable task) {
    if (isThreadCreationFailing) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    return Thread.ofPlatform().daemon().unstarted(task);
  }
}
