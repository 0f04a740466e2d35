package org.mixvote.common;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** File operations that are atomic, and that survive a power loss once they return. */
public final class DurableFiles {
  /** Suffix of the incomplete files that a crash can leave behind. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /** Produces the content of a file. It must not close the stream. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /** Creates or replaces {@code file}. */
  public static void writeFile(Path file, byte[] bytes) throws IOException {
    writeFile(file, output -> output.write(bytes));
  }

  /** Creates or replaces {@code file} with streamed content. */
  public static void writeFile(Path file, Content content) throws IOException {
    replaceFile(file, content, Optional.empty());
  }

  /** Creates or replaces {@code file} with owner-only permissions. */
  public static void replaceSecretFile(Path file, Content content) throws IOException {
    replaceFile(file, content, Optional.empty(), OWNER_ONLY);
  }

  /**
   * Replaces {@code file} with one that only {@code owner} can access. It has that owner before the
   * rename.
   */
  public static void replaceSecretFile(Path file, Content content, UserPrincipal owner)
      throws IOException {
    replaceFile(file, content, Optional.of(owner), OWNER_ONLY);
  }

  private static void replaceFile(
      Path file, Content content, Optional<UserPrincipal> owner, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = chooseTemporaryPath(file);
    try {
      writeAndSync(temporaryFile, content, attributes);
      if (owner.isPresent() && !owner.get().equals(Files.getOwner(temporaryFile))) {
        Files.setOwner(temporaryFile, owner.get());
        syncPath(temporaryFile);
      }
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(getParent(file));
  }

  /**
   * Creates {@code file}. Of concurrent calls for one path, in any processes, at most one succeeds.
   *
   * @throws java.nio.file.FileAlreadyExistsException if it exists
   */
  public static void createFile(Path file, byte[] bytes) throws IOException {
    createFile(file, output -> output.write(bytes));
  }

  /** Like {@link #createFile(Path, byte[])}, with streamed content. */
  public static void createFile(Path file, Content content) throws IOException {
    createExclusively(file, content);
  }

  /** Like {@link #createFile(Path, byte[])}, with owner-only permissions. */
  public static void createSecretFile(Path file, Content content) throws IOException {
    createExclusively(file, content, OWNER_ONLY);
  }

  private static void createExclusively(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = chooseTemporaryPath(file);
    try {
      writeAndSync(temporaryFile, content, attributes);
      try {
        // Unlike a rename, a link fails atomically if its name exists.
        Files.createLink(file, temporaryFile);
      } catch (FileSystemException | UnsupportedOperationException _) {
        moveExclusively(temporaryFile, file);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(getParent(file));
  }

  /**
   * For file systems without hard links, such as FAT: reserves {@code target} as an empty file,
   * which a crash can leave behind, and then replaces it.
   */
  static void moveExclusively(Path source, Path target) throws IOException {
    Files.createFile(target);
    try {
      Files.move(source, target, ATOMIC_MOVE);
    } catch (IOException exception) {
      Files.deleteIfExists(target);
      throw exception;
    }
  }

  /** Deletes what interrupted writes of {@code file} have left beside it. */
  public static void deleteTemporaryFiles(Path file) throws IOException {
    String pattern =
        Pattern.quote(file.getFileName() + ".")
            + "[0-9a-f]{1,16}"
            + Pattern.quote(TEMPORARY_SUFFIX);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            getParent(file), path -> String.valueOf(path.getFileName()).matches(pattern))) {
      for (Path temporaryFile : files) {
        Files.delete(temporaryFile);
      }
    }
  }

  /** Creates {@code directory} and any missing ancestors. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /** Creates {@code directory}, which must not exist, in an existing parent. */
  public static void createDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Files.createDirectory(directory, attributes);
    syncDirectory(getParent(directory));
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    syncPath(directory);
  }

  /**
   * Returns {@code failure} with {@code path} in its message. The JDK names the path only if
   * opening fails, not if a write finds the disk full.
   */
  public static IOException attachPath(Path path, IOException failure) {
    return failure.getClass() == IOException.class
        ? new IOException("cannot write %s: %s".formatted(path, failure.getMessage()), failure)
        : failure;
  }

  /** Makes one file or directory durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    } catch (IOException exception) {
      throw attachPath(path, exception);
    }
  }

  private static void writeAndSync(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), attributes)) {
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      content.writeTo(output);
      output.flush();
      channel.force(true);
    } catch (IOException exception) {
      throw attachPath(file, exception);
    }
  }

  private static Path chooseTemporaryPath(Path file) {
    String token = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return file.resolveSibling(file.getFileName() + "." + token + TEMPORARY_SUFFIX);
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
