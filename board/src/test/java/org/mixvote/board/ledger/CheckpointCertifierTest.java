package org.mixvote.board.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
