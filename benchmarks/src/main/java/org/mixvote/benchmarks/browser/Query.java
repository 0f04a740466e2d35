package org.mixvote.benchmarks.browser;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A request that any replica can answer.
 *
 * @param responseHandler takes a response of any status. It returns nothing, or throws, to go on
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Query<T>(
    String name,
    String path,
    byte[] body,
    Duration timeout,
    BiFunction<Exchange, Origin, Optional<T>> responseHandler) {
  static <T> Query<T> createLookup(
      String name, String path, BiFunction<Exchange, Origin, Optional<T>> responseHandler) {
    return new Query<>(name, path, Exchange.NO_BODY, Page.QUERY_TIMEOUT, responseHandler);
  }

  boolean isCast() {
    return body.length > 0;
  }

  CompletableFuture<Exchange> sendRequest(Origin origin) {
    return origin.sendRequest(name, path, body);
  }
}
