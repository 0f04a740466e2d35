package org.mixvote.client.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.mixvote.audit.archive.ArchiveInventory;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.transport.Futures;

/**
 * Writes the files of one update of an archive. A web server never sees part of a file, and each is
 * synced while later ones are downloaded. Not thread-safe.
 */
final class ArchiveFiles implements AutoCloseable {
  private static final String TEMPORARY_FILE_NAME = "download" + DurableFiles.TEMPORARY_SUFFIX;

  /** A journaling file system commits concurrent syncs together. */
  private static final int SYNC_THREAD_COUNT = 8;

  private final Path directory;
  private final Path temporaryFile;
  private final Set<Path> unsyncedDirectories = new HashSet<>();
  private final List<CompletableFuture<Path>> syncs = new ArrayList<>();
  private final ExecutorService syncExecutor =
      Executors.newFixedThreadPool(
          SYNC_THREAD_COUNT, Thread.ofPlatform().daemon().name("archive-sync-", 0).factory());

  /** The caller must hold the lock of {@code directory}. */
  ArchiveFiles(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.temporaryFile = this.directory.resolve(TEMPORARY_FILE_NAME);
    Files.deleteIfExists(temporaryFile);
  }

  /**
   * Also syncs a file that has this content already, since its writer may have been interrupted.
   */
  void writeFile(String path, byte[] bytes) throws IOException {
    Path file = directory.resolve(path);
    Path parent = requireNonNull(file.getParent());
    if (!ArchiveInventory.hasContent(file, bytes)) {
      Files.createDirectories(parent);
      try {
        Files.move(Files.write(temporaryFile, bytes), file, ATOMIC_MOVE);
      } catch (IOException exception) {
        throw DurableFiles.attachPath(file, exception);
      }
    }
    startSync(file);
    for (Path ancestor = parent;
        ancestor != null && ancestor.startsWith(directory);
        ancestor = ancestor.getParent()) {
      unsyncedDirectories.add(ancestor);
    }
  }

  /** Makes every written file durable. */
  void syncFiles() throws IOException {
    unsyncedDirectories.forEach(this::startSync);
    unsyncedDirectories.clear();
    for (CompletableFuture<Path> sync : syncs) {
      Futures.await(sync);
    }
    syncs.clear();
  }

  /** Deletes a file, and its directory if that is then empty. */
  void deleteFile(String path) throws IOException {
    Path file = directory.resolve(path);
    Files.deleteIfExists(file);
    Path parent = requireNonNull(file.getParent());
    if (Directories.isEmptyDirectory(parent)) {
      Files.delete(parent);
    }
  }

  @Override
  public void close() throws IOException {
    syncExecutor.shutdownNow();
    Files.deleteIfExists(temporaryFile);
  }

  private void startSync(Path path) {
    CompletableFuture<Path> sync = new CompletableFuture<>();
    syncs.add(sync);
    syncExecutor.execute(
        () -> {
          try {
            DurableFiles.syncPath(path);
            sync.complete(path);
          } catch (IOException | RuntimeException exception) {
            sync.completeExceptionally(exception);
          }
        });
  }
}
