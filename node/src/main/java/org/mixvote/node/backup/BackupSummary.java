package org.mixvote.node.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Role;

/**
 * The description of a backup, which its checksums cover.
 *
 * @param logSize the number of log entries; 0 for a mixer, which stores no log
 * @param missingBlobCount the logged blobs that the replica lacked; absent if there are none
 */
public record BackupSummary(
    int formatVersion,
    String electionId,
    Role role,
    int index,
    long creationTimeMs,
    long logSize,
    boolean includesBlobs,
    @Nullable Integer missingBlobCount,
    int fileCount,
    long byteCount) {
  static final int FORMAT_VERSION = 1;
  static final String FILE_NAME = "backup.json";

  public BackupSummary {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
  }

  /** Tells whether {@code directory} has the readable summary of a backup without blobs. */
  public static boolean isLogOnlyBackup(Path directory) {
    try {
      return !DocumentFiles.readJson(
              directory.resolve(FILE_NAME), BackupSummary.class, "a backup's summary")
          .includesBlobs();
    } catch (IOException | MalformedDataException _) {
      return false;
    }
  }

  /** Creates {@code directory}, and refuses to fill its disk, which a running node may share. */
  void prepareTarget(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    long freeByteCount = Files.getFileStore(directory).getUsableSpace();
    if (freeByteCount < byteCount + byteCount / 10) {
      throw new IOException(
          "%s has %s free bytes, expected a tenth more than the backup's %s"
              .formatted(directory, freeByteCount, byteCount));
    }
  }

  public String toText() {
    return "%s %s of election %s at %s: %s log entries, %s files, %s MiB%s"
        .formatted(
            role,
            index,
            electionId,
            Instant.ofEpochMilli(creationTimeMs),
            logSize,
            fileCount,
            Math.ceilDiv(byteCount, 1 << 20),
            describeMissingBlobs());
  }

  private String describeMissingBlobs() {
    if (missingBlobCount != null) {
      return ", lacks %s of the logged blobs".formatted(missingBlobCount);
    }
    return includesBlobs ? "" : ", no blobs";
  }
}
