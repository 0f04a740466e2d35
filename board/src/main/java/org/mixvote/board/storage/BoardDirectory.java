package org.mixvote.board.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** A board's directory, locked against other processes until it is closed. */
final class BoardDirectory implements AutoCloseable {
  private static final String LOCK_NAME = "lock";
  private static final String DAMAGED_NAME = "damaged-database";
  private static final int MAXIMUM_DAMAGED_COUNT = 10;

  private final Path path;
  private final FileChannel lockChannel;

  private BoardDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Creates {@code path} if necessary, locks it and loads RocksDB's native library. */
  static BoardDirectory lockDirectory(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    FileChannel channel =
        FileChannel.open(
            path.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(channel, /* isShared= */ false)) {
        throw new DirectoryInUseException(path);
      }
      loadNativeLibrary(path.resolve("native"));
      return new BoardDirectory(path, channel);
    } catch (IOException | RuntimeException exception) {
      channel.close();
      throw exception;
    }
  }

  /**
   * Copies the database in {@code path} to the board directory {@code target}, and writes nothing
   * to {@code path}. No board can start there meanwhile.
   */
  static void copyDatabase(Path path, Path target) throws IOException {
    Path lockFile = path.resolve(LOCK_NAME);
    // A directory without that file has never been opened, as after a restore.
    try (FileChannel channel = Files.exists(lockFile) ? FileChannel.open(lockFile) : null) {
      if (channel != null && !tryLock(channel, /* isShared= */ true)) {
        throw new DirectoryInUseException(path);
      }
      Files.createDirectories(getDatabasePath(target));
      for (Path file : Directories.listFileSizes(getDatabasePath(path)).keySet()) {
        // A copy from a path would keep the permissions of a read-only file.
        try (InputStream input = Files.newInputStream(file)) {
          Files.copy(input, getDatabasePath(target).resolve(file.getFileName()));
        }
      }
    }
  }

  static Path getDatabasePath(Path boardDirectory) {
    return boardDirectory.resolve("database");
  }

  Path getDatabasePath() {
    return getDatabasePath(path);
  }

  Path getCachePath() {
    return path.resolve("cache");
  }

  /**
   * Makes the closed database durable. RocksDB syncs only what it writes, not an operator's copy.
   */
  void syncDatabase() throws IOException {
    if (Files.isDirectory(getDatabasePath())) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(getDatabasePath())) {
        for (Path file : files) {
          // RocksDB has no subdirectory, and itself reports an unreadable file that it needs.
          if (Files.isRegularFile(file) && Files.isReadable(file)) {
            DurableFiles.syncPath(file);
          }
        }
      }
      DurableFiles.syncDirectory(getDatabasePath());
      DurableFiles.syncDirectory(path);
      DurableFiles.syncDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
    }
  }

  /**
   * Renames the closed database, and returns its new path. An earlier damaged one stays, because it
   * may have more blocks, so their number is limited to keep a restart loop from filling the disk.
   */
  Path quarantineDatabase() throws IOException {
    int damagedCount = listDamagedDatabases().size();
    if (damagedCount >= MAXIMUM_DAMAGED_COUNT) {
      throw new IOException(
          "%s already holds %s damaged databases: replace the disk or, if another replica has the log, delete %s*"
              .formatted(path, damagedCount, DAMAGED_NAME));
    }
    Path damagedPath = path.resolve(DAMAGED_NAME);
    for (int number = 2; Files.exists(damagedPath); number++) {
      damagedPath = path.resolve(DAMAGED_NAME + "-" + number);
    }
    Files.move(getDatabasePath(), damagedPath, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(path);
    return damagedPath;
  }

  List<Path> listDamagedDatabases() throws IOException {
    try (Stream<Path> children = Files.list(path)) {
      return children
          .filter(child -> child.getFileName().toString().startsWith(DAMAGED_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private static boolean tryLock(FileChannel channel, boolean isShared) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /**
   * RocksDB itself deletes the extracted library only at a normal exit, so SIGKILL would leak it.
   */
  static void loadNativeLibrary(Path extractionDirectory) throws IOException {
    Files.createDirectories(extractionDirectory);
    try {
      NativeLibraryLoader.getInstance()
          .loadLibrary(extractionDirectory.toAbsolutePath().toString());
      RocksDB.loadLibrary();
    } catch (UnsatisfiedLinkError error) {
      throw new IOException(
          "cannot load RocksDB from %s, which must not be mounted noexec: %s"
              .formatted(extractionDirectory, error.getMessage()),
          error);
    } catch (IOException exception) {
      throw DurableFiles.attachPath(extractionDirectory, exception);
    } finally {
      Directories.deleteDirectory(extractionDirectory);
    }
  }
}
