package org.mixvote.board.storage;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.transport.Futures;

/**
 * Opens a database that another process may be writing, without locking or changing it. RocksDB
 * defines that only for a secondary instance, which keeps every table open.
 */
final class SharedDatabase {
  private static final int MAXIMUM_ATTEMPT_COUNT = 100;

  /** Longer than the default tick interval, in which a running board writes. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(1500);

  private SharedDatabase() {}

  /** Returns the database in {@code directory} as of its last readable write. */
  static Database open(Path directory) throws IOException {
    for (int attemptCount = 0; attemptCount < MAXIMUM_ATTEMPT_COUNT; attemptCount++) {
      Map<String, Long> sizes = listFileSizes(directory);
      try {
        Database database = Database.openSecondary(directory);
        // It reads the list of tables before the WAL, so it misses the writes of a flush between.
        if (listFileSizes(directory).keySet().containsAll(sizes.keySet())) {
          return database;
        }
        database.close();
      } catch (DamagedStoreException _) {
        // A secondary instance refuses a corrupt WAL.
        if (isUnchanged(directory, sizes)) {
          return Database.openForSalvage(directory);
        }
      }
    }
    throw new IOException(
        "database %s changed during each of %s attempts to open it; read the replica's URL instead"
            .formatted(directory, MAXIMUM_ATTEMPT_COUNT));
  }

  private static boolean isUnchanged(Path directory, Map<String, Long> sizes)
      throws InterruptedIOException {
    if (!listFileSizes(directory).equals(sizes)) {
      return false;
    }
    Futures.sleep(QUIET_PERIOD);
    return listFileSizes(directory).equals(sizes);
  }

  private static Map<String, Long> listFileSizes(Path directory) {
    return Arrays.stream(Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]))
        .collect(Collectors.toMap(File::getName, File::length, Math::max));
  }
}
