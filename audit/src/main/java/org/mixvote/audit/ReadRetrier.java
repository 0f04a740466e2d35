package org.mixvote.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.Supplier;

/**
 * Repeats a read for as long as the host waits: unavailable data says nothing about an election.
 */
record ReadRetrier(AuditHost host, Supplier<String> checkName) {
  @FunctionalInterface
  interface Operation<T> {
    T computeResult() throws IOException;
  }

  <T> T retryRead(Operation<T> read) throws IOException {
    while (true) {
      try {
        return read.computeResult();
      } catch (IOException failure) {
        String reason =
            "retrying the check %s: %s".formatted(checkName.get(), failure.getMessage());
        if (failure instanceof InterruptedIOException || !host.awaitRetry(reason)) {
          throw failure;
        }
      }
    }
  }
}
