package org.mixvote.transport.http;

/**
 * The body bytes that one endpoint has received. They show progress for all of its downloads,
 * because a response can wait behind the others. Thread-safe.
 */
final class ResponseProgress {
  private long byteCount;
  private long lastReadNanos = System.nanoTime();

  synchronized void recordBytes(int count) {
    byteCount += count;
    lastReadNanos = System.nanoTime();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized long getLastReadNanos() {
    return lastReadNanos;
  }
}
