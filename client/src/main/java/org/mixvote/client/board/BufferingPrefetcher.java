package org.mixvote.client.board;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.ItemLoader;
import org.mixvote.audit.source.Prefetcher;

/**
 * Loads items in ascending order whenever its buffer has room. Unlike a {@link ReadAhead}, it keeps
 * the link busy while its reader computes. Thread-safe.
 */
final class BufferingPrefetcher<T> implements Prefetcher<T> {
  private final int itemCount;
  private final int bufferItemCount;
  private final AdaptiveLoader<T> loader;
  private final BitSet requestedIndexes = new BitSet();
  private final Map<Integer, CompletableFuture<Optional<T>>> unclaimedItems = new HashMap<>();
  private int activeLoadCount;

  /** Starts no load before the first request. */
  BufferingPrefetcher(
      int itemCount, int bufferItemCount, int maximumLoadCount, ItemLoader<T> loader) {
    this.itemCount = itemCount;
    this.bufferItemCount = bufferItemCount;
    this.loader = new AdaptiveLoader<>(loader, maximumLoadCount, System::nanoTime);
  }

  @Override
  public T loadItem(int index) throws IOException {
    return loader.awaitItem(index, claimItem(Objects.checkIndex(index, itemCount)));
  }

  @Override
  public synchronized void close() {
    requestedIndexes.set(0, itemCount);
    unclaimedItems.clear();
  }

  private synchronized @Nullable CompletableFuture<Optional<T>> claimItem(int index) {
    CompletableFuture<Optional<T>> earlierLoad = unclaimedItems.get(index);
    // One outage can fail the whole buffer, and may have ended since.
    if (!requestedIndexes.get(index)
        || (earlierLoad != null && earlierLoad.isCompletedExceptionally())) {
      startLoad(index);
    }
    CompletableFuture<Optional<T>> item = unclaimedItems.remove(index);
    fillBuffer();
    return item;
  }

  private synchronized void finishLoad() {
    activeLoadCount--;
    fillBuffer();
  }

  private void fillBuffer() {
    for (int index = requestedIndexes.nextClearBit(0);
        index < itemCount
            && activeLoadCount < loader.getLoadCount()
            && unclaimedItems.size() < bufferItemCount;
        index = requestedIndexes.nextClearBit(index)) {
      startLoad(index);
    }
  }

  private void startLoad(int index) {
    requestedIndexes.set(index);
    activeLoadCount++;
    unclaimedItems.put(index, loader.startLoad(index, this::finishLoad));
  }
}
