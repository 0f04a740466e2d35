package org.mixvote.client.board;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.ItemLoader;
import org.mixvote.transport.Futures;

/**
 * Times the loads of items, to tell how many may run at once. That number adapts like a {@link
 * TransferWindow}, so that the loads do not congest a slow link. Thread-safe.
 */
final class AdaptiveLoader<T> {
  private static final int INITIAL_LOAD_COUNT = 3;
  private static final long TARGET_NANOS = HttpCopy.REQUEST_TIMEOUT.toNanos() / 2;

  private final ItemLoader<T> loader;
  private final int maximumLoadCount;
  private final LongSupplier clockNanos;
  private int loadCount;

  AdaptiveLoader(ItemLoader<T> loader, int maximumLoadCount, LongSupplier clockNanos) {
    this.loader = loader;
    this.maximumLoadCount = maximumLoadCount;
    this.clockNanos = clockNanos;
    this.loadCount = Math.min(INITIAL_LOAD_COUNT, maximumLoadCount);
  }

  /** Returns the number of loads that may run at once. */
  synchronized int getLoadCount() {
    return loadCount;
  }

  /** Its result is empty after a slow failure, which the concurrent loads may have caused. */
  CompletableFuture<Optional<T>> startLoad(int index, Runnable callback) {
    CompletableFuture<Optional<T>> item = new CompletableFuture<>();
    BackgroundTasks.runTask(() -> prefetchItem(index), item, callback);
    return item;
  }

  /** Returns the result of {@code startedLoad}, or loads the item in this thread. */
  T awaitItem(int index, @Nullable CompletableFuture<Optional<T>> startedLoad) throws IOException {
    Optional<T> item = startedLoad == null ? Optional.empty() : Futures.await(startedLoad);
    return item.isPresent() ? item.get() : loadItem(index);
  }

  private Optional<T> prefetchItem(int index) throws IOException {
    long startNanos = clockNanos.getAsLong();
    try {
      return Optional.of(loadItem(index));
    } catch (IOException exception) {
      if (clockNanos.getAsLong() - startNanos > TARGET_NANOS) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  private T loadItem(int index) throws IOException {
    long startNanos = clockNanos.getAsLong();
    boolean hasSucceeded = false;
    try {
      T item = loader.loadItem(index);
      hasSucceeded = true;
      return item;
    } finally {
      recordLoad(clockNanos.getAsLong() - startNanos, hasSucceeded);
    }
  }

  private synchronized void recordLoad(long durationNanos, boolean hasSucceeded) {
    loadCount =
        Math.min(
            TransferWindow.adaptSize(loadCount, durationNanos, TARGET_NANOS, hasSucceeded),
            maximumLoadCount);
  }
}
