package org.mixvote.common;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongFunction;

/** Reads numbered items from a disk on other threads, ahead of the one that takes them in order. */
public final class Prefetcher<T> implements AutoCloseable {
  private static final int THREAD_COUNT = 3;

  private final Queue<CompletableFuture<T>> reads = new ArrayDeque<>();
  private final ExecutorService executor;
  private final LongFunction<T> reader;
  private final int windowSize;
  private final long endIndex;
  private long nextIndex;

  /** Reads the items from {@code firstIndex} to before {@code endIndex}. */
  public Prefetcher(
      String threadName, long firstIndex, long endIndex, int windowSize, LongFunction<T> reader) {
    this.nextIndex = firstIndex;
    this.endIndex = endIndex;
    this.windowSize = windowSize;
    this.reader = reader;
    executor =
        new RetryingThreadPool(
            THREAD_COUNT,
            THREAD_COUNT,
            Duration.ofMinutes(1),
            new LinkedBlockingQueue<>(windowSize),
            Thread.ofPlatform().daemon().name(threadName + "-", 0).factory());
  }

  /** Returns the next item, or throws what the reader threw for it. */
  public T takeNext() {
    while (nextIndex < endIndex && reads.size() < windowSize) {
      long index = nextIndex++;
      reads.add(CompletableFuture.supplyAsync(() -> reader.apply(index), executor));
    }
    try {
      return reads.remove().join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /** Waits for the reads that have been started. */
  @Override
  public void close() {
    executor.close();
  }
}
