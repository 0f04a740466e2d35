package org.mixvote.trustee.board;

import java.util.Optional;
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

  /** Blocks until the newest view has more than {@code knownLogSize} entries, and returns it. */
  public synchronized BoardView awaitView(long knownLogSize) throws InterruptedException {
    while (newestView == null || newestView.snapshot().logSize() <= knownLogSize) {
      wait();
    }
    return newestView;
  }
}
