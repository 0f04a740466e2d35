package org.mixvote.trustee.board;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;

/** Hands the newest view to any number of threads. A slow reader skips views; none are queued. */
public final class ViewFeed {
  private @Nullable BoardView newestView;

  /** Replaces the newest view, unless {@code view} is older. */
  public synchronized void publishView(BoardView view) {
    if (newestView == null || view.snapshot().logSize() > newestView.snapshot().logSize()) {
      newestView = view;
      notifyAll();
    }
  }

  public synchronized Optional<BoardView> findNewestView() {
    return Optional.ofNullable(newestView);
  }

  /** Returns the leaf hash of the log's entry 0. Requires a published view. */
  public Hash getFirstEntryHash() {
    return findNewestView().orElseThrow().snapshot().getFirstEntryHash();
  }

  /** Tells whether a view of more than {@code knownLogSize} entries arrives within the timeout. */
  public synchronized boolean awaitNewerView(long knownLogSize, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (newestView == null || newestView.snapshot().logSize() <= knownLogSize) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  /** Blocks until the newest view has more than {@code knownLogSize} entries, and returns it. */
  public synchronized BoardView awaitView(long knownLogSize) throws InterruptedException {
    while (newestView == null || newestView.snapshot().logSize() <= knownLogSize) {
      wait();
    }
    return newestView;
  }
}
