package org.mixvote.common;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Excludes a second run of one operation on one directory. */
public final class OperationLock {
  private OperationLock() {}

  /** Locks {@code lockFile} until the result is closed. The holder may delete the file last. */
  public static Closeable acquireLock(Path lockFile, String operation) throws IOException {
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(channel) || Files.notExists(lockFile)) {
        throw new IOException(
            "another %s of %s is in progress".formatted(operation, lockFile.getParent()));
      }
      return channel;
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
