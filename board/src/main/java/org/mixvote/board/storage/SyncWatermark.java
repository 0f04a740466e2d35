package org.mixvote.board.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.common.DurableFiles;

/**
 * A lower bound on the sequence number that a database has synced, in a file of its directory.
 *
 * <p>RocksDB's recovery takes a missing, truncated or zeroed end of the WAL, and a corrupt length
 * field there, for an interrupted write, and drops the synced votes in it without an error. The
 * file is written after each fsync and needs none itself: a power loss can only lower the bound.
 */
final class SyncWatermark {
  private final Path file;

  SyncWatermark(Path databaseDirectory) {
    file = databaseDirectory.resolve("synced-sequence.v1");
  }

  /** Throws {@link DamagedStoreException} if recovery ended below the bound. */
  void verifyRecovery(long recoveredSequenceNumber) {
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      long syncedSequenceNumber = bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : 0;
      if (recoveredSequenceNumber < syncedSequenceNumber) {
        throw new DamagedStoreException(
            "the database ends at sequence number %s, but %s records a sync at %s"
                .formatted(recoveredSequenceNumber, file, syncedSequenceNumber));
      }
    } catch (FileSystemException openFailure) {
      throw new UncheckedIOException(openFailure);
    } catch (IOException readFailure) {
      throw new DamagedStoreException("cannot read " + file, readFailure);
    }
  }

  void recordSync(long sequenceNumber) {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.write(ByteBuffer.allocate(Long.BYTES).putLong(sequenceNumber).array());
    } catch (IOException exception) {
      throw new UncheckedIOException(DurableFiles.attachPath(file, exception));
    }
  }
}
