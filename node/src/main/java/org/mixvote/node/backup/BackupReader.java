package org.mixvote.node.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.OperationLock;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.node.directory.PinnedNode;

/** Verifies and restores a backup. */
public final class BackupReader {
  private static final String STAGING_NAME = "restore" + DurableFiles.TEMPORARY_SUFFIX;
  private static final String LOCK_NAME = "restore-lock";

  private final Path directory;
  private final Checksums checksums;
  private final BackupSummary summary;
  private final List<String> dataPaths;

  /** Opens a backup whose summary and list of files are intact. */
  public BackupReader(Path directory) throws IOException {
    this.directory = directory;
    checksums = Checksums.read(directory);
    Path summaryFile = directory.resolve(BackupSummary.FILE_NAME);
    checksums.requireHash(BackupSummary.FILE_NAME, Checksums.hashFile(summaryFile));
    summary =
        DocumentFiles.readDocument(summaryFile, bytes -> Json.decode(bytes, BackupSummary.class));
    dataPaths =
        checksums.hashesByPath().keySet().stream()
            .filter(path -> !path.equals(BackupSummary.FILE_NAME))
            .toList();
    if (dataPaths.size() != summary.fileCount()) {
      throw new VerificationException(
          "backup.file_count",
          "the backup is damaged: %s lists %s files, expected %s"
              .formatted(Checksums.FILE_NAME, dataPaths.size(), summary.fileCount()));
    }
    if (!dataPaths.contains(PinnedNode.DOCUMENT_PATH)) {
      throw new VerificationException(
          "backup.content", "the backup is incomplete: it lacks " + PinnedNode.DOCUMENT_PATH);
    }
  }

  public BackupSummary getSummary() {
    return summary;
  }

  public void verifyFiles() throws IOException {
    Checksums.compute(
        dataPaths,
        path -> checksums.requireHash(path, Checksums.hashFile(directory.resolve(path))));
  }

  /** Fills an absent or empty {@code dataDirectory}, which stays empty if a file is damaged. */
  public void restoreFiles(Path dataDirectory) throws IOException {
    requireNoData(dataDirectory);
    DurableFiles.createDirectories(dataDirectory);
    Path lockFile = dataDirectory.resolve(LOCK_NAME);
    try (var _ = OperationLock.acquireLock(lockFile, "restore")) {
      try {
        requireNoData(dataDirectory);
        copyFiles(dataDirectory);
      } finally {
        Files.delete(lockFile);
      }
    }
  }

  private static void requireNoData(Path dataDirectory) throws IOException {
    if (Files.exists(dataDirectory)
        && !Directories.containsOnly(dataDirectory, Set.of(STAGING_NAME, LOCK_NAME))) {
      throw new FileAlreadyExistsException(
          dataDirectory.toString(),
          null,
          "is not empty: stop the node and move its data away first");
    }
  }

  private void copyFiles(Path dataDirectory) throws IOException {
    Path stagingDirectory = dataDirectory.resolve(STAGING_NAME);
    Directories.deleteDirectory(stagingDirectory);
    try {
      summary.prepareTarget(stagingDirectory);
      Checksums.compute(
          dataPaths,
          path ->
              checksums.requireHash(
                  path,
                  Checksums.copyFile(directory.resolve(path), stagingDirectory.resolve(path))));
      publishFiles(stagingDirectory, dataDirectory);
    } finally {
      Directories.deleteDirectory(stagingDirectory);
    }
  }

  /** Moves the pinned election last: without it, {@code run} refuses the directory. */
  private static void publishFiles(Path stagingDirectory, Path dataDirectory) throws IOException {
    try (Stream<Path> children = Files.list(stagingDirectory)) {
      for (Path child :
          children
              .sorted(Comparator.comparing(path -> path.endsWith(PinnedNode.DIRECTORY_NAME)))
              .toList()) {
        Files.move(child, dataDirectory.resolve(child.getFileName()));
        DurableFiles.syncDirectory(dataDirectory);
      }
    }
  }
}
