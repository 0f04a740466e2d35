package org.mixvote.board.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.Board;
import org.mixvote.board.BoardOptions;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.common.Directories;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.entry.Tick;

class BlockCacheTest {
  /** With 60,000 bytes in each block, a cache segment ends after this many. */
  private static final int SEGMENT_BLOCK_COUNT = 18;

  private static final int BLOCK_COUNT = 3 * SEGMENT_BLOCK_COUNT;

  private final ReplicaKeys keys = new ReplicaKeys(4, "log");
  private final LogIdentity identity = keys.getIdentity();
  private final Path directory;
  private final Path board;

  BlockCacheTest(@TempDir Path directory) {
    this.directory = directory;
    board = directory.resolve("board");
  }

  @Test
  void restartReadsOnlyTheBlocksAfterTheCache() throws IOException {
    assertThat(restartAndCompare(writeLog(board, "a", BLOCK_COUNT))).isZero();
    Path other = directory.resolve("other");
    List<Entry> entries = writeLog(other, "a", BLOCK_COUNT + 2);
    replaceDatabase(other);

    assertThat(restartAndCompare(entries)).isEqualTo(2);
  }

  @Test
  void damagedSegmentIsRebuiltFromTheLog() throws IOException {
    List<Entry> entries = writeLog(board, "a", BLOCK_COUNT);
    Path file = board.resolve("cache/1.entries");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertThat(restartAndCompare(entries)).isEqualTo(2 * SEGMENT_BLOCK_COUNT);
    assertThat(restartAndCompare(entries)).isZero();
  }

  @Test
  void cacheBeyondAnOlderLogIsIgnored() throws IOException {
    writeLog(board, "a", BLOCK_COUNT);
    Path older = directory.resolve("older");
    List<Entry> entries = writeLog(older, "a", SEGMENT_BLOCK_COUNT + 5);
    replaceDatabase(older);

    assertThat(restartAndCompare(entries)).isEqualTo(5);
  }

  @Test
  void cacheOfAnotherBranchIsIgnored() throws IOException {
    writeLog(board, "a", BLOCK_COUNT);
    Path branch = directory.resolve("branch");
    List<Entry> entries = writeLog(branch, "b", BLOCK_COUNT);
    replaceDatabase(branch);

    assertThat(restartAndCompare(entries)).isEqualTo(BLOCK_COUNT);
  }

  @Test
  void adopterDeletesTheDonorsCache() throws IOException {
    writeLog(board, "a", SEGMENT_BLOCK_COUNT);
    assertThat(board.resolve("cache")).isNotEmptyDirectory();

    Board.adoptCopy(board, identity, 1);

    assertThat(board.resolve("cache")).doesNotExist();
  }

  @Test
  void damageThatTheCacheHidIsRepairedAtTheStartAfterItsDiscovery() throws IOException {
    writeLog(board, "a", BLOCK_COUNT);
    try (Database database = Database.open(BoardDirectory.getDatabasePath(board))) {
      byte[] page = database.findValue(StoreKey.ofPage(1)).orElseThrow();
      page[page.length - 1] ^= 1;
      database.writeBatch(batch -> batch.accept(StoreKey.ofPage(1), page));
    }

    try (Board running = openBoard()) {
      assertThat(running.getLogSize()).isEqualTo(2 * BLOCK_COUNT);
      assertThatThrownBy(() -> running.readEntry(31)).isInstanceOf(DamagedStoreException.class);
    }
    try (Board repaired = openBoard()) {
      assertThat(repaired.getLogSize()).isEqualTo(30);
    }
  }

  @Test
  void damagedHeaderAtASegmentEndKeepsEveryEarlierBlock() throws IOException {
    int damagedHeight = 2 * SEGMENT_BLOCK_COUNT - 1;
    List<Entry> entries = writeLog(board, "a", BLOCK_COUNT);
    try (Database database = Database.open(BoardDirectory.getDatabasePath(board))) {
      database.writeBatch(batch -> batch.accept(StoreKey.ofHeader(damagedHeight), new byte[1]));
    }

    assertThat(restartAndCompare(entries.subList(0, 2 * damagedHeight)))
        .isEqualTo(damagedHeight - SEGMENT_BLOCK_COUNT);
  }

  private Board openBoard() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return Board.open(
        new BoardOptions(
            board,
            identity,
            0,
            keys.getKey(0),
            BoardTimeouts.DEFAULT,
            Clock.systemUTC(),
            address,
            _ -> address),
        new WriteOnceStateMachine());
  }

  private List<Entry> writeLog(Path path, String value, int blockCount) throws IOException {
    Board.initialize(path, identity, 0);
    List<Entry> entries = new ArrayList<>();
    try (RocksBoardStore store = openStore(path)) {
      Ledger ledger =
          Ledger.load(keys.createContext(0, new ManualHost(), store), new WriteOnceStateMachine());
      for (long height = 0; height < blockCount; height++) {
        List<Entry> added =
            List.of(
                Entry.of(new Tick(height * height).toEntry()),
                WriteOnceStateMachine.createEntry("key" + height, value.repeat(60_000)));
        Block block = new Block(height, (int) height % 4, ledger.getRoot(), added);
        ledger.appendBlocks(List.of(new CertifiedBlock(block, 0, List.of())), _ -> {});
        entries.addAll(added);
      }
    }
    return entries;
  }

  private void replaceDatabase(Path source) throws IOException {
    Directories.deleteDirectory(BoardDirectory.getDatabasePath(board));
    Files.move(BoardDirectory.getDatabasePath(source), BoardDirectory.getDatabasePath(board));
  }

  /** Returns the number of blocks that did not come from the cache. */
  private long restartAndCompare(List<Entry> entries) throws IOException {
    try (RocksBoardStore store = openStore(board)) {
      WriteOnceStateMachine stateMachine = new WriteOnceStateMachine();
      Ledger ledger = Ledger.load(keys.createContext(0, new ManualHost(), store), stateMachine);
      long lastHeight = entries.size() / 2L - 1;

      assertThat(stateMachine.getAppliedEntries()).isEqualTo(entries);
      assertThat(ledger.getHeight()).isEqualTo(lastHeight + 1);
      assertThat(ledger.getRoot()).isEqualTo(store.readRoot(entries.size()));
      assertThat(ledger.getLeaderIndex(0)).isEqualTo(lastHeight % 4);
      assertThat(ledger.getLastTickMillis()).isEqualTo(lastHeight * lastHeight);
      assertThat(ledger.getSustainedTickGapMillis()).isEqualTo(2 * lastHeight - 3);
      for (int index = 0; index < entries.size(); index++) {
        assertThat(store.findIndex(entries.get(index).getLeafHash())).hasValue(index);
      }
      return ledger.getHeight() - stateMachine.getSummarizedBlockCount();
    }
  }

  private RocksBoardStore openStore(Path path) throws IOException {
    return RocksBoardStore.open(path, new StoreOwner(identity.logId(), 0));
  }
}
