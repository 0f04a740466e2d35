package org.mixvote.board.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleFrontier;

class StoredLogTest {
  private final List<Block> blocks = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();

  @BeforeAll
  static void loadNativeLibrary(@TempDir Path directory) throws IOException {
    BoardDirectory.lockDirectory(directory).close();
  }

  @Test
  void readsEveryEntryNodeAndBlockAcrossPageBoundariesAndRestarts(@TempDir Path directory) {
    for (int entryCount : List.of(1, 7, 16, 15, 17, 70)) {
      try (Database database = Database.open(directory)) {
        StoredLog log = new StoredLog(database);
        assertContent(log);
        appendBlock(log, entryCount);
        assertContent(log);
        appendBlock(log, entryCount);
        assertContent(log);
      }
    }
  }

  @Test
  void alteredEntryIsDamageAndEndsTheReplayAtItsBlock(@TempDir Path directory) {
    try (Database database = Database.open(directory)) {
      StoredLog writer = new StoredLog(database);
      appendBlock(writer, 20);
      appendBlock(writer, 20);
      byte[] page = database.findValue(StoreKey.ofPage(1)).orElseThrow();
      page[page.length - 1] ^= 1;
      database.writeBatch(batch -> batch.accept(StoreKey.ofPage(1), page));

      StoredLog log = new StoredLog(database);
      List<Block> replayed = new ArrayList<>();
      assertThat(log.readEntry(15)).isEqualTo(entries.get(15).getBytes());
      assertThatThrownBy(() -> log.readEntry(31))
          .isInstanceOf(DamagedStoreException.class)
          .hasMessageContaining("from index 16 do not match");
      assertThatThrownBy(() -> log.readBlocks(0, decided -> replayed.add(decided.block())))
          .isInstanceOf(DamagedStoreException.class);
      assertThat(replayed).containsExactly(blocks.getFirst());
    }
  }

  private void appendBlock(StoredLog log, int entryCount) {
    List<Entry> added =
        IntStream.range(entries.size(), entries.size() + entryCount)
            .mapToObj(index -> Entry.of(new Tick(index).toEntry()))
            .toList();
    entries.addAll(added);
    blocks.add(new Block(blocks.size(), 0, Hash.compute(), added));
    log.appendBlock(new CertifiedBlock(blocks.getLast(), 0, List.of()));
  }

  private void assertContent(StoredLog log) {
    MerkleFrontier frontier = new MerkleFrontier();
    for (Entry entry : entries) {
      assertThat(log.readEntry(frontier.getSize())).isEqualTo(entry.getBytes());
      assertThat(log.findIndex(entry.getLeafHash())).hasValue(frontier.getSize());
      frontier.append(
          entry.getLeafHash(),
          (level, index, hash) -> assertThat(log.readNode(level, index)).isEqualTo(hash));
    }
    List<Block> replayed = new ArrayList<>();
    log.readBlocks(0, decided -> replayed.add(decided.block()));
    assertThat(replayed).isEqualTo(blocks);
    long firstIndex = 0;
    for (Block block : blocks) {
      for (int offset = 0; offset < block.getEntries().size(); offset++) {
        assertThat(log.findBlockStart(firstIndex + offset)).isEqualTo(firstIndex);
      }
      firstIndex += block.getEntries().size();
    }
  }
}
