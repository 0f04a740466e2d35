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
      Path directory = Objects.requireNonNull(absoluteFile.getParent());
      DurableFiles.createDirectories(directory);
      if (!Files.isWritable(directory)) {
        throw new AccessDeniedException(directory.toString());
      }
    }
  }
}
