package org.mixvote.node.backup;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksumsTest {
  @Test
  void readErrorNamesTheSource(@TempDir Path directory) throws IOException {
    // A directory opens, and fails at the first read.
    Path source = Files.createDirectory(directory.resolve("source"));

    assertThatIOException()
        .isThrownBy(() -> Checksums.copyFile(source, directory.resolve("target")))
        .withMessageStartingWith(source + ": cannot be read");
  }
}
