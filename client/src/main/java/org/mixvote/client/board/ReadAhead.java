package org.mixvote.client.board;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.ItemLoader;
import org.mixvote.transport.Futures;

/** Loads numbered items, and starts loading those that follow each one requested. Thread-safe. */
final class ReadAhead<T> {
  /** Allows for several threads that each read a different range. */
  private static final int MAXIMUM_WINDOW_COUNT = 8;

  private final int itemCount;
  private final int windowSize;
  private final ItemLoader<T> loader;
  private final BitSet requestedIndexes = new BitSet();
  private final Map<Integer, CompletableFuture<T>> unclaimedItems = new HashMap<>();

  ReadAhead(int itemCount, int windowSize, ItemLoader<T> loader) {
    this.itemCount = itemCount;
    this.windowSize = windowSize;
    this.loader = loader;
  }

  /** Returns an item without retaining it: a second request loads it again. */
  T readItem(int index) throws IOException {
    CompletableFuture<T> item = claimItem(Objects.checkIndex(index, itemCount));
    return item == null ? loader.loadItem(index) : Futures.await(item);
  }

  private synchronized @Nullable CompletableFuture<T> claimItem(int index) {
    requestedIndexes.set(index);
    CompletableFuture<T> item = unclaimedItems.remove(index);
    int lastIndex = Math.min(itemCount - 1, index + windowSize);
    while (unclaimedItems.size() < MAXIMUM_WINDOW_COUNT * windowSize) {
      int nextIndex = requestedIndexes.nextClearBit(index);
      if (nextIndex > lastIndex) {
        break;
      }
      requestedIndexes.set(nextIndex);
      unclaimedItems.put(nextIndex, BackgroundTasks.startTask(() -> loader.loadItem(nextIndex)));
    }
    return item;
  }
}
