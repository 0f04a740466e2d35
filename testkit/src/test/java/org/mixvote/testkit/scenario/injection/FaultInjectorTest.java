package org.mixvote.testkit.scenario.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultPhase;
import org.mixvote.testkit.fault.FaultSchedule;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.testkit.fault.Trigger;
import org.mixvote.testkit.scenario.cluster.JsonLines;

class FaultInjectorTest {
  private static final TrusteeId MIXER = TrusteeId.ofMixer(1);

  @TempDir Path directory;
  private final List<String> events = new ArrayList<>();
  private volatile long timeMs;
  private long pendingBallotCount;
  private List<TrusteeId> nonVotingReplicas = List.of();
  private FaultInjector injector;

  @Test
  void votingFaultsFireAtTheirTimeAndEndOnlyWithADuration() throws Exception {
    startSchedule(
        "voting 100 replica 2 pause, 'duration_ms': 50, 'comment': 1", "voting 120 mixer 1 kill");
    advanceTo(1000);
    assertThat(events)
        .containsExactly("100 PAUSE replica 2", "120 KILL mixer 1", "150 end PAUSE replica 2");
    assertThat(injector.isDisabled(MIXER)).isTrue();
    assertThat(injector.hasUpcomingRecovery()).isFalse();
  }

  @Test
  void floodedReplicaIsABacklogTargetOnlyForTheDuration() throws Exception {
    startSchedule("voting 100 replica 2 flood, 'duration_ms': 50");
    assertThat(injector.listBacklogTargets()).isEmpty();
    advanceTo(140);
    assertThat(injector.listBacklogTargets()).containsExactly(TrusteeId.ofReplica(2));
    advanceTo(150);
    assertThat(injector.listBacklogTargets()).isEmpty();
  }

  @Test
  void overlappingFaultsEndWithTheLastOne() throws Exception {
    startSchedule(
        "voting 10 mixer 1 pause, 'duration_ms': 50", "voting 20 mixer 1 pause, 'duration_ms': 80");
    advanceTo(200);
    assertThat(events)
        .containsExactly("10 PAUSE mixer 1", "20 PAUSE mixer 1", "100 end PAUSE mixer 1");
  }

  @Test
  void preferLeaderSwapsBothIndexesForTheRestOfTheSchedule() throws Exception {
    startSchedule(
        "voting 10 replica 2 kill, 'prefer_leader': true",
        "voting 20 replica 5 pause",
        "voting 30 replica 2 restart");
    advanceTo(30);
    assertThat(events)
        .containsExactly("10 KILL replica 5", "20 PAUSE replica 2", "30 RESTART replica 5");
  }

  @Test
  void mixingFaultFiresAtItsTriggerInTheFirstOperationAfterItsTime() throws Exception {
    startSchedule(
        "mixing 100 mixer 1 kill, 'trigger': 'after_publish'",
        "mixing 0 mixer 1 restart, 'delay_after_kill_ms': 40");
    injector.handleTrigger(MIXER, Operation.SHUFFLE, Trigger.AFTER_PUBLISH);
    advanceTo(200);
    injector.handleTrigger(MIXER, Operation.SHUFFLE, Trigger.BEFORE_PUBLISH);
    injector.handleTrigger(TrusteeId.ofMixer(2), Operation.SHUFFLE, Trigger.AFTER_PUBLISH);
    assertThat(injector.createLog(true).unfiredFaults()).hasSize(2);
    injector.handleTrigger(MIXER, Operation.SHUFFLE, Trigger.AFTER_PUBLISH);
    assertThat(injector.hasUpcomingFault(Duration.ofMillis(40))).isTrue();
    advanceTo(300);
    assertThat(events).containsExactly("200 KILL mixer 1", "240 RESTART mixer 1");
  }

  @Test
  void delayedRestartFollowsItsOwnKill() throws Exception {
    startSchedule(
        "voting 10 mixer 1 kill",
        "voting 50 mixer 1 restart",
        "decryption 0 mixer 1 kill",
        "decryption 0 mixer 1 restart, 'delay_after_kill_ms': 20");
    advanceTo(100);
    injector.handleTrigger(MIXER, Operation.DECRYPTION_SHARE, Trigger.START);
    advanceTo(200);
    assertThat(events)
        .containsExactly(
            "10 KILL mixer 1", "50 RESTART mixer 1", "100 KILL mixer 1", "120 RESTART mixer 1");
  }

  @Test
  void mixingRestartOfAKilledNodeFiresWhenThePhaseBegins() throws Exception {
    startSchedule("voting 10 mixer 1 kill", "mixing 0 mixer 1 restart");
    advanceTo(100);
    injector.enterPhase(FaultPhase.MIXING);
    assertThat(events).containsExactly("10 KILL mixer 1", "100 RESTART mixer 1");
  }

  @Test
  void restartEndsAPermanentFault() throws Exception {
    startSchedule("voting 10 mixer 1 partition", "voting 50 mixer 1 restart");
    advanceTo(50);
    assertThat(events).contains("50 end PARTITION mixer 1");
  }

  @Test
  void faultWaitsForItsPendingBallotCount() throws Exception {
    startSchedule("voting 0 replica 0 kill, 'pending_ballot_count': 7");
    pendingBallotCount = 6;
    advanceTo(50);
    pendingBallotCount = 7;
    advanceTo(100);
    assertThat(events).containsExactly("60 KILL replica 0");
  }

  @Test
  void faultThatRequiresRejoinFailsTheRunUnlessAllReplicasVote() throws Exception {
    startSchedule(
        "voting 20 replica 0 kill, 'requires_rejoin': true",
        "voting 80 replica 1 kill, 'requires_rejoin': true");
    advanceTo(50);
    nonVotingReplicas = List.of(TrusteeId.ofReplica(0));
    assertThatThrownBy(() -> advanceTo(100))
        .hasMessage("fault 1 has requires_rejoin, but [replica 0] did not vote at time_ms 80");
    assertThat(events).containsExactly("20 KILL replica 0");
  }

  @Test
  void logSpellsNodesAndFaultsAsTheScheduleDoes() throws Exception {
    startSchedule("voting 0 mixer 1 stall", "voting 0 mixer 2 kill, 'prefer_leader': true");
    JsonNode log = JsonLines.toTree(injector.createLog(true));
    assertThat(log.path("byzantine_nodes").toString())
        .isEqualTo("[{\"role\":\"mixer\",\"index\":1}]");
    assertThat(log.at("/approximated_faults/0/action").asText()).isEqualTo("kill");
  }

  @Test
  void cheatIsUnfiredUntilItsNodeHasEnactedIt() throws Exception {
    startSchedule("mixing 0 mixer 1 cheat, 'mode': 'accept_invalid_input'");
    injector.handleTrigger(MIXER, Operation.SHUFFLE, Trigger.START);
    assertThat(injector.getActiveFaults(MIXER).faults()).hasSize(1);
    assertThat(injector.createLog(true).unfiredFaults()).hasSize(1);
    injector.confirmFault(0);
    assertThat(injector.createLog(true).unfiredFaults()).isEmpty();
    assertThat(injector.createLog(true).byzantineNodes()).containsExactly(MIXER);
  }

  @Test
  void onlyAFaultWithAnIgnoredKeyIsReportedAsApproximated() throws Exception {
    startSchedule("voting 0 replica 0 kill", "voting 0 mixer 1 kill, 'prefer_leader': true");
    assertThat(injector.createLog(true).approximatedFaults())
        .extracting(approximated -> approximated.fault().index())
        .containsExactly(1);
  }

  @Test
  void malformedScheduleIsRefusedWithItsKey() {
    assertThatThrownBy(() -> startSchedule("voting 0 mixer 5 kill"))
        .hasMessageContaining("faults[0].index is 5, expected an integer from 0 to 4");
    assertThatThrownBy(() -> startSchedule("mixing 0 mixer 0 cheat"))
        .hasMessageContaining("faults[0].mode is missing");
    assertThatThrownBy(() -> startSchedule("mixing 0 mixer 0 withhold, 'mode': 'equivocate'"))
        .hasMessageContaining("expected one of [shuffle_output, decryption_share]");
  }

  /** Each fault is "PHASE TIME_MS ROLE INDEX ACTION", followed by further JSON keys. */
  private void startSchedule(String... faults) throws Exception {
    String json =
        Stream.of(faults)
            .map(
                fault ->
                    fault.replaceFirst(
                        "(\\w+) (\\d+) (\\w+) (\\d+) (\\w+)(.*)",
                        "{'phase': '$1', 'time_ms': $2, 'role': '$3', 'index': $4, 'action': '$5'$6}"))
            .collect(Collectors.joining(",", "{'faults': [", "]}"));
    Files.writeString(directory.resolve(FaultSchedule.FILE_NAME), json.replace('\'', '"'));
    injector =
        new FaultInjector(
            FaultSchedule.readSchedule(directory).faults(), new RecordingTarget(), () -> timeMs);
    injector.enterPhase(FaultPhase.VOTING);
  }

  private void advanceTo(long endTimeMs) throws Exception {
    for (long nextMs = timeMs + 10; nextMs <= endTimeMs; nextMs += 10) {
      timeMs = nextMs;
      injector.applyDueFaults();
    }
  }

  private final class RecordingTarget implements FaultTarget {
    @Override
    public Optional<String> startFault(Fault fault, TrusteeId node) {
      events.add(timeMs + " " + fault.action() + " " + node);
      return Optional.empty();
    }

    @Override
    public void endFault(Fault fault, TrusteeId node) {
      events.add(timeMs + " end " + fault.action() + " " + node);
    }

    @Override
    public List<TrusteeId> listNonVotingReplicas() {
      return nonVotingReplicas;
    }

    @Override
    public OptionalInt findLeaderIndex() {
      return OptionalInt.of(5);
    }

    @Override
    public long countPendingBallots(TrusteeId replica) {
      return pendingBallotCount;
    }
  }
}
