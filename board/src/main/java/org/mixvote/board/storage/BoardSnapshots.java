package org.mixvote.board.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.mixvote.common.Directories;

/**
 * Operations on the directories of boards that are not running. Damage is reported, not repaired.
 */
public final class BoardSnapshots {
  private BoardSnapshots() {}

  /**
   * Like {@link RocksBoardStore#writeSnapshot}, for a stopped replica.
   *
   * @throws DirectoryInUseException if the replica is running
   */
  public static void writeSnapshot(Path boardDirectory, Path snapshotDirectory) throws IOException {
    try (BoardDirectory directory = lockExistingDirectory(boardDirectory);
        Database database = Database.open(directory.getDatabasePath())) {
      database.writeSnapshot(BoardDirectory.getDatabasePath(snapshotDirectory));
    }
  }

  /** Verifies the checksums of all tables, and returns the number of log entries. */
  public static long verifySnapshot(Path snapshotDirectory) throws IOException {
    try (BoardDirectory directory = lockExistingDirectory(snapshotDirectory);
        Database database = Database.open(directory.getDatabasePath())) {
      database.verifyChecksums();
      return new StoredLog(database).getSize();
    }
  }

  /**
   * Loads the database's native library below {@code parentDirectory}, as a starting board does.
   */
  public static void checkNativeLibrary(Path parentDirectory) throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "native");
    try {
      BoardDirectory.lockDirectory(directory).close();
    } finally {
      Directories.deleteDirectory(directory);
    }
  }

  public static boolean hasDatabase(Path boardDirectory) {
    return Files.exists(BoardDirectory.getDatabasePath(boardDirectory));
  }

  private static BoardDirectory lockExistingDirectory(Path path) throws IOException {
    if (!hasDatabase(path)) {
      throw new NoSuchFileException(path.toString(), null, "holds no board");
    }
    return BoardDirectory.lockDirectory(path);
  }
}
