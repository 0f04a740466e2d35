package org.mixvote.board.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.testing.TestDisks;
import org.mixvote.common.Directories;

class SharedDatabaseTest {
  @TempDir Path root;

  @BeforeAll
  static void loadNativeLibrary(@TempDir Path directory) throws IOException {
    BoardDirectory.lockDirectory(directory).close();
  }

  @Test
  void readsAPrefixOfTheWritesWhileTheOwnerFlushesAndCompacts() throws IOException {
    Path directory = root.resolve("database");
    AtomicInteger writtenCount = new AtomicInteger();
    try (Database owner = Database.open(directory)) {
      writePage(owner, writtenCount.getAndIncrement());
      try (Database firstReader = SharedDatabase.open(directory)) {
        CompletableFuture<Void> writer =
            CompletableFuture.runAsync(
                () -> {
                  for (int index = 1; index < 200; index++) {
                    writePage(owner, index);
                    writtenCount.incrementAndGet();
                    if (index % 5 == 0) {
                      // A snapshot flushes the WAL into a table.
                      owner.writeSnapshot(root.resolve("snapshot-" + index));
                    }
                    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                  }
                });
        try {
          do {
            int minimumCount = writtenCount.get();
            try (Database reader = SharedDatabase.open(directory)) {
              assertThat(readCompletePrefix(reader)).isGreaterThanOrEqualTo(minimumCount);
            }
          } while (!writer.isDone());
        } finally {
          writer.join();
        }
        assertThat(readCompletePrefix(firstReader)).isEqualTo(1);
      }
    }
  }

  @Test
  void readsAStoppedDatabaseUpToACorruptRecordAndChangesNothing() throws IOException {
    try (Database owner = Database.open(root)) {
      writePage(owner, 0);
      owner.sync();
      // The corrupt record is in another block of the WAL than the first one.
      owner.writeBatch(batch -> batch.accept(StoreKey.ofPage(9), new byte[100_000]));
      owner.writeBatch(batch -> batch.accept(StoreKey.ofPage(9), "corrupt".getBytes(UTF_8)));
      writePage(owner, 1);
    }
    TestDisks.corruptFiles(root, ".log", "corrupt".getBytes(UTF_8));
    List<String> files = describeFiles();

    try (Database reader = SharedDatabase.open(root)) {
      assertThat(readCompletePrefix(reader)).isEqualTo(1);
    }

    assertThat(describeFiles()).isEqualTo(files);
  }

  private List<String> describeFiles() throws IOException {
    return Directories.listFiles(root).stream()
        .map(file -> file + " " + file.toFile().length() + " " + file.toFile().lastModified())
        .sorted()
        .toList();
  }

  private static void writePage(Database database, int index) {
    database.writeBatch(
        batch -> {
          batch.accept(StoreKey.ofPage(index), new byte[1000]);
          batch.accept(StoreKey.CHECKPOINT, ByteBuffer.allocate(4).putInt(index + 1).array());
        });
  }

  /** Returns the recorded page count, and requires each of those pages. */
  private static int readCompletePrefix(Database database) {
    int count = ByteBuffer.wrap(database.findValue(StoreKey.CHECKPOINT).orElseThrow()).getInt();
    for (int index = 0; index < count; index++) {
      assertThat(database.findValue(StoreKey.ofPage(index))).as("page " + index).isPresent();
    }
    return count;
  }
}
