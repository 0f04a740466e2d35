package org.mixvote.board.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.mixvote.common.Directories;

/** Copies and damages the directories of stopped boards. */
public final class TestDisks {
  private TestDisks() {}

  public static List<Path> findFiles(Path directory, String suffix) throws IOException {
    return Directories.listFiles(directory).stream()
        .filter(path -> path.toString().endsWith(suffix))
        .toList();
  }

  /** Flips one bit of the first occurrence of {@code content} in each file with {@code suffix}. */
  public static void corruptFiles(Path directory, String suffix, byte[] content)
      throws IOException {
    int corruptedCount = 0;
    for (Path file : findFiles(directory, suffix)) {
      byte[] bytes = Files.readAllBytes(file);
      int offset = new String(bytes, ISO_8859_1).indexOf(new String(content, ISO_8859_1));
      if (offset >= 0) {
        bytes[offset] ^= 1;
        Files.write(file, bytes);
        corruptedCount++;
      }
    }
    assertThat(corruptedCount).isPositive();
  }

  /** Replaces {@code file} by an empty directory, which opens, but fails every read. */
  public static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createDirectory(file);
  }
}
