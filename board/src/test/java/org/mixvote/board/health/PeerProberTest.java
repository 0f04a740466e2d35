package org.mixvote.board.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.MessageCodec;
import org.mixvote.board.message.Probe;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Participation;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.common.Hash;

/** Replica 0 of seven, with the test as its peers. */
class PeerProberTest {
  private static final Hash FIRST_NONCE = Hash.compute(new byte[] {1});
  private static final Hash SECOND_NONCE = Hash.compute(new byte[] {2});

  private final ManualHost host = new ManualHost();
  @AutoClose private final RocksBoardStore store;
  private final PeerTable peers;
  private final PeerProber prober;

  PeerProberTest(@TempDir Path directory) throws IOException {
    ReplicaKeys keys = new ReplicaKeys(7, "log");
    store = RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0));
    ReplicaContext context = keys.createContext(0, host, store);
    peers = new PeerTable(context);
    prober = new PeerProber(context, peers, Hash.compute());
    host.advanceClock(10_000);
  }

  @Test
  void statusShowsRecentMeasurementsOnly() {
    receiveProbe(
        1,
        new Probe(
            FIRST_NONCE,
            Participation.AWAITING_NONCE,
            5,
            13_980,
            Optional.of(new Probe.Echo(9860, 100)),
            7,
            81,
            Optional.empty()));

    assertThat(getPeer(1).participation()).contains(Participation.AWAITING_NONCE);
    assertThat(getPeer(1).canVote()).isFalse();
    assertThat(getPeer(1).roundTripMillis()).hasValue(40);
    assertThat(getPeer(1).clockOffsetMillis()).hasValue(4000);
    assertThat(getPeer(1).fsyncMillis()).hasValue(7);

    host.advanceClock(BoardTimeouts.DEFAULT.getStalenessMillis() + 1);

    assertThat(getPeer(1).participation()).isEmpty();
    assertThat(getPeer(1).roundTripMillis()).isEmpty();
    assertThat(getPeer(1).fsyncMillis()).isEmpty();
  }

  @Test
  void returningProcessIsADuplicateKeyButARestartIsNot() {
    receiveProbe(1, createProbe(FIRST_NONCE, 40, 60));
    receiveProbe(1, createProbe(SECOND_NONCE, 40, 60));
    receiveProbe(1, createProbe(SECOND_NONCE, 40, 60));
    assertThat(getPeer(1).duplicateKeyCount()).isZero();

    receiveProbe(1, createProbe(FIRST_NONCE, 40, 60));
    assertThat(getPeer(1).duplicateKeyCount()).isOne();
    assertThat(getPeer(1).hasDuplicateKey()).isTrue();
  }

  @Test
  void twoSlowPeersAreNamedAndDoNotMakeThisReplicaSlow() {
    for (int index = 1; index < 7; index++) {
      receiveProbe(
          index,
          index <= 2 ? createProbe(FIRST_NONCE, 900, 1350) : createProbe(FIRST_NONCE, 40, 60));
    }
    sendProbes();

    assertThat(prober.isSlow()).isFalse();
    assertThat(prober.getStatuses())
        .filteredOn(BoardStatus.PeerStatus::isSlow)
        .map(BoardStatus.PeerStatus::replicaIndex)
        .containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void replicaIsSlowOnlyIfAQuorumIsFasterWithoutIt(int fastPeerCount, boolean expectedSlow) {
    for (int count = 0; count < 5; count++) {
      assertThat(prober.isSlow()).isFalse();
      host.advanceClock(250);
      for (int index = 1; index <= fastPeerCount; index++) {
        receiveProbe(index, createProbe(FIRST_NONCE, 340, 60));
      }
      sendProbes();
    }

    assertThat(prober.isSlow()).isEqualTo(expectedSlow);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "4, false"})
  void replicaIsSlowIfItsProbesReachNoQuorum(int answeringPeerCount, boolean expectedSlow) {
    Probe withoutEcho =
        new Probe(
            FIRST_NONCE, Participation.VOTING, 0, 0, Optional.empty(), 0, 60, Optional.empty());
    for (int count = 0; count < 6; count++) {
      host.advanceClock(250);
      for (int index = 1; index < 7; index++) {
        receiveProbe(
            index, index <= answeringPeerCount ? createProbe(FIRST_NONCE, 40, 60) : withoutEcho);
      }
      sendProbes();
    }

    assertThat(prober.isSlow()).isEqualTo(expectedSlow);
  }

  @Test
  void twoPeersNeitherDeposeTheLeaderNorRaiseTheAllowedHeightDuration() {
    Probe accusation =
        new Probe(
            FIRST_NONCE,
            Participation.VOTING,
            0,
            0,
            Optional.of(new Probe.Echo(0, 0)),
            9000,
            0,
            Optional.of(6));
    for (int index = 1; index < 7; index++) {
      receiveProbe(index, index <= 2 ? accusation : createProbe(FIRST_NONCE, 40, 60));
    }
    sendProbes();

    assertThat(prober.getHeightMillis()).isEqualTo(60);
    assertThat(prober.isSuspectedByWeakQuorum(6)).isFalse();
    receiveProbe(3, accusation);
    assertThat(prober.isSuspectedByWeakQuorum(6)).isTrue();
  }

  private void sendProbes() {
    prober.runStep(Participation.VOTING, Optional.empty());
  }

  private Probe createProbe(Hash nonce, int roundTripMillis, int heightMillis) {
    Probe.Echo echo = new Probe.Echo(host.getMonotonicMillis() - roundTripMillis, 0);
    return new Probe(
        nonce, Participation.VOTING, 0, 0, Optional.of(echo), 0, heightMillis, Optional.empty());
  }

  private void receiveProbe(int peerIndex, Probe probe) {
    peers.recordMessage(peerIndex, probe);
    prober.onProbe(
        peerIndex, (Probe) MessageCodec.decodeMessage(MessageCodec.encodeMessage(probe)));
  }

  private BoardStatus.PeerStatus getPeer(int peerIndex) {
    return prober.getStatuses().get(peerIndex - 1);
  }
}
