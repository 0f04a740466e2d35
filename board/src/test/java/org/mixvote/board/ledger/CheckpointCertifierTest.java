package org.mixvote.board.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.BoardStore;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

class CheckpointCertifierTest {
  @TempDir private Path directory;

  @Test
  void checkpointOfAFinalLogIsSynced() throws IOException {
    assertThat(recordStoreCalls(WriteOnceStateMachine.FINAL_KEY))
        .containsExactly("writeCheckpoint", "sync");
  }

  @Test
  void earlierCheckpointCostsNoSync() throws IOException {
    assertThat(recordStoreCalls("other")).containsExactly("writeCheckpoint");
  }

  @Test
  void checkpointOfASlowBoardIsRecentUntilTheNextOne() throws IOException {
    assertThat(isRecent(List.of(15_000, 15_000), 15_000, 20_000)).isTrue();
  }

  @Test
  void checkpointOfASlowBoardExpires() throws IOException {
    assertThat(isRecent(List.of(600_000, 600_000), 0, 97_000)).isFalse();
  }

  @Test
  void oneOutageDoesNotDelayTheExpiry() throws IOException {
    assertThat(isRecent(List.of(1000, 30_000), 0, 6001)).isFalse();
  }

  /** Certifies the last of the ticks at the age {@code tickAgeMillis}, and then waits. */
  private boolean isRecent(List<Integer> tickGapsMillis, long tickAgeMillis, long waitMillis)
      throws IOException {
    ReplicaKeys keys = new ReplicaKeys(1, "log");
    ManualHost host = new ManualHost();
    try (RocksBoardStore store =
        RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0))) {
      ReplicaContext context = keys.createContext(0, host, store);
      Ledger ledger = Ledger.load(context, new WriteOnceStateMachine());
      CheckpointCertifier certifier = new CheckpointCertifier(context, ledger);
      for (int gapMillis : Stream.concat(Stream.of(1), tickGapsMillis.stream()).toList()) {
        host.advanceClock(gapMillis);
        List<Entry> entries = List.of(Entry.of(new Tick(host.getWallTimeMillis()).toEntry()));
        Block block = new Block(ledger.getHeight(), 0, ledger.getRoot(), entries);
        ledger.appendBlocks(List.of(new CertifiedBlock(block, 0, List.of())), _ -> {});
      }
      host.advanceClock(tickAgeMillis);
      certifier.runStep(true);
      host.advanceClock(waitMillis);
      return certifier.hasRecentCheckpoint();
    }
  }

  /** Returns the calls with which a single replica certifies a block that writes {@code key}. */
  private List<String> recordStoreCalls(String key) throws IOException {
    ReplicaKeys keys = new ReplicaKeys(1, "log");
    List<String> calls = new ArrayList<>();
    try (RocksBoardStore store =
        RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0))) {
      BoardStore recordingStore =
          (BoardStore)
              Proxy.newProxyInstance(
                  BoardStore.class.getClassLoader(),
                  new Class<?>[] {BoardStore.class},
                  (_, method, arguments) -> {
                    calls.add(method.getName());
                    return method.invoke(store, arguments);
                  });
      ReplicaContext context = keys.createContext(0, new ManualHost(), recordingStore);
      Ledger ledger = Ledger.load(context, new WriteOnceStateMachine());
      CheckpointCertifier certifier = new CheckpointCertifier(context, ledger);
      List<Entry> entries =
          List.of(Entry.of(new Tick(1).toEntry()), WriteOnceStateMachine.createEntry(key, "value"));
      Block block = new Block(0, 0, MerkleHash.EMPTY_ROOT, entries);
      ledger.appendBlocks(List.of(new CertifiedBlock(block, 0, List.of())), _ -> {});
      calls.clear();
      certifier.runStep(true);
    }
    return calls;
  }
}
