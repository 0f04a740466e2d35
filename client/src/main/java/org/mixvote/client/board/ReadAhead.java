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

/** Loads numbered items, and starts loading those that follow each one requested. Thread-safe. */
final class ReadAhead<T> {
  /** Allows for several threads that each read a different range. */
  private static final int MAXIMUM_WINDOW_COUNT = 8;

  private final int itemCount;
  private final int windowSize;
  private final AdaptiveLoader<T> loader;
  private final BitSet requestedIndexes = new BitSet();
  private final Map<Integer, CompletableFuture<Optional<T>>> unclaimedItems = new HashMap<>();

  ReadAhead(int itemCount, int windowSize, ItemLoader<T> loader) {
    this(itemCount, windowSize, loader, System::nanoTime);
  }

  ReadAhead(int itemCount, int windowSize, ItemLoader<T> loader, LongSupplier clockNanos) {
    this.itemCount = itemCount;
    this.windowSize = windowSize;
    // The load count includes the requested item.
    this.loader = new AdaptiveLoader<>(loader, windowSize + 1, clockNanos);
  }

  /** Returns an item without retaining it: a second request loads it again. */
  T readItem(int index) throws IOException {
    return loader.awaitItem(index, claimItem(Objects.checkIndex(index, itemCount)));
  }

  private synchronized @Nullable CompletableFuture<Optional<T>> claimItem(int index) {
    requestedIndexes.set(index);
    CompletableFuture<Optional<T>> item = unclaimedItems.remove(index);
    int lastIndex = Math.min(itemCount - 1, index + loader.getLoadCount() - 1);
    while (unclaimedItems.size() < MAXIMUM_WINDOW_COUNT * windowSize) {
      int nextIndex = requestedIndexes.nextClearBit(index);
      if (nextIndex > lastIndex) {
        break;
      }
      requestedIndexes.set(nextIndex);
      unclaimedItems.put(nextIndex, loader.startLoad(nextIndex, () -> {}));
    }
    return item;
  }
}
