package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void failedWriteKeepsPreviousContent() throws IOException {
    Path file = directory.resolve("state");
    DurableFiles.writeFile(file, new byte[] {1});
    DurableFiles.Content failingContent =
        output -> {
          output.write(2);
          throw new IOException("disk full");
        };

    assertThatThrownBy(() -> DurableFiles.writeFile(file, failingContent))
        .hasMessageContainingAll(file.toString(), "disk full");

    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void secretFileIsOwnerOnlyAndNeverOverwritten() throws IOException {
    Path file = directory.resolve("key");
    DurableFiles.createSecretFile(file, output -> output.write(1));

    assertThatThrownBy(() -> DurableFiles.createSecretFile(file, output -> output.write(2)))
        .isInstanceOf(FileAlreadyExistsException.class);

    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
