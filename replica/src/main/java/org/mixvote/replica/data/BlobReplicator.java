package org.mixvote.replica.data;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the local copy of every blob that the log names. Each blob is read in full once after a
 * start, which also finds damage, and again whenever a download or a periodic check finds one of
 * its files missing.
 */
final class BlobReplicator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobReplicator.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(10);

  private final BlobStore store;
  private final BlobReader repairingReader;
  private final Map<Hash, BlobReference> loggedBlobs = new ConcurrentHashMap<>();
  private final Set<BlobReference> failedBlobs = ConcurrentHashMap.newKeySet();
  private final BlockingDeque<BlobReference> queue = new LinkedBlockingDeque<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("blob-replicator").unstarted(this::runUntilClosed);

  private BlobReplicator(BlobStore store, BlobReader repairingReader) {
    this.store = store;
    this.repairingReader = repairingReader;
  }

  static BlobReplicator start(BlobStore store, BlobReader repairingReader) {
    BlobReplicator replicator = new BlobReplicator(store, repairingReader);
    replicator.thread.start();
    return replicator;
  }

  /** Schedules those of {@code blobs} that are new, the newest first. Does not block. */
  void addLoggedBlobs(List<BlobReference> blobs) {
    for (BlobReference reference : blobs) {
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

  /** Tells whether the latest attempt to complete some blob has failed. */
  boolean hasFailedBlobs() {
    return !failedBlobs.isEmpty();
  }

  @Override
  public void close() {
    thread.interrupt();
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
      loggedBlobs.keySet().stream().filter(this::lacksFile).forEach(this::requestRepair);
    }
  }

  private boolean lacksFile(Hash blobId) {
    try {
      return store.findDescriptor(blobId).filter(store::hasAllFiles).isEmpty();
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
