package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
  @Test
  void linkedRootIsListedButItsTargetIsNotDeleted(@TempDir Path directory) throws IOException {
    Path target = Files.createDirectory(directory.resolve("volume"));
    Path file = Files.createFile(target.resolve("order"));
    Path link = Files.createSymbolicLink(directory.resolve("postponements"), target);

    assertThat(Directories.listFiles(link)).containsExactly(link.resolve("order"));

    Directories.deleteDirectory(link);
    assertThat(file).exists();
    assertThat(Directories.listFiles(link)).isEmpty();
  }
}
