package org.mixvote.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.Health.Margin;
import org.mixvote.client.status.Health.NodeHealth;
import org.mixvote.client.status.Health.State;
import org.mixvote.client.status.Health.Threshold;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.Observation;
import org.mixvote.trustee.node.PeerProbe;

class HealthReporterTest {
  private static final TestElection ELECTION = new TestElection(1, 4, 10);
  private static final TrusteeId LATE_MIXER = TrusteeId.ofMixer(3);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @Test
  void mixerThatMissedTheCeremonyIsNamedAndCountsOnlyWhileItIsReady() {
    List<TrusteeId> present =
        ELECTION.getManifest().getTrustees().stream()
            .filter(trustee -> !trustee.equals(LATE_MIXER))
            .toList();
    long timeoutMs = ELECTION.getManifest().getTimeouts().ceremonyTimeoutMs();
    present.forEach(trustee -> driver.postMessage(trustee, ELECTION.createDeal(trustee)));
    driver.advanceUptime(timeoutMs);
    present.forEach(
        trustee ->
            driver.postMessage(
                trustee, driver.getSnapshot().getCeremony(trustee.role()).createConfirmation()));
    driver.advanceUptime(timeoutMs);

    assertThat(buildHealth(State.READY).nodes())
        .filteredOn(NodeHealth::missedCeremony)
        .map(node -> node.node().toTrustee())
        .containsExactly(LATE_MIXER);
    for (State state : State.values()) {
      assertThat(buildHealth(state).margins())
          .noneMatch(margin -> margin.threshold() == Threshold.CEREMONY)
          .contains(
              new Margin(Threshold.DECRYPTION, Role.MIXER, state == State.READY ? 4 : 3, 3, 4));
    }
  }

  @Test
  void votingReplicaWithAnUnreachableNodeListenerIsNoSpare() {
    TestElection election = new TestElection(4, 1, 10);
    BoardStatus board =
        new BoardStatus(
            Participation.VOTING,
            true,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            true,
            0,
            false,
            List.of(createVotingPeer(1), createVotingPeer(2), createVotingPeer(3)));
    NodeReport report = new NodeReport("1", true, false, null, 0, false, false, null);
    PeerProbe.Result result =
        new PeerProbe.Result(
            State.READY, Optional.of(report), OptionalLong.empty(), Optional.empty());
    Map<TrusteeId, Observation> observations = new HashMap<>();
    for (TrusteeId trustee : election.getManifest().getTrustees()) {
      observations.put(trustee, new Observation(result, 0));
    }
    HealthReporter reporter =
        new HealthReporter(
            0, new ElectionDriver(election).getSnapshot(), board, observations, Set.of());
    assertThat(reporter.buildHealth().margins())
        .contains(new Margin(Threshold.VOTING, Role.REPLICA, 4, 3, 4));

    observations.put(
        TrusteeId.ofReplica(3),
        new Observation(
            new PeerProbe.Result(
                State.UNREACHABLE, Optional.empty(), OptionalLong.empty(), Optional.empty()),
            0));
    assertThat(reporter.buildHealth().margins())
        .contains(new Margin(Threshold.VOTING, Role.REPLICA, 3, 3, 4));
  }

  private static BoardStatus.PeerStatus createVotingPeer(int index) {
    OptionalLong zero = OptionalLong.of(0);
    return new BoardStatus.PeerStatus(
        index, true, 0, Optional.of(Participation.VOTING), zero, zero, zero, false, false, 0, 0);
  }

  private Health buildHealth(State lateState) {
    Map<TrusteeId, Observation> observations = new HashMap<>();
    for (TrusteeId trustee : ELECTION.getManifest().getTrustees()) {
      State state = trustee.equals(LATE_MIXER) ? lateState : State.READY;
      observations.put(
          trustee,
          new Observation(
              new PeerProbe.Result(state, Optional.empty(), OptionalLong.empty(), Optional.empty()),
              0));
    }
    BoardStatus board =
        new BoardStatus(
            Participation.VOTING, false, 0, 0, 0, 0, 0, 0, 0, false, 0, false, List.of());
    return new HealthReporter(0, driver.getSnapshot(), board, observations, Set.of()).buildHealth();
  }
}
