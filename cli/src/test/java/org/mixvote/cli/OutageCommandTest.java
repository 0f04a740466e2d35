package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaConfiguration;
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.ResourceStack;

/** Runs the operators' commands on a binding election whose replicas stop across the close. */
class OutageCommandTest {
  private static final int REPLICA_COUNT = 4;
  private static final TestElection ELECTION =
      new TestElection(
          REPLICA_COUNT,
          1,
          1,
          builder ->
              builder.setRuleSettings(
                  RuleSettings.createDefault(TestElection.OPENING_TIME)
                      .withEmbargoTime(TestElection.CLOSING_TIME.plusHours(1))));
  private static final Manifest MANIFEST = ELECTION.getManifest();
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  private final LoopbackPorts ports = LoopbackPorts.reserveBlock();
  private final AddressBook addresses = ports.allocateAddresses(REPLICA_COUNT, 1);
  private final Vertx vertx = VertxFactory.createVertx(1);
  private ResourceStack nodes = new ResourceStack();

  @TempDir Path directory;

  OutageCommandTest() throws IOException {}

  @BeforeEach
  void writeFiles() throws IOException {
    MANIFEST.write(directory.resolve("manifest.json"));
    ELECTION.getRoll().write(directory.resolve("roll"));
    addresses.write(directory.resolve("addresses.json"));
    for (int index = 0; index < REPLICA_COUNT; index++) {
      KeyFile key = ELECTION.getKey(TrusteeId.ofReplica(index));
      key.write(directory.resolve("key-" + index));
      Replica.initialize(directory.resolve("replica-" + index), MANIFEST, key);
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    nodes.close();
    vertx.close().await();
    ports.close();
  }

  @Test
  @Timeout(300)
  void postponementSurvivesTheOutageAndAQuorumConfirmsTheNextClose() throws Exception {
    Ballot ballot = openPollsAndBuildBallot();
    stopNodes();

    String proposal = "postpone propose --closing-time 2030-06-02T23:00+02:00 --output ";
    runBoardCommand(proposal + "./postponement").assertSuccess();
    String submission = signProposal("postpone", "postponement");
    startReplicas(1, TestElection.CLOSING_TIME.plusMinutes(1));
    runBoardCommand(proposal + "./from-one-replica").assertSuccess();
    assertThat(directory.resolve("from-one-replica"))
        .hasSameBinaryContentAs(directory.resolve("postponement"));
    runBoardCommand(submission + " --timeout 1")
        .assertFailure(1, "pending at 1 of 4 replicas, so the others can still close the polls");
    String aliases =
        "http://127.0.0.1:%1$s,http://127.0.0.1:%1$s/,http://localhost:%1$s"
            .formatted(addresses.getPublicUrls().getFirst().getPort());
    runBoardCommand(submission + " --timeout 1 --replica " + aliases)
        .assertFailure(1, "pending at 1 of 4 replicas");
    stopNodes();

    startReplicas(REPLICA_COUNT, TestElection.CLOSING_TIME.plusMinutes(2));
    waitForStatus(status -> status.phase().equals("voting") && status.rescheduleCount() == 1);
    runBoardCommand(submission).assertSuccess();
    runBoardCommand("confirm-close propose --output ./close").assertFailure(1, "not suspended");
    String extension = "extend-embargo propose --output ./extension --embargo-time ";
    runBoardCommand(extension + "2030-07-03T08:00Z").assertFailure(1, "within 21 days");
    // The postponement has moved the embargo from 19:00 to 22:00 UTC.
    runBoardCommand(extension.replace("./extension", "./longest") + "2030-06-23T21:00Z")
        .assertSuccess();
    runBoardCommand(extension + "2030-06-03T08:00Z").assertSuccess();
    assertThat(
            runBoardCommand(signProposal("extend-embargo", "extension")).assertSuccess().output())
        .contains("in effect");
    stopNodes();
    assertThat(
            runBoardCommand(
                    "postpone propose --closing-time 2030-06-02T23:30+02:00 --output ./second --postponement ./postponement.receipt")
                .assertSuccess()
                .output())
        .contains("change 2 of the schedule");

    startReplicas(REPLICA_COUNT, TestElection.CLOSING_TIME.plusHours(4));
    waitForStatus(status -> status.phase().equals("suspended"));
    try (VoterClient client = connectClient()) {
      assertThatThrownBy(() -> buildBallot(client)).hasMessageStartingWith("voter.polls_suspended");
      assertThat(client.castBallot(ballot, Duration.ofSeconds(2)).join())
          .isInstanceOf(CastOutcome.Unconfirmed.class);

      runBoardCommand("confirm-close propose --output ./close").assertSuccess();
      runBoardCommand(signProposal("confirm-close", "close")).assertSuccess();

      assertThat(client.castBallot(ballot, REQUEST_TIMEOUT).join())
          .isInstanceOf(CastOutcome.Refused.class);
    }
  }

  @Test
  @Timeout(300)
  void cancellationSurvivesTheOutage() throws Exception {
    startBoard();
    runBoardCommand("cancel propose --reason Order --output ./order").assertSuccess();
    String submission = signProposal("cancel", "order") + " --timeout 1";
    stopNodes();

    startReplicas(1, TestElection.OPENING_TIME.plusMinutes(1));
    runBoardCommand(submission).assertFailure(1, "1 of 4 replicas, so the others can still begin");
    stopNodes();
    startReplicas(2, TestElection.OPENING_TIME.plusMinutes(1));
    runBoardCommand(submission)
        .assertFailure(1, "2 of 4 replicas, and is logged before decryption");
    stopNodes();

    startReplicas(REPLICA_COUNT, TestElection.OPENING_TIME.plusMinutes(2));
    waitForStatus(status -> status.cancellation() != null);
  }

  @Test
  @Timeout(300)
  void supersededEmbargoExtensionIsNotInEffect() throws Exception {
    startBoard();
    String first = logExtension("first", "2030-06-10T08:00Z");
    logExtension("second", "2030-06-11T08:00Z");

    assertThat(runBoardCommand(first.replace(".receipt", ".repeated")).assertSuccess().output())
        .contains("a later one has superseded it");
  }

  @Test
  @Timeout(300)
  void embargoExtensionStartsFromThePreviousOne() throws Exception {
    startBoard();
    logExtension("first", "2030-06-20T08:00Z");

    String proposal = "extend-embargo propose --output ./second --embargo-time ";
    runBoardCommand(proposal + "2030-06-15T08:00Z").assertFailure(1, "after 2030-06-20T08:00Z");
    runBoardCommand(proposal + "2030-07-10T08:00Z").assertSuccess();
  }

  private void startBoard() throws Exception {
    startReplicas(REPLICA_COUNT, TestElection.OPENING_TIME);
    waitForStatus(status -> status.replica().availability().equals("ready"));
  }

  /** Returns the command that has submitted the extension. */
  private String logExtension(String fileName, String time) throws Exception {
    runBoardCommand(
            "extend-embargo propose --output ./%s --embargo-time %s".formatted(fileName, time))
        .assertSuccess();
    String submission = signProposal("extend-embargo", fileName);
    long logIndex =
        runBoardCommand(submission + " --json")
            .assertSuccess()
            .parseJson()
            .required("log_index")
            .asLong();
    waitForStatus(status -> status.replica().logSize() > logIndex + 1);
    return submission;
  }

  private Ballot openPollsAndBuildBallot() throws Exception {
    startReplicas(REPLICA_COUNT, TestElection.OPENING_TIME);
    nodes.addResource(
        Mixer.start(
            new MixerConfiguration(
                MANIFEST,
                addresses,
                ELECTION.getKey(TrusteeId.ofMixer(0)),
                directory.resolve("mixer"))));
    waitForStatus(status -> status.phase().equals("voting"));
    try (VoterClient client = connectClient()) {
      return buildBallot(client);
    }
  }

  private static Ballot buildBallot(VoterClient client) throws IOException {
    return new VoterSession(client, 0, ELECTION.getCredential(0))
        .buildBallot(List.of(1), REQUEST_TIMEOUT);
  }

  private VoterClient connectClient() {
    return VoterClient.connect(vertx, MANIFEST, addresses.getPublicUrls());
  }

  /** Signs the proposal in {@code fileName} with a quorum, and returns the command to submit it. */
  private String signProposal(String command, String fileName) {
    for (int index = 0; index < 3; index++) {
      runCommand(
              "%s sign ./%s --yes --manifest ./manifest.json --key ./key-%s --signature ./%s-%s"
                  .formatted(command, fileName, index, fileName, index))
          .assertSuccess();
    }
    return command
        + " submit ./NAME --receipt ./NAME.receipt --signature ./NAME-0 ./NAME-1 ./NAME-2"
            .replace("NAME", fileName);
  }

  private CommandResult runBoardCommand(String command) {
    return runCommand(command + " --addresses ./addresses.json");
  }

  private CommandResult runCommand(String command) {
    return new ReleaseFixture(directory)
        .runCommand(command + " --election-id " + MANIFEST.getElectionId());
  }

  private void startReplicas(int replicaCount, OffsetDateTime time) throws IOException {
    Clock clock =
        Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), time.toInstant()));
    for (int index = 0; index < replicaCount; index++) {
      ReplicaConfiguration configuration =
          new ReplicaConfiguration(
              MANIFEST,
              () -> addresses,
              ELECTION.getKey(TrusteeId.ofReplica(index)),
              directory.resolve("roll"),
              directory.resolve("replica-" + index),
              Optional.empty(),
              Optional.empty(),
              TrustedProxies.NONE);
      nodes.addResource(Replica.start(configuration, ReplicaDecorator.NONE, clock));
    }
  }

  private void stopNodes() {
    nodes.close();
    nodes = new ResourceStack();
  }

  private void waitForStatus(Predicate<ElectionStatus> condition) throws Exception {
    for (URI url : addresses.getPublicUrls()) {
      try (HttpEndpoint endpoint = HttpEndpoint.open(vertx, url)) {
        Polling.waitUntil(
            () -> condition.test(StatusClient.fetchStatus(endpoint, REQUEST_TIMEOUT).join()));
      }
    }
  }
}
