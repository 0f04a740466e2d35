package org.mixvote.replica.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.http.CompressedDocument;
import org.mixvote.transport.http.Response;

/**
 * Builds and compresses the status document once a second for any number of watchers. At a low
 * request rate it builds one for each request, so that a command sees its own effect. Thread-safe.
 */
final class StatusCache {
  static final int UNCACHED_REQUESTS_PER_SECOND = 100;

  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Supplier<byte[]> jsonSource;
  private final Executor executor;
  private @Nullable CompletableFuture<CompressedDocument> document;
  private long intervalStartNanos;
  private int requestCount;
  private int previousRequestCount;

  StatusCache(Supplier<byte[]> jsonSource, Executor executor) {
    this.jsonSource = jsonSource;
    this.executor = executor;
  }

  synchronized CompletableFuture<CompressedDocument> getDocument(long nowNanos) {
    if (document == null || nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      document = null;
      intervalStartNanos = nowNanos;
      previousRequestCount = requestCount;
      requestCount = 0;
    }
    requestCount++;
    if (document == null
        || Math.max(requestCount, previousRequestCount) <= UNCACHED_REQUESTS_PER_SECOND) {
      document = CompletableFuture.supplyAsync(this::buildDocument, executor);
    }
    return document;
  }

  private CompressedDocument buildDocument() {
    return new CompressedDocument(
        Response.ofJson(jsonSource.get()).withHeader("cache-control", "max-age=1"));
  }
}
