package org.mixvote.client.board;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.BoardReader.CopyCall;
import org.mixvote.audit.source.BoardReader.Responses;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.Futures;

/**
 * Repeats one request to every copy, so that a silent copy does not delay each poll by its timeout.
 * A request outlives its poll and counts in a later one, so a fast copy cannot hide a slow one. The
 * first poll waits for every copy.
 */
final class CopyPoller<T> {
  private record Reply<T>(BoardCopy copy, CompletableFuture<T> result) {}

  private final List<BoardCopy> copies;
  private final Duration stragglerTimeout;
  private final Set<BoardCopy> pendingCopies = new HashSet<>();
  private final BlockingQueue<Reply<T>> replies = new LinkedBlockingQueue<>();
  private boolean hasPolled;
  private boolean isStopped;

  /** Whether the latest poll lacks a copy's response, or has one to an earlier poll's request. */
  private boolean hasSkippedCopy;

  /** {@code stragglerTimeout} starts at the first valid response of a poll. */
  CopyPoller(List<BoardCopy> copies, Duration stragglerTimeout) {
    this.copies = copies;
    this.stragglerTimeout = stragglerTimeout;
  }

  /** Throws unless at least one response is valid. A pending copy is among the failures. */
  synchronized Responses<T> pollCopies(CopyCall<T> call) throws IOException {
    hasSkippedCopy = !pendingCopies.isEmpty();
    Set<BoardCopy> awaitedCopies = new HashSet<>();
    for (BoardCopy copy : copies) {
      if (pendingCopies.add(copy)) {
        awaitedCopies.add(copy);
        CompletableFuture<T> result = new CompletableFuture<>();
        BackgroundTasks.runTask(
            () -> call.callCopy(copy), result, () -> replies.add(new Reply<>(copy, result)));
      }
    }
    List<T> values = new ArrayList<>();
    List<IOException> failures = new ArrayList<>();
    Optional<Long> deadlineNanos = Optional.empty();
    while (!pendingCopies.isEmpty()) {
      Reply<T> reply =
          awaitReply(
              deadlineNanos
                  .map(deadline -> awaitedCopies.isEmpty() ? 0 : deadline - System.nanoTime())
                  .orElse(Long.MAX_VALUE));
      if (reply == null) {
        break;
      }
      pendingCopies.remove(reply.copy());
      awaitedCopies.remove(reply.copy());
      try {
        values.add(Futures.await(reply.result()));
      } catch (IOException failure) {
        failures.add(failure);
      }
      if (hasPolled && deadlineNanos.isEmpty() && !values.isEmpty()) {
        deadlineNanos = Optional.of(System.nanoTime() + stragglerTimeout.toNanos());
      }
    }
    if (values.isEmpty()) {
      throw TaskGroup.combineFailures(failures);
    }
    hasPolled = true;
    hasSkippedCopy |= !pendingCopies.isEmpty();
    for (BoardCopy copy : pendingCopies) {
      failures.add(new IOException(copy.getLocation(BoardPaths.CHECKPOINT) + ": no response yet"));
    }
    return new Responses<>(values, failures);
  }

  /** Returns true only on the first call, and only if the latest poll skipped a copy. */
  synchronized boolean stopPolling() {
    boolean needsCompletePoll = hasSkippedCopy && !isStopped;
    isStopped = true;
    return needsCompletePoll;
  }

  synchronized boolean isStopped() {
    return isStopped;
  }

  private @Nullable Reply<T> awaitReply(long timeoutNanos) throws IOException {
    try {
      return replies.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    }
  }
}
