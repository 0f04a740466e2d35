package org.mixvote.replica.data;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.replica.data.DataService.LocalState;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the local copy of every blob that the log names, and reports whether one is missing.
 * Each blob is read in full once after a start, which also finds damage, and again whenever a
 * download or a periodic check finds one of its files missing.
 */
final class BlobReconciler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobReconciler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(200);

  private final LocalState state;
  private final BlobStore store;
  private final BlobReader repairingReader;
  private final Map<Hash, BlobReference> loggedBlobs = new ConcurrentHashMap<>();
  private final Set<BlobReference> failedBlobs = ConcurrentHashMap.newKeySet();
  private final BlockingDeque<BlobReference> queue = new LinkedBlockingDeque<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("blob-replicator").unstarted(this::runUntilClosed);

  /** Checks only that files exist, so it does not wait for {@link #thread} to read them. */
  private final Thread catchUpThread =
      Thread.ofVirtual().name("blob-catch-up").unstarted(this::waitForCatchUp);

  /**
   * Whether the store has held every logged blob at some time since the replica caught up with the
   * log. Until then others cannot rely on it. A later blob is logged only once a quorum stores it.
   */
  private volatile boolean hasCaughtUp;

  private volatile boolean hasFoundMissingBlob;

  private BlobReconciler(LocalState state, BlobStore store, BlobReader repairingReader) {
    this.state = state;
    this.store = store;
    this.repairingReader = repairingReader;
  }

  static BlobReconciler start(LocalState state, BlobStore store, BlobReader repairingReader) {
    BlobReconciler reconciler = new BlobReconciler(state, store, repairingReader);
    reconciler.thread.start();
    reconciler.scheduleNewBlobs();
    reconciler.catchUpThread.start();
    return reconciler;
  }

  /** Schedules the blobs that were logged since the last call, the newest first. Does not block. */
  void scheduleNewBlobs() {
    for (BlobReference reference : state.snapshots().get().blobs()) {
      if (loggedBlobs.putIfAbsent(reference.id(), reference) == null) {
        queue.addFirst(reference);
      }
    }
  }

  /** Schedules a repair and returns true if the log names {@code blobId}. */
  synchronized boolean requestRepair(Hash blobId) {
    BlobReference reference = loggedBlobs.get(blobId);
    if (reference != null && !queue.contains(reference)) {
      queue.addLast(reference);
    }
    return reference != null;
  }

  /**
   * Tells whether the catch-up is incomplete, or the latest attempt to complete a blob has failed.
   * On a stalled board the catch-up cannot complete, so only a blob known to be missing counts.
   */
  boolean lacksBlobs() {
    return (!hasCaughtUp && (hasFoundMissingBlob || state.readiness().getAsBoolean()))
        || !failedBlobs.isEmpty();
  }

  @Override
  public void close() {
    catchUpThread.interrupt();
    thread.interrupt();
  }

  private void waitForCatchUp() {
    Set<BlobReference> storedBlobs = new HashSet<>();
    try {
      while (!hasCaughtUp) {
        boolean hasWholeLog = state.readiness().getAsBoolean();
        List<BlobReference> blobs = state.snapshots().get().blobs();
        blobs.stream()
            .takeWhile(blob -> storedBlobs.contains(blob) || !lacksFile(blob))
            .forEach(storedBlobs::add);
        hasFoundMissingBlob = !storedBlobs.containsAll(blobs);
        hasCaughtUp = hasWholeLog && !hasFoundMissingBlob;
        Thread.sleep(CATCH_UP_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      catchUpThread.interrupt();
    }
  }

  private void runUntilClosed() {
    try {
      while (true) {
        BlobReference reference = awaitNextBlob();
        try {
          replicateBlob(reference);
          failedBlobs.remove(reference);
        } catch (IOException | RuntimeException exception) {
          if (thread.isInterrupted()) {
            return;
          }
          failedBlobs.add(reference);
          LOGGER.warn("cannot replicate blob {} yet: {}", reference.id(), exception.toString());
          // The queue is never empty while this blob fails, so awaitNextBlob checks no files.
          scheduleIncompleteBlobs();
          requestRepair(reference.id());
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      thread.interrupt();
    }
  }

  private BlobReference awaitNextBlob() throws InterruptedException {
    while (true) {
      BlobReference next = queue.pollFirst(FILE_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      if (next != null) {
        return next;
      }
      scheduleIncompleteBlobs();
    }
  }

  private void scheduleIncompleteBlobs() {
    loggedBlobs.values().stream().filter(this::lacksFile).forEach(blob -> requestRepair(blob.id()));
  }

  private boolean lacksFile(BlobReference reference) {
    try {
      return !store.hasBlob(reference);
    } catch (IOException | RuntimeException _) {
      return true;
    }
  }

  private void replicateBlob(BlobReference reference) throws IOException {
    Blob blob = repairingReader.openBlob(reference);
    for (int chunkIndex = 0; chunkIndex < reference.getChunkCount(); chunkIndex++) {
      blob.readChunk(chunkIndex);
      // Stops early on a full disk, instead of downloading the rest in vain.
      if (!store.hasChunkFile(blob.getDescriptor(), chunkIndex)) {
        break;
      }
    }
    if (!store.syncIfComplete(blob.getDescriptor())) {
      throw new IOException("the local copy is incomplete");
    }
  }
}
