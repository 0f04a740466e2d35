package org.mixvote.board.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.ForwardReceiver;
import org.mixvote.board.mempool.ForwardSender;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.mempool.Submissions;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.common.Hash;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.entry.Tick;

/** Tests the pacing of a slow leader, and what a slow follower may hold against its leader. */
class CongestionTest {
  private static final Entry ENTRY = WriteOnceStateMachine.createEntry("key", "value");

  private final ReplicaKeys keys = new ReplicaKeys(4, "log");
  private final ManualHost host = new ManualHost();
  private final WriteOnceStateMachine stateMachine = new WriteOnceStateMachine();
  @AutoClose private final RocksBoardStore store;
  private final ReplicaContext context;
  private final Mempool mempool;
  private final PeerTable peers;
  private final Submissions submissions;
  private final ForwardReceiver receiver;
  private final BlockPacer pacer;

  CongestionTest(@TempDir Path directory) throws IOException {
    LogIdentity identity = keys.getIdentity();
    store = RocksBoardStore.open(directory, new StoreOwner(identity.logId(), 0));
    context = keys.createContext(0, host, store);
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
    pacer =
        new BlockPacer(
            context, stateMachine, mempool, receiver, new RoundTimer(context, mempool, () -> 0));
  }

  @ParameterizedTest
  @CsvSource({"2000, 4000", "9000, 11000"})
  void entryIsOverdueHalfATimeoutAfterItsBroadcastAsOfTheProposalsArrival(
      long broadcastMillis, long overdueMillis) {
    submissions.submitEntry(ENTRY);
    host.advanceClock(broadcastMillis);
    new ForwardSender(context, mempool).runStep(0, 1);
    host.advanceClock(60_000);

    assertThat(isEmptyBlockCensorship(overdueMillis - 1)).isFalse();
    assertThat(isEmptyBlockCensorship(overdueMillis)).isTrue();
  }

  @Test
  void omissionIsNoCensorshipForHalfATimeoutAfterALostQuorumReturns() {
    receiveHeartbeats(1, 2, 3);
    broadcastAgedEntry();
    host.advanceClock(58_000);
    receiveHeartbeats(1, 2);

    assertThat(isEmptyBlockCensorship(61_999)).isFalse();
    assertThat(isEmptyBlockCensorship(62_000)).isTrue();
  }

  @Test
  void reconnectingFaultyPeerDoesNotDeferTheCensorshipRule() {
    receiveHeartbeats(1, 2, 3);
    broadcastAgedEntry();
    host.advanceClock(2000);
    peers.recordDisconnection(1);
    receiveHeartbeats(1);

    assertThat(isEmptyBlockCensorship(4000)).isTrue();
  }

  @Test
  void leaderAwaitsOldForwardedEntriesOnlyIfAnHonestPeerSentSome() {
    receiver.onForward(1, new Forward(true, List.of(ENTRY)));
    assertThat(pacer.pollProposalTime(0)).isTrue();
    receiver.onForward(2, new Forward(true, List.of(ENTRY)));
    receiver.runStep();
    assertThat(pacer.pollProposalTime(0)).isFalse();
    host.runNextTask();
    assertThat(pacer.pollProposalTime(0)).isTrue();
  }

  @Test
  void leaderPausesOnlyAfterRepeatedlySlowHeightsUnderLoad() {
    submissions.submitEntry(ENTRY);
    assertThat(measurePauseAfterHeight(70, 100)).isZero();
    assertThat(measurePauseAfterHeight(70, 100)).isZero();
    assertThat(measurePauseAfterHeight(140, 100)).isZero();
    assertThat(measurePauseAfterHeight(140, 100)).isZero();
    assertThat(measurePauseAfterHeight(140, 100)).isEqualTo(60);
    assertThat(measurePauseAfterHeight(400, 2)).isZero();
    assertThat(measurePauseAfterHeight(400, 2)).isZero();
    assertThat(measurePauseAfterHeight(400, 100)).isEqualTo(500 / 3);
    assertThat(measurePauseAfterHeight(70, 100)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"-5000, 25", "10, 25", "300, 300", "5000, 1000"})
  void idleLeaderProposesAtTheTransitionTimeBetweenTheBlockAndTickIntervals(
      long transitionDelayMillis, long expectedPauseMillis) {
    stateMachine.setTransitionTimeMillis(host.getWallTimeMillis() + transitionDelayMillis);

    assertThat(measurePauseAfterHeight(0, 1)).isEqualTo(expectedPauseMillis);
  }

  @Test
  void forgedVotesExhaustOnlyTheirSendersSignatureBudget() {
    InstanceMessages messages = new InstanceMessages(context, Ledger.load(context, stateMachine));
    VoteStatement statement = VoteStatement.ofRoundChange(0, 1, Optional.empty());
    Vote forged =
        new Vote(
            statement,
            new ReplicaSignature(1, context.signVote(statement).signature().signature()));
    for (int count = 0; count < 480; count++) {
      messages.addPeerMessage(1, forged);
    }

    messages.addPeerMessage(1, keys.createContext(1, host, store).signVote(statement));
    assertThat(messages.getRoundReachedBy(1)).isZero();
    messages.addPeerMessage(2, keys.createContext(2, host, store).signVote(statement));
    assertThat(messages.getRoundReachedBy(1)).isOne();
    host.advanceClock(3);
    messages.addPeerMessage(1, keys.createContext(1, host, store).signVote(statement));
    assertThat(messages.getRoundReachedBy(2)).isOne();
  }

  @Test
  void peersEntryIsNotOverdueBeforeItWasPassedOnToTheLeader() {
    receiver.onForward(1, new Forward(true, List.of(ENTRY)));
    receiver.runStep();
    host.runNextTask();
    host.advanceClock(9000);
    new ForwardSender(context, mempool).runStep(0, 2);

    assertThat(isEmptyBlockCensorship(10_999)).isFalse();
    assertThat(isEmptyBlockCensorship(11_000)).isTrue();
  }

  private void broadcastAgedEntry() {
    submissions.submitEntry(ENTRY);
    host.advanceClock(2000);
    new ForwardSender(context, mempool).runStep(0, 1);
  }

  private void receiveHeartbeats(int... peerIndexes) {
    for (int peerIndex : peerIndexes) {
      peers.recordMessage(peerIndex, new Heartbeat(0, true, Optional.empty()));
    }
  }

  private long measurePauseAfterHeight(long durationMillis, int entryCount) {
    pacer.onProposalSent(createBlock(entryCount));
    host.advanceClock(durationMillis);
    pacer.onHeightDecided();
    long startMillis = host.getMonotonicMillis();
    while (!pacer.pollProposalTime(0)) {
      host.advanceClock(1);
    }
    return host.getMonotonicMillis() - startMillis;
  }

  private boolean isEmptyBlockCensorship(long arrivalMillis) {
    try (Speculation speculation = stateMachine.beginSpeculation()) {
      return new CensorshipRule(context, mempool, peers)
          .isViolated(
              new Proposal(0, createBlock(1), List.of(), List.of()),
              arrivalMillis,
              Set.of(),
              speculation);
    }
  }

  private static Block createBlock(int entryCount) {
    return new Block(
        0, 0, Hash.compute(), Collections.nCopies(entryCount, Entry.of(new Tick(1).toEntry())));
  }
}
