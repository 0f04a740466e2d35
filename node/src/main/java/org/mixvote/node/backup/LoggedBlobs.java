package org.mixvote.node.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.board.storage.BoardSnapshots;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.Futures;

/** Compares the blobs that a snapshot's log names with those that the replica stores. */
final class LoggedBlobs {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private LoggedBlobs() {}

  /** Returns the ids of the roll and of every blob in the log of {@code snapshotDirectory}. */
  static Set<Hash> readBlobIds(Path snapshotDirectory, Manifest manifest) throws IOException {
    Set<Hash> blobIds = new HashSet<>(Set.of(manifest.getRollReference().id()));
    BoardSnapshots.readEntries(
        snapshotDirectory,
        entry -> {
          if (TrusteeEntry.isTrusteeEntry(entry.getBytes())
              && ElectionEntry.fromEntry(entry.getBytes()) instanceof TrusteeEntry signed) {
            signed.message().getBlobs().forEach(blob -> blobIds.add(blob.reference().id()));
          }
        });
    return blobIds;
  }

  /** Returns how many of {@code blobIds} are still incomplete after at most {@code timeout}. */
  static int countMissingBlobs(Set<Hash> blobIds, Path blobDirectory, Duration timeout)
      throws IOException {
    Set<Hash> missingIds = new HashSet<>(blobIds);
    long startNanos = System.nanoTime();
    while (true) {
      for (Hash blobId : List.copyOf(missingIds)) {
        if (BlobStore.containsBlob(blobDirectory, blobId)) {
          missingIds.remove(blobId);
        }
      }
      if (missingIds.isEmpty() || System.nanoTime() - startNanos >= timeout.toNanos()) {
        return missingIds.size();
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }
}
