package org.mixvote.board.blob;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.WriteMonitor;
import org.mixvote.tlog.key.VerifyingKey;

/** Counts the distinct blobs of each uploader, as one empty file a blob, across restarts. */
public final class UploadQuota {
  private final Path directory;
  private final WriteMonitor writes;

  public UploadQuota(Path directory, WriteMonitor writes) {
    this.directory = directory;
    this.writes = writes;
  }

  /**
   * Charges {@code blobId} to {@code uploader}, once.
   *
   * @return false if the uploader already has {@code maximumBlobCount} other blobs
   */
  public synchronized boolean reserveBlob(VerifyingKey uploader, Hash blobId, int maximumBlobCount)
      throws IOException {
    Path uploaderDirectory = directory.resolve(uploader.toHex());
    if (!Files.isDirectory(uploaderDirectory)) {
      writes.runWrite(() -> Files.createDirectories(uploaderDirectory));
    }
    Path marker = uploaderDirectory.resolve(blobId.toHex());
    if (Files.exists(marker)) {
      return true;
    }
    try (Stream<Path> markers = Files.list(uploaderDirectory)) {
      if (markers.count() >= maximumBlobCount) {
        return false;
      }
    }
    // No fsync: a power loss can at most refund the newest reservations.
    writes.runWrite(() -> Files.createFile(marker));
    return true;
  }
}
