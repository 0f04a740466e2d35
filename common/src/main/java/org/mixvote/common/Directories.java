package org.mixvote.common;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Operations on whole directories. */
public final class Directories {
  /** Exists in the root of a new ext4 file system, and only root can read it. */
  private static final String RECOVERY_DIRECTORY_NAME = "lost+found";

  private Directories() {}

  public static boolean isEmptyDirectory(Path path) throws IOException {
    return containsOnly(path, Set.of());
  }

  /**
   * Tells whether {@code path} is a directory with no children but {@code names} and lost+found.
   */
  public static boolean containsOnly(Path path, Set<String> names) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> children = Files.list(path)) {
      return children.allMatch(
          child ->
              child.endsWith(RECOVERY_DIRECTORY_NAME) || names.stream().anyMatch(child::endsWith));
    }
  }

  /** Lists everything below {@code directory}, through symbolic links, except its lost+found. */
  public static List<Path> walkContent(Path directory) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(directory, child -> !child.endsWith(RECOVERY_DIRECTORY_NAME))) {
      for (Path child : children) {
        try (Stream<Path> descendants = Files.walk(child, FileVisitOption.FOLLOW_LINKS)) {
          descendants.forEach(paths::add);
        }
      }
    }
    return paths;
  }

  /** Deletes {@code directory} with its content, if it exists. Symbolic links are not followed. */
  public static void deleteDirectory(Path directory) throws IOException {
    for (Path path : listPaths(directory).reversed()) {
      Files.delete(path);
    }
  }

  /** Copies the content of {@code source} to a new or empty {@code target}, without fsync. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(
          path, target.resolve(source.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /**
   * Returns the regular files at or below {@code root}, or none if it does not exist. Only {@code
   * root} itself is followed if it is a symbolic link to a directory.
   */
  public static List<Path> listFiles(Path root) throws IOException {
    if (Files.isSymbolicLink(root) && Files.isDirectory(root)) {
      Path target = root.toRealPath();
      return listFiles(target).stream().map(file -> root.resolve(target.relativize(file))).toList();
    }
    return listPaths(root).stream().filter(Files::isRegularFile).toList();
  }

  /**
   * Returns the size of each file at or below {@code root}, where a running node may delete files.
   */
  public static SortedMap<Path, Long> listFileSizes(Path root) throws IOException {
    SortedMap<Path, Long> sizes = new TreeMap<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(file, attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException || file.endsWith(RECOVERY_DIRECTORY_NAME)) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return sizes;
  }

  /** Lists each directory before its content. */
  private static List<Path> listPaths(Path root) throws IOException {
    if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
