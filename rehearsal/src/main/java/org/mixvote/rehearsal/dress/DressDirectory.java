package org.mixvote.rehearsal.dress;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.OperationLock;
import org.mixvote.rehearsal.workload.Workload;

/**
 * The locked data directory of a dress rehearsal. Its ballots file is durable before any ballot is
 * sent, so a later run sends the same bytes, and the board answers with the original receipts.
 */
public final class DressDirectory implements Closeable {
  private static final String BALLOTS_FILE_GLOB = "ballots-*.bin";

  private final Path root;
  private final Path ballotsFile;
  private final Closeable lock;

  private DressDirectory(Path root, Path ballotsFile, Closeable lock) {
    this.root = root;
    this.ballotsFile = ballotsFile;
    this.lock = lock;
  }

  /** Opens a new or empty directory, or that of an earlier run of this election and workload. */
  public static DressDirectory open(Path root, Hash electionId, Workload workload)
      throws IOException {
    DurableFiles.createDirectories(root);
    Path lockFile = root.resolve("election-%.16s.lock".formatted(electionId));
    if (Files.notExists(lockFile) && !Directories.isEmptyDirectory(root)) {
      throw new IOException(
          "the data directory %s is not empty, and is not from a dress rehearsal of election %s"
              .formatted(root, electionId));
    }
    Closeable lock = OperationLock.acquireLock(lockFile, "dress rehearsal");
    Path ballotsFile = root.resolve("ballots-%.16s.bin".formatted(workload.computeRowHash()));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root, BALLOTS_FILE_GLOB)) {
      if (files.iterator().hasNext() && Files.notExists(ballotsFile)) {
        throw new IOException(
            "the data directory %s holds the ballots of another workload; resume with the original --workload or --rate"
                .formatted(root));
      }
      return new DressDirectory(root, ballotsFile, lock);
    } catch (IOException exception) {
      lock.close();
      throw exception;
    }
  }

  Path getBallotsFile() {
    return ballotsFile;
  }

  /** Returns the first unused name, so that each run keeps its own history. */
  Path findNextHistoryFile() {
    Path file = root.resolve("history.jsonl");
    for (int runNumber = 2; Files.exists(file); runNumber++) {
      file = root.resolve("history-%s.jsonl".formatted(runNumber));
    }
    return file;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
