package org.mixvote.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  @Test
  void acceptsANewFileSystemButNoUsedOne(@TempDir Path root) throws IOException {
    Files.createDirectory(root.resolve("lost+found"));
    assertThat(ClusterDirectory.create(root).root()).isEqualTo(root);

    Files.createFile(root.resolve("manifest.json"));
    assertThatThrownBy(() -> ClusterDirectory.create(root)).hasMessageContaining("is not empty");
  }
}
