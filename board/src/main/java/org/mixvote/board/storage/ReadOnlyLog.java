package org.mixvote.board.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.mixvote.common.Hash;
import org.mixvote.tlog.LogReader;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * The log in a board directory, as of its last readable write. It neither locks nor changes the
 * directory, which may be that of a running replica, or a backup on a read-only medium.
 */
public final class ReadOnlyLog implements LogReader, AutoCloseable {
  private final Database database;
  private final StoredLog log;
  private final Optional<CertifiedCheckpoint> checkpoint;

  private ReadOnlyLog(Database database) {
    this.database = database;
    log = new StoredLog(database);
    checkpoint =
        StoredRecords.findRecord(database, StoreKey.CHECKPOINT, CertifiedCheckpoint::decode);
  }

  public static ReadOnlyLog open(Path boardDirectory) throws IOException {
    loadNativeLibrary();
    try {
      Database database = SharedDatabase.open(BoardDirectory.getDatabasePath(boardDirectory));
      try {
        return new ReadOnlyLog(database);
      } catch (RuntimeException exception) {
        database.close();
        throw exception;
      }
    } catch (UncheckedIOException exception) {
      throw new IOException(boardDirectory + ": " + exception.getMessage(), exception);
    }
  }

  /** Hardened hosts mount the temporary directory {@code noexec}. */
  private static void loadNativeLibrary() throws IOException {
    List<String> failures = new ArrayList<>();
    for (String property : List.of("java.io.tmpdir", "user.home", "user.dir")) {
      try {
        BoardDirectory.loadNativeLibrary(
            Files.createTempDirectory(Path.of(System.getProperty(property)), "mixvote-rocksdb"));
        return;
      } catch (IOException failure) {
        failures.add(String.valueOf(failure.getMessage()));
      }
    }
    throw new IOException(
        "the temporary, home or working directory must be writable and allow execution: "
            + String.join("; ", failures));
  }

  @Override
  public Optional<CertifiedCheckpoint> getCertifiedCheckpoint() {
    return checkpoint;
  }

  @Override
  public byte[] readEntry(long index) {
    return log.readEntry(index);
  }

  @Override
  public Hash readNode(int level, long index) {
    return log.readNode(level, index);
  }

  @Override
  public OptionalLong findIndex(Hash leafHash) {
    return log.findIndex(leafHash);
  }

  @Override
  public void close() {
    database.close();
  }
}
