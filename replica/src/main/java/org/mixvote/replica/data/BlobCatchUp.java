package org.mixvote.replica.data;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.mixvote.replica.data.DataService.LocalState;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Tracks whether a replica has held every logged blob at some time since it caught up with the log.
 * Until then its disk is no copy that others can rely on. A later blob is logged only once a quorum
 * stores it.
 */
final class BlobCatchUp implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final LocalState state;
  private final Predicate<BlobReference> isStored;
  private final Set<BlobReference> storedBlobs = new HashSet<>();
  private final Thread thread =
      Thread.ofVirtual().name("blob-catch-up").unstarted(this::waitForBlobs);
  private volatile boolean isComplete;
  private volatile boolean hasFoundMissingBlob;

  private BlobCatchUp(LocalState state, Predicate<BlobReference> isStored) {
    this.state = state;
    this.isStored = isStored;
  }

  static BlobCatchUp start(LocalState state, Predicate<BlobReference> isStored) {
    BlobCatchUp catchUp = new BlobCatchUp(state, isStored);
    catchUp.thread.start();
    return catchUp;
  }

  /**
   * On a stalled board the check cannot complete, so only a blob that is known to be missing
   * counts.
   */
  boolean lacksBlobs() {
    return !isComplete && (hasFoundMissingBlob || state.readiness().getAsBoolean());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void waitForBlobs() {
    try {
      while (!isComplete) {
        boolean hasWholeLog = state.readiness().getAsBoolean();
        hasFoundMissingBlob = !hasAllBlobs();
        isComplete = hasWholeLog && !hasFoundMissingBlob;
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      thread.interrupt();
    }
  }

  private boolean hasAllBlobs() {
    try {
      for (BlobReference blob : state.snapshots().get().blobs()) {
        if (!storedBlobs.contains(blob) && !isStored.test(blob)) {
          return false;
        }
        storedBlobs.add(blob);
      }
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }
}
