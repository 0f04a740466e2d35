package org.mixvote.board.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.state.Entry;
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

  /**
   * Like {@link #writeSnapshot}, but copies every file, and only reads {@code boardDirectory}.
   *
   * @throws DirectoryInUseException if the replica is running
   */
  public static void copySnapshot(Path boardDirectory, Path snapshotDirectory) throws IOException {
    requireDatabase(boardDirectory);
    BoardDirectory.copyDatabase(boardDirectory, snapshotDirectory);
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

  /** Passes every entry of the snapshot's log to {@code consumer}, in order. */
  public static void readEntries(Path snapshotDirectory, Consumer<Entry> consumer)
      throws IOException {
    try (BoardDirectory directory = lockExistingDirectory(snapshotDirectory);
        Database database = Database.open(directory.getDatabasePath())) {
      new StoredLog(database)
          .readBlocks(0, decided -> decided.block().getEntries().forEach(consumer));
    }
  }

  /**
   * Throws if a start would refuse {@code boardDirectory} for its owner or its format. The board
   * may be running.
   */
  public static void verifyOwner(Path boardDirectory, StoreOwner owner) throws IOException {
    if (!hasDatabase(boardDirectory)) {
      return;
    }
    checkNativeLibrary(boardDirectory);
    try (Database database = SharedDatabase.open(BoardDirectory.getDatabasePath(boardDirectory))) {
      RocksBoardStore.verifyOwner(database, boardDirectory.toString(), owner);
    } catch (DamagedStoreException _) {
      // A start repairs damage.
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  public static boolean hasDatabase(Path boardDirectory) {
    return Files.exists(BoardDirectory.getDatabasePath(boardDirectory));
  }

  private static BoardDirectory lockExistingDirectory(Path path) throws IOException {
    requireDatabase(path);
    return BoardDirectory.lockDirectory(path);
  }

  private static void requireDatabase(Path path) throws NoSuchFileException {
    if (!hasDatabase(path)) {
      throw new NoSuchFileException(path.toString(), null, "holds no board");
    }
  }
}
