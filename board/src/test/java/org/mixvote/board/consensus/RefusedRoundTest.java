package org.mixvote.board.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.health.PeerProber;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.ForwardReceiver;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.mempool.Submissions;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.common.Hash;
import org.mixvote.tlog.entry.Tick;

/** One of 10 replicas, whose leaders of rounds above f = 3 have wrong clocks. */
class RefusedRoundTest {
  private static final int REPLICA_COUNT = 10;

  private final ReplicaKeys keys = new ReplicaKeys(REPLICA_COUNT, "log");
  private final ManualHost host = new ManualHost();
  @AutoClose private final RocksBoardStore store;
  private final Ledger ledger;
  private final PeerTable peers;
  private final Consensus consensus;

  RefusedRoundTest(@TempDir Path directory) throws IOException {
    store = RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0));
    ReplicaContext context = keys.createContext(0, host, store);
    WriteOnceStateMachine stateMachine = new WriteOnceStateMachine();
    Mempool mempool = new Mempool(context);
    ledger = Ledger.load(context, stateMachine);
    peers = new PeerTable(context);
    ForwardReceiver receiver =
        new ForwardReceiver(
            context,
            mempool,
            new Preverifier(context.getAuthenticator(), stateMachine),
            peers,
            new Submissions(context, stateMachine, ledger, mempool));
    consensus =
        new Consensus(
            context,
            stateMachine,
            ledger,
            mempool,
            receiver,
            peers,
            new PeerProber(context, peers, Hash.compute()));
  }

  @Test
  void leavesAWeakQuorumOfRefusedRoundsAtOnceAfterEachTimeout() {
    for (int round = 4; round < 8; round++) {
      assertThat(receiveWrongTick(round)).isEqualTo(round + 1);
    }
    assertThat(receiveWrongTick(8)).isEqualTo(8);

    host.advanceClock(5000);
    consensus.runStep();

    assertThat(receiveWrongTick(9)).isEqualTo(10);
  }

  /** Returns the replica's round after a justified proposal whose tick is an hour ahead. */
  private int receiveWrongTick(int round) {
    VoteStatement statement = VoteStatement.ofRoundChange(0, round, Optional.empty());
    List<Vote> votes =
        IntStream.rangeClosed(1, keys.getIdentity().getQuorumSize())
            .mapToObj(index -> keys.createContext(index, host, store).signVote(statement))
            .toList();
    for (int index = 1; index < REPLICA_COUNT; index++) {
      peers.recordMessage(index, new Heartbeat(0, true, Optional.empty()));
    }
    votes.forEach(vote -> consensus.onMessage(vote.signature().replicaIndex(), vote));
    int leaderIndex = ledger.getLeaderIndex(round);
    Block block =
        new Block(
            0, leaderIndex, ledger.getRoot(), List.of(Entry.of(new Tick(3_600_000).toEntry())));
    consensus.onMessage(leaderIndex, new Proposal(round, block, votes, List.of()));
    consensus.runStep();
    return store.readVoteRecord().round();
  }
}
