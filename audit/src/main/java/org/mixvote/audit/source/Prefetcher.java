package org.mixvote.audit.source;

/**
 * A loader that may load items in ascending order before their request. It keeps each until its
 * first request, and a second request loads it again.
 */
public interface Prefetcher<T> extends ItemLoader<T>, AutoCloseable {
  /** Discards the items that were not requested, and loads no further one before its request. */
  @Override
  void close();
}
