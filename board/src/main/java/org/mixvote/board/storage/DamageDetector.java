package org.mixvote.board.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Decides whether a failure of RocksDB means damage. Its Java binding reports {@code errno} only as
 * text in the process's language, so this class examines the files. A lack of space, descriptors or
 * permissions and a failed write are no damage.
 */
final class DamageDetector {
  private static final String CURRENT_FILE_NAME = "CURRENT";
  private static final Pattern DATA_FILE_NAME =
      Pattern.compile("[0-9]+\\.(sst|log)|MANIFEST-[0-9]+|CURRENT");
  private static final int BUFFER_BYTE_COUNT = 1 << 16;

  private DamageDetector() {}

  /** {@code liveTables} lists the tables that the open database consists of at that moment. */
  static boolean isDamage(
      RocksDBException failure, Path directory, Supplier<List<Path>> liveTables) {
    Status status = failure.getStatus();
    if (status == null || status.getSubCode() == Status.SubCode.NoSpace) {
      return false;
    }
    if (status.getCode() != Status.Code.IOError) {
      return status.getCode() == Status.Code.Corruption;
    }
    // A compaction can delete a table after it was listed.
    return liveTables.get().stream()
            .anyMatch(table -> Files.notExists(table) && liveTables.get().contains(table))
        || isManifestMissing(directory)
        || DATA_FILE_NAME
            .matcher(String.valueOf(status.getState()))
            .results()
            .anyMatch(name -> isUnreadable(directory.resolve(name.group())));
  }

  private static boolean isManifestMissing(Path directory) {
    try {
      String name = Files.readString(directory.resolve(CURRENT_FILE_NAME), ISO_8859_1).strip();
      return DATA_FILE_NAME.matcher(name).matches() && Files.notExists(directory.resolve(name));
    } catch (IOException _) {
      return false;
    }
  }

  /** An absent file may be one that RocksDB has failed to create. */
  private static boolean isUnreadable(Path file) {
    try {
      // This needs no descriptor, so it fails only for an unreadable inode.
      Files.readAttributes(file, BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      return Files.isSymbolicLink(file);
    } catch (AccessDeniedException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTE_COUNT);
      long offset = 0;
      while (channel.read(buffer.clear(), offset) > 0) {
        offset += buffer.position();
      }
      return false;
    } catch (FileSystemException | ClosedChannelException _) {
      // The file did not open, or this thread was interrupted.
      return false;
    } catch (IOException _) {
      return true;
    }
  }
}
