package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;
import static org.mixvote.replica.LocalElection.saveBallot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.state.DueEntries;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.Readiness;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.Observation;
import org.mixvote.trustee.node.PeerProbe;

@Timeout(300)
class ForkAlarmTest {
  @TempDir private Path directory;

  @Test
  void replicaRefusesCastsEvenAfterTheAlarmedMixerHasStopped() throws IOException {
    try (LocalElection local = new LocalElection(directory, 1);
        VoterClient client = local.connectClient();
        HttpEndpoint endpoint = local.openEndpoint(0)) {
      Replica replica = local.startReplica(0);
      Mixer mixer = local.startMixer();
      var saved = local.buildBallot(client, 0, 1);
      BallotReceipt receipt = saveBallot(client, saved);
      byte[] savedEntry = new BallotEntry(saved).toEntry();
      byte[] newEntry = new BallotEntry(local.buildBallot(client, 1, 1)).toEntry();
      mixer.close();
      Files.createDirectory(directory.resolve("mixer/fork-evidence"));

      mixer = local.startMixer();
      while (!postBallot(endpoint, savedEntry).equals("503 fork_alarm")) {
        Futures.sleep(Duration.ofMillis(100));
      }
      assertThat(postBallot(endpoint, newEntry)).isEqualTo("503 fork_alarm");
      assertThat(Readiness.listProblems(StatusClient.fetchStatus(endpoint, TIMEOUT).join()))
          .contains("replica 0 reports an alarm");

      mixer.close();
      replica.close();
      local.startReplica(0);
      assertThat(client.findBallot(receipt.getBallotHash(), TIMEOUT).join()).isPresent();
      try (HttpEndpoint restarted = local.openEndpoint(0)) {
        assertThat(postBallot(restarted, newEntry)).isEqualTo("503 fork_alarm");
      }
    }
  }

  @Test
  @Timeout(60)
  void replicaOfAHaltedBoardActsOnReportedForks() throws IOException {
    try (LocalElection local = new LocalElection(directory, 4, 1);
        HttpEndpoint endpoint = local.openEndpoint(0)) {
      Files.createDirectories(directory.resolve("mixer/fork-evidence"));
      local.startMixer();
      local.startReplica(0);

      while (Files.notExists(directory.resolve("replica-0/trustee/reported-fork"))) {
        Futures.sleep(Duration.ofMillis(100));
      }
      assertThat(postBallot(endpoint, new byte[1])).isEqualTo("503 fork_alarm");
    }
  }

  @Test
  void storedEvidenceRaisesTheAlarmAtTheStart() throws IOException {
    Files.createDirectory(directory.resolve("fork-evidence"));

    assertThat(new ForkAlarm(TrusteeId.ofReplica(0), directory).isRaised()).isTrue();
  }

  /** Otherwise a replica without the alarm would get this one's signature for its receipts. */
  @Test
  void replicaVotesForNoBallotButForOtherEntries() {
    TestElection election = new TestElection(1, 1, 4, builder -> builder.setRehearsal(true));
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    Entry ballot = Entry.of(driver.createBallot(0, 1).toEntry());
    Entry close = Entry.of(election.signReschedule(new Reschedule(0, 0, 0)).toEntry());

    assertThat(findRejection(driver, false, ballot)).isEmpty();
    assertThat(findRejection(driver, true, ballot).orElseThrow().isPermanent()).isFalse();
    assertThat(findRejection(driver, true, close)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "MIXER, 13, log.fork, false",
    "MIXER, 14, log.fork, true",
    "MIXER, 40, verdict.disagreement, false",
    "REPLICA, 2, log.fork, false",
    "REPLICA, 3, log.fork, true"
  })
  void peersRaiseTheAlarmOnlyBeyondTheToleratedFaults(
      Role role, int reporterCount, String check, boolean isExpected) {
    Map<TrusteeId, Observation> observations = new HashMap<>();
    for (Committee committee : List.of(Committee.ofMixers(40), Committee.ofReplicas(7))) {
      for (TrusteeId trustee : committee.getMembers()) {
        boolean isReporter = trustee.role() == role && trustee.index() < reporterCount;
        NodeReport report =
            new NodeReport("1", true, false, isReporter ? check : null, 0, false, false, null);
        PeerProbe.Result result =
            new PeerProbe.Result(
                Health.State.READY, Optional.of(report), OptionalLong.empty(), Optional.empty());
        observations.put(trustee, new Observation(result, 0));
      }
    }
    ForkAlarm alarm = new ForkAlarm(TrusteeId.ofReplica(6), directory);

    alarm.recordObservations(observations);

    assertThat(alarm.isRaised()).isEqualTo(isExpected);
  }

  @Test
  void reportOfAPeerThatHasBecomeUnreachableStillCounts() {
    ForkAlarm alarm = new ForkAlarm(TrusteeId.ofReplica(0), directory);

    alarm.recordObservations(observeOnlyReporter(TrusteeId.ofMixer(0)));
    assertThat(alarm.isRaised()).isFalse();
    alarm.recordObservations(observeOnlyReporter(TrusteeId.ofMixer(1)));
    assertThat(alarm.isRaised()).isTrue();
  }

  /** Of 4 mixers and 1 replica, only {@code reporter} answers, with a fork alarm. */
  private static Map<TrusteeId, Observation> observeOnlyReporter(TrusteeId reporter) {
    Map<TrusteeId, Observation> observations = new HashMap<>();
    for (Committee committee : List.of(Committee.ofMixers(4), Committee.ofReplicas(1))) {
      for (TrusteeId trustee : committee.getMembers()) {
        Optional<NodeReport> report =
            Optional.of(new NodeReport("1", false, false, "log.fork", 0, false, false, null))
                .filter(_ -> trustee.equals(reporter));
        Health.State state = report.isPresent() ? Health.State.NOT_READY : Health.State.UNREACHABLE;
        observations.put(
            trustee,
            new Observation(
                new PeerProbe.Result(state, report, OptionalLong.empty(), Optional.empty()), 0));
      }
    }
    return observations;
  }

  private static Optional<Rejection> findRejection(
      ElectionDriver driver, boolean hasForked, Entry entry) {
    try (var speculation =
        new ElectionStateMachine(driver.getState(), _ -> {}, () -> hasForked, DueEntries.NONE)
            .beginSpeculation()) {
      return speculation.tryAppend(entry);
    }
  }

  private static String postBallot(HttpEndpoint endpoint, byte[] entry) {
    return getError(endpoint.post("/v1/ballots", entry, 9999, TIMEOUT));
  }
}
