package org.mixvote.board.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.board.testing.TestDisks;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

/** Damage that RocksDB's recovery cannot distinguish from a write that a crash interrupted. */
class WriteAheadLogTest {
  private static final StoreOwner OWNER = new StoreOwner(Hash.compute(), 0);
  private static final VoteRecord SYNCED_RECORD = VoteRecord.ofHeight(0).withRound(1);
  private static final int LENGTH_HIGH_BYTE_OFFSET = 5;

  @TempDir Path directory;

  /** Leaves the status in a table, and one synced and one unsynced record in the WAL. */
  @BeforeEach
  void writeRecords() throws IOException {
    try (RocksBoardStore store = RocksBoardStore.open(directory, OWNER)) {
      store.writeDiskStatus(DiskStatus.GENESIS);
      store.sync();
    }
    try (RocksBoardStore store = RocksBoardStore.open(directory, OWNER)) {
      store.writeVoteRecord(SYNCED_RECORD);
      store.sync();
      store.writeVoteRecord(SYNCED_RECORD.withRound(2));
    }
  }

  @Test
  void incompleteUnsyncedRecordLeavesTheDiskIntact() throws IOException {
    rewriteWal(bytes -> Arrays.copyOf(bytes, bytes.length - 1));

    try (RocksBoardStore store = RocksBoardStore.open(directory, OWNER)) {
      assertThat(store.readDiskStatus()).isEqualTo(DiskStatus.GENESIS);
      assertThat(store.readVoteRecord()).isEqualTo(SYNCED_RECORD);
    }
  }

  @Test
  void truncatedSyncedRecordMakesTheDiskStale() throws IOException {
    rewriteWal(bytes -> Arrays.copyOf(bytes, bytes.length / 2 - 1));
    assertDiskIsStale();
  }

  @Test
  void corruptRecordLengthMakesTheDiskStale() throws IOException {
    rewriteWal(
        bytes -> {
          bytes[LENGTH_HIGH_BYTE_OFFSET] ^= 0x10;
          return bytes;
        });
    assertDiskIsStale();
  }

  @Test
  void zeroedSectorMakesTheDiskStale() throws IOException {
    rewriteWal(bytes -> new byte[bytes.length]);
    assertDiskIsStale();
  }

  @Test
  void deletedFileMakesTheDiskStale() throws IOException {
    Files.delete(findWalFile());
    assertDiskIsStale();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".log", "CURRENT", "synced-sequence.v1"})
  void readErrorMakesTheDiskStale(String suffix) throws IOException {
    TestDisks.makeUnreadable(TestDisks.findFiles(directory, suffix).getFirst());

    assertDiskIsStale();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-", ".sst"})
  void missingFileMakesTheDiskStale(String namePart) throws IOException {
    Files.delete(
        Directories.listFiles(directory).stream()
            .filter(file -> file.getFileName().toString().contains(namePart))
            .findFirst()
            .orElseThrow());

    assertDiskIsStale();
  }

  /** RocksDB's message contains the path, so these paths imitate the text of a read error. */
  @ParameterizedTest
  @ValueSource(strings = {"Input/output error", "No such file or directory", "While pread"})
  void writeErrorDuringTheStartLeavesTheDiskIntact(String path, @TempDir Path root)
      throws IOException {
    Path copy = root.resolve(path);
    Files.createDirectories(copy.getParent());
    Directories.copyDirectory(directory, copy);
    Path lockFile = copy.resolve("database/LOCK");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);

    assertThatThrownBy(() -> RocksBoardStore.open(copy, OWNER).close())
        .isInstanceOf(IOException.class)
        .hasMessageContaining("failed");

    Files.delete(lockFile);
    try (RocksBoardStore store = RocksBoardStore.open(copy, OWNER)) {
      assertThat(store.readDiskStatus()).isEqualTo(DiskStatus.GENESIS);
    }
  }

  @Test
  void damageAtEveryStartFillsTheDiskOnlyUpToALimit() throws IOException {
    Path currentFile = directory.resolve("database/CURRENT");
    for (int startCount = 0; startCount < 10; startCount++) {
      TestDisks.makeUnreadable(currentFile);
      assertDiskIsStale();
    }
    TestDisks.makeUnreadable(currentFile);

    assertThatThrownBy(this::assertDiskIsStale).hasMessageContaining("10 damaged databases");
    assertThat(directory.toFile().list((_, name) -> name.startsWith("damaged"))).hasSize(10);
    Directories.deleteDirectory(directory.resolve("damaged-database-2"));
    assertDiskIsStale();
  }

  @Test
  void firstStartWithoutTheCurrentFileSucceeds() throws IOException {
    Files.delete(TestDisks.findFiles(directory, "CURRENT").getFirst());

    assertDiskIsStale();
  }

  @Test
  void truncationFailsIfItCannotKeepTheReplayedBlocks() throws IOException {
    Block block = new Block(0, 0, MerkleHash.EMPTY_ROOT, List.of(Entry.of(new Tick(1).toEntry())));
    try (RocksBoardStore store = RocksBoardStore.open(directory, OWNER)) {
      store.appendBlock(new CertifiedBlock(block, 0, List.of()));
      store.sync();
      Files.delete(findWalFile());

      assertThatThrownBy(
              () -> store.truncateBlocks(1, new DamagedStoreException("block 1 is missing")))
          .isInstanceOf(DamagedStoreException.class)
          .hasMessageContaining("kept 0 blocks, expected 1");
    }
    assertDiskIsStale();
  }

  private void assertDiskIsStale() throws IOException {
    try (RocksBoardStore store = RocksBoardStore.open(directory, OWNER)) {
      assertThat(store.readDiskStatus()).isEqualTo(DiskStatus.STALE);
    }
  }

  private void rewriteWal(UnaryOperator<byte[]> mutation) throws IOException {
    Path file = findWalFile();
    Files.write(file, mutation.apply(Files.readAllBytes(file)));
  }

  private Path findWalFile() throws IOException {
    return assertThat(TestDisks.findFiles(directory, ".log")).singleElement().actual();
  }
}
