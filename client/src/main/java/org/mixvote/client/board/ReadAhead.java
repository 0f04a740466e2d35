package org.mixvote.client.board;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.ItemLoader;
import org.mixvote.transport.Futures;

/**
 * Loads numbered items, and starts loading those that follow each one requested. Their number
 * adapts like a {@link TransferWindow}, so that they do not congest a slow link. Thread-safe.
 */
final class ReadAhead<T> {
  /** Allows for several threads that each read a different range. */
  private static final int MAXIMUM_WINDOW_COUNT = 8;

  private static final int INITIAL_LOAD_COUNT = 3;
  private static final long TARGET_NANOS = HttpCopy.REQUEST_TIMEOUT.toNanos() / 2;

  private final int itemCount;
  private final int windowSize;
  private final ItemLoader<T> loader;
  private final BitSet requestedIndexes = new BitSet();
  private final Map<Integer, CompletableFuture<Optional<T>>> unclaimedItems = new HashMap<>();

  private final LongSupplier clockNanos;

  /** The requested item and those that load with it; at most {@code windowSize} + 1. */
  private int loadCount;

  ReadAhead(int itemCount, int windowSize, ItemLoader<T> loader) {
    this(itemCount, windowSize, loader, System::nanoTime);
  }

  ReadAhead(int itemCount, int windowSize, ItemLoader<T> loader, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    this.loadCount = Math.min(INITIAL_LOAD_COUNT, windowSize + 1);
    this.itemCount = itemCount;
    this.windowSize = windowSize;
    this.loader = loader;
  }

  /** Returns an item without retaining it: a second request loads it again. */
  T readItem(int index) throws IOException {
    CompletableFuture<Optional<T>> item = claimItem(Objects.checkIndex(index, itemCount));
    Optional<T> prefetched = item == null ? Optional.empty() : Futures.await(item);
    return prefetched.isPresent() ? prefetched.get() : loadItem(index);
  }

  /** Returns nothing after a slow failure, which the concurrent loads may have caused. */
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
            windowSize + 1);
  }

  private synchronized @Nullable CompletableFuture<Optional<T>> claimItem(int index) {
    requestedIndexes.set(index);
    CompletableFuture<Optional<T>> item = unclaimedItems.remove(index);
    int lastIndex = Math.min(itemCount - 1, index + loadCount - 1);
    while (unclaimedItems.size() < MAXIMUM_WINDOW_COUNT * windowSize) {
      int nextIndex = requestedIndexes.nextClearBit(index);
      if (nextIndex > lastIndex) {
        break;
      }
      requestedIndexes.set(nextIndex);
      unclaimedItems.put(nextIndex, BackgroundTasks.startTask(() -> prefetchItem(nextIndex)));
    }
    return item;
  }
}
