package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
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

  @Test
  void exactlyOneConcurrentCreationOfASecretFileSucceeds() throws Exception {
    assertExactlyOneWriterSucceeds(
        (file, value, barrier) ->
            DurableFiles.createSecretFile(
                file,
                output -> {
                  output.write(value);
                  barrier.arriveAndAwaitAdvance();
                }));
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void exactlyOneConcurrentMoveWithoutHardLinksSucceeds() throws Exception {
    assertExactlyOneWriterSucceeds(
        (file, value, barrier) -> {
          Path source = Files.write(Path.of(file + "." + value), new byte[] {value});
          barrier.arriveAndAwaitAdvance();
          DurableFiles.moveExclusively(source, file);
        });
  }

  @Test
  void failedMoveWithoutHardLinksReleasesTheName() {
    Path file = directory.resolve("key");

    assertThatThrownBy(() -> DurableFiles.moveExclusively(directory.resolve("missing"), file))
        .isInstanceOf(NoSuchFileException.class);

    assertThat(file).doesNotExist();
  }

  private interface ConcurrentWriter {
    void createFile(Path file, byte value, Phaser barrier) throws IOException;
  }

  private void assertExactlyOneWriterSucceeds(ConcurrentWriter writer) throws Exception {
    int writerCount = 8;
    try (ExecutorService executor = Executors.newFixedThreadPool(writerCount)) {
      for (int round = 0; round < 100; round++) {
        Path file = directory.resolve("file-" + round);
        Phaser barrier = new Phaser(writerCount);
        List<Byte> writtenValues = new CopyOnWriteArrayList<>();
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (int index = 0; index < writerCount; index++) {
          byte value = (byte) index;
          tasks.add(
              () -> {
                try {
                  writer.createFile(file, value, barrier);
                  return writtenValues.add(value);
                } catch (FileAlreadyExistsException _) {
                  return false;
                }
              });
        }
        for (Future<Boolean> task : executor.invokeAll(tasks)) {
          task.get();
        }
        assertThat(writtenValues).hasSize(1);
        assertThat(file).hasBinaryContent(new byte[] {writtenValues.getFirst()});
      }
    }
  }
}
