package org.mixvote.cli;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.mixvote.common.DurableFiles;
import org.mixvote.tlog.BoardPaths;

/**
 * Checks a command's output paths before it does any work. A path can be taken later, so the
 * command writes with {@link DurableFiles#createFile}.
 */
public final class OutputFiles {
  private OutputFiles() {}

  /** Requires distinct paths of absent files, and creates their directories. */
  public static void prepareNewFiles(Path... files) throws IOException {
    Set<Path> distinctFiles = new HashSet<>();
    for (Path file : files) {
      Path absoluteFile = file.toAbsolutePath();
      if (!distinctFiles.add(absoluteFile.normalize())) {
        throw new UsageException(file + " is named for two different outputs");
      }
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(file.toString());
      }
      requireOutsideArchive(file);
      Path directory = Objects.requireNonNull(absoluteFile.getParent());
      DurableFiles.createDirectories(directory);
      if (!Files.isWritable(directory)) {
        throw new AccessDeniedException(directory.toString());
      }
    }
  }

  /** Refuses a path inside an archive, whose audit fails at any foreign file. */
  public static void requireOutsideArchive(Path path) throws IOException {
    Path parent = path.toAbsolutePath().normalize().getParent();
    while (parent != null && !Files.exists(parent)) {
      parent = parent.getParent();
    }
    for (Path directory = parent == null ? null : parent.toRealPath();
        directory != null;
        directory = directory.getParent()) {
      if (Files.exists(directory.resolve(BoardPaths.MANIFEST))
          && Files.exists(directory.resolve(BoardPaths.CHECKPOINT))
          && Files.isDirectory(directory.resolve("tile"))) {
        throw new UsageException(
            "%s is inside the archive %s, which must hold no other file"
                .formatted(path, directory));
      }
    }
  }
}
