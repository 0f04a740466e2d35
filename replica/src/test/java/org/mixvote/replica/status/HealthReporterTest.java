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
