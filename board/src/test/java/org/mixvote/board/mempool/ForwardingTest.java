package org.mixvote.board.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Forward;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;

/** Replica 0 of four, which replica 1 floods. */
class ForwardingTest {
  private static final Entry HONEST_ENTRY = WriteOnceStateMachine.createEntry("honest", "value");
  private static final int LEADER_INDEX = 3;

  private final ManualHost host = new ManualHost();
  @AutoClose private final RocksBoardStore store;
  private final StateMachine stateMachine = new WriteOnceStateMachine();
  private final Mempool mempool;
  private final PeerTable peers;
  private final Submissions submissions;
  private final ForwardReceiver receiver;
  private final ForwardSender sender;

  ForwardingTest(@TempDir Path directory) throws IOException {
    ReplicaKeys keys = new ReplicaKeys(4, "log");
    store = RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0));
    ReplicaContext context = keys.createContext(0, host, store);
    mempool = new Mempool(context);
    peers = new PeerTable(context);
    submissions =
        new Submissions(context, stateMachine, Ledger.load(context, stateMachine), mempool);
    receiver =
        new ForwardReceiver(
            context,
            mempool,
            new Preverifier(context.getAuthenticator(), stateMachine),
            peers,
            submissions);
    sender = new ForwardSender(context, mempool);
  }

  @ParameterizedTest
  @CsvSource({"400, 33000, 2", "4000, 260, 128"})
  void honestEntryWaitsForTwoSmallSharesOfAFlood(
      int entryCount, int byteCount, int expectedFloodCount) {
    receiveEntries(1, createFlood(entryCount, byteCount));
    receiveEntries(2, List.of(HONEST_ENTRY));
    host.runNextTask();
    receiver.runStep();
    host.runNewestTask();

    assertThat(mempool.contains(HONEST_ENTRY)).isTrue();
    assertThat(mempool.getEntryCount()).isEqualTo(1 + expectedFloodCount);
  }

  @Test
  void peerThatForwardsAForgedEntryIsCountedAndIgnoredForAMinute() {
    receiveEntries(1, List.of(WriteOnceStateMachine.createEntry("key", "forged")));
    receiveEntries(1, createFlood(10, 10));
    host.runNextTask();
    receiveEntries(1, createFlood(10, 10));
    receiveEntries(2, List.of(HONEST_ENTRY));
    host.runNextTask();

    assertThat(mempool.getPendingEntries())
        .map(PendingEntry::getEntry)
        .containsExactly(HONEST_ENTRY);
    assertThat(peers.getInvalidEntryCount(1)).isOne();
    assertThat(peers.getInvalidEntryCount(2)).isZero();

    host.advanceClock(60_000);
    receiveEntries(1, createFlood(10, 10));
    host.runNextTask();
    assertThat(mempool.getEntryCount()).isEqualTo(11);
  }

  @Test
  void noEntryThatTheStateRejectsBecomesPending() {
    stateMachine.apply(0, createFlood(500, 1));
    receiveEntries(1, createFlood(500, 2));
    host.runNextTask();
    host.runNextTask();
    receiveEntries(1, List.of(HONEST_ENTRY));
    host.runNextTask();

    assertThat(mempool.getEntryCount()).isOne();
    receiver.onBlockApplied();
    assertThat(mempool.getEntryCount()).isOne();
    assertThat(mempool.contains(HONEST_ENTRY)).isTrue();
  }

  @Test
  void followerSendsItsClientsEntriesFirstAndOnlyAShareOfAFlood() {
    List<Entry> flood = createFlood(10_000, 10);
    flood.forEach(entry -> mempool.tryAdd(entry, 1, false));
    submissions.submitEntry(flood.getLast());
    submissions.submitEntry(HONEST_ENTRY);

    for (int step = 0; step < 20; step++) {
      sender.runStep(0, LEADER_INDEX);
      host.advanceClock(5);
    }

    assertThat(listForwardedEntries(LEADER_INDEX))
        .hasSize(2 + 256)
        .startsWith(flood.getLast(), HONEST_ENTRY);
  }

  private List<Entry> listForwardedEntries(int peerIndex) {
    return host.getSentMessages(peerIndex).stream()
        .flatMap(message -> ((Forward) message).entries().stream())
        .toList();
  }

  private void receiveEntries(int peerIndex, List<Entry> entries) {
    receiver.onForward(peerIndex, new Forward(false, entries));
    receiver.runStep();
  }

  private static List<Entry> createFlood(int entryCount, int byteCount) {
    return IntStream.range(0, entryCount)
        .mapToObj(index -> WriteOnceStateMachine.createEntry("key" + index, "x".repeat(byteCount)))
        .toList();
  }
}
