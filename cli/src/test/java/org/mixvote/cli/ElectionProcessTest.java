package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;
import static org.mixvote.cli.CommandResult.runCommand;
import static org.mixvote.cli.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.NamedTally;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.ElectionDay.Milestone;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.cluster.NodeLauncher;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadReader;
import org.mixvote.replica.Replica;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * One election on real processes. The leader is killed during casting, a mixer dies during its
 * step, and one voter outside the workload uses the {@code vote} command.
 */
@Timeout(600)
class ElectionProcessTest {
  private static final int COMMAND_VOTER = 120;
  private static final TrusteeId CRASHING_MIXER = TrusteeId.ofMixer(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path root;

  private static ClusterDirectory directory;
  private static LocalDeployment deployment;
  private static Hash electionId;
  private static RehearsalReport report;
  private static String trackingCode;
  private static FutureTask<CommandResult> followingAudit;

  @BeforeAll
  @Timeout(900)
  static void runElection() throws Exception {
    Workload workload = createWorkload();
    ClusterSizing sizing = ClusterSizing.forThisMachine(workload.getElection().rollSize(), 4, 4);
    RehearsalElection election =
        RehearsalElection.create(
            workload.getElection(),
            4,
            4,
            sizing.computeTimeouts(),
            sizing.computeCascadeSettings(),
            ShuffleSettings.BAYER_GROTH);
    electionId = election.manifest().getElectionId();
    Files.write(
        root.resolve("codes"),
        election.deriveCodes(COMMAND_VOTER).stream().map(VoterCode::exposeText).toList());
    directory = ClusterDirectory.create(root.resolve("data"));
    Progress progress = new Progress(System.err::println);
    NodeLauncher launcher =
        (node, options) ->
            JavaCommand.buildCommand(
                options, node.equals(CRASHING_MIXER) ? CrashingMixer.class : Main.class);
    deployment = new LocalDeployment(election, directory, sizing, launcher, progress);
    deployment.getCluster().startAllNodes(Replica::initialize);
    FutureTask<String> leaderKill = new FutureTask<>(ElectionProcessTest::killLeaderUnderLoad);
    try (ElectionDay day =
        new ElectionDay(deployment, directory, sizing.computeStallTimeout(), progress)) {
      report =
          day.runWorkload(
              workload,
              milestone -> {
                if (milestone == Milestone.POLLS_OPENED) {
                  followingAudit =
                      new FutureTask<>(
                          () ->
                              runOnBoard(
                                  "audit --follow --state-file ?", root.resolve("audit-state")));
                  Thread.ofPlatform().daemon().start(followingAudit);
                  castBallotsByCommand();
                } else if (milestone == Milestone.WORKLOAD_STARTED) {
                  Thread.ofPlatform().daemon().start(leaderKill);
                }
              });
    }
    assertThat(leaderKill.get()).isEqualTo("voting");
  }

  @AfterAll
  static void stopNodes() throws IOException {
    deployment.close();
  }

  @Test
  void certifiesTheChoicesCastDespiteBothCrashes() {
    assertThat(report.outcome()).isEqualTo("certified");
    assertThat(report.auditVerified()).isTrue();
    assertThat(report.tally())
        .isEqualTo(Map.of("bridge", new NamedTally(Map.of("yes", 70L, "no", 41L), 10)));
    assertThat(report.receipts()).isEqualTo(new RehearsalReport.ReceiptCounts(120, 10, 0));
    assertThat(report.refusedCastCount()).isEqualTo(2);
    assertThat(report.cheatingMixerIndexes()).isEmpty();
    assertThat(deployment.isRunning(CRASHING_MIXER)).isFalse();
    assertThat(report.acceptedShuffles())
        .doesNotContain(new Node("mixer", CRASHING_MIXER.index()))
        .map(Node::role)
        .containsExactlyInAnyOrder("mixer", "mixer", "mixer", "replica", "replica");
  }

  @Test
  void detectsTheBallotThatTheWorkloadDidNotCast() {
    assertThat(report.failedChecks())
        .singleElement()
        .asString()
        .contains("countedBallotCount=121", "countedBallotCount=120");
  }

  @Test
  void checksReceiptsByFileAndByTrackingCode() {
    Path first = root.resolve("first");
    assertThat(runOnBoard("receipt check ?", first).getText("status")).isEqualTo("replaced");
    assertThat(
            runOnBoard("receipt check ?", root.resolve("second")).assertSuccess().getText("status"))
        .isEqualTo("counted");
    assertThat(runOnBoard("receipt check ?", trackingCode).getText("status")).isEqualTo("counted");
    runOnBoard("receipt check ? --voter 3", first).assertFailure(1, "receipt.credential");
  }

  @Test
  void refusesAVoteAfterTheClose() {
    castVote(COMMAND_VOTER, "yes", "late").assertFailure(1, "polls_closed");
    assertThat(root.resolve("late")).doesNotExist();
  }

  @Test
  void reportsOneResultByStatusLiveAuditAndArchiveAudit() {
    JsonNode status = fetchStatus();
    Object url = deployment.getAddresses().getPublicUrls().get(status.at("/replica/index").asInt());
    for (Object board : List.of(url, directory.getArchiveDirectory())) {
      JsonNode audit = auditBoard(board).assertSuccess().parseJson();
      assertThat(audit.required("verified").asBoolean()).isTrue();
      assertThat(audit.required("counted_ballot_count").asInt()).isEqualTo(121);
      assertThat(audit.required("tally")).isEqualTo(status.at("/result/tally"));
    }
  }

  @Test
  void followingAuditAndDownloadedArchiveGiveTheResult() throws Exception {
    JsonNode tally = fetchStatus().at("/result/tally");
    assertThat(followingAudit.get().assertSuccess().parseJson().required("tally")).isEqualTo(tally);
    Path download = root.resolve("download");
    runOnBoard("archive --output-directory ?", download).assertSuccess();
    assertThat(auditBoard(download).assertSuccess().parseJson().required("tally")).isEqualTo(tally);
    runCommand("audit ? --follow --election-id ?", download, electionId)
        .assertFailure(2, "--follow needs the URL");
    runCommand(
            "archive ? --follow --output-directory ? --election-id ?",
            download,
            root.resolve("mirror"),
            electionId)
        .assertFailure(2, "--follow needs the URL");
  }

  @Test
  void recordsEveryRowInTheHistory() throws IOException {
    List<String> lines = Files.readAllLines(directory.getHistoryFile());
    assertThat(lines.getFirst()).contains(electionId.toHex());
    assertThat(lines).filteredOn(line -> line.startsWith("{\"event\":\"saved\"")).hasSize(141);
    assertThat(lines).filteredOn(line -> line.startsWith("{\"event\":\"refused\"")).hasSize(2);
  }

  @TestFactory
  List<DynamicTest> namesEachDamagedArchiveFile() throws IOException {
    try (Stream<Path> files = Files.walk(directory.getArchiveDirectory())) {
      List<String> paths =
          files
              .filter(Files::isRegularFile)
              .map(file -> directory.getArchiveDirectory().relativize(file).toString())
              .toList();
      assertThat(paths).contains("manifest.json", "checkpoint").hasSizeGreaterThan(25);
      return paths.stream().map(path -> dynamicTest(path, () -> auditDamagedFile(path))).toList();
    }
  }

  private static void auditDamagedFile(String path) throws IOException {
    Path file = directory.getArchiveDirectory().resolve(path);
    byte[] original = Files.readAllBytes(file);
    byte[] changed = original.clone();
    changed[changed.length / 2] ^= 1;
    try {
      for (byte[] content :
          List.of(changed, new byte[0], Arrays.copyOf(original, original.length + 1))) {
        Files.write(file, content);
        auditBoard(directory.getArchiveDirectory()).assertFailure(1, path, "\"verified\":false");
      }
      Files.delete(file);
      auditBoard(directory.getArchiveDirectory()).assertFailure(1, path, "\"verified\":false");
    } finally {
      Files.write(file, original);
    }
  }

  /** Voters 0 to 79 say yes and 80 to 119 no; 0 to 9 then revote blank and replay their yes. */
  private static Workload createWorkload() throws IOException {
    List<String> rows = new ArrayList<>(List.of("time_ms,voter,action,bridge"));
    for (int voter = 0; voter < COMMAND_VOTER; voter++) {
      rows.add("%s,%s,cast,%s".formatted(80 * voter, voter, voter < 80 ? "yes" : "no"));
    }
    for (int voter = 0; voter < 10; voter++) {
      rows.add("%s,%s,cast,".formatted(900 * voter, voter));
      rows.add("%s,%s,replay,yes".formatted(1000 * voter, voter));
    }
    rows.addAll(List.of("10000,50,cast,no", "10001,121,cast,no", "10002,60,retry,yes"));
    Files.write(root.resolve("votes.csv"), rows);
    Files.writeString(
        root.resolve("election.json"),
        """
        {"roll_size": 130, "revoting_allowed": true, "close_time_ms": 10000,
         "questions": [{"id": "bridge", "choices": ["yes", "no"]}]}
        """);
    return WorkloadReader.readWorkload(root);
  }

  private static void castBallotsByCommand() {
    castVote(COMMAND_VOTER + 1, "yes", "first").assertFailure(1, "not_on_roll");
    castVote(COMMAND_VOTER, "maybe", "first").assertFailure(2, "expected one of [yes, no]");
    castVote(COMMAND_VOTER, "yes", "first").assertSuccess();
    castVote(COMMAND_VOTER, "yes", "first").assertFailure(1, "already exists");
    trackingCode = castVote(COMMAND_VOTER, "No", "second").assertSuccess().getText("tracking_code");
    recreatePendingBallot("second");
    CommandResult resent = castVote(COMMAND_VOTER, "yes", "second").assertSuccess();
    assertThat(resent.getText("tracking_code")).isEqualTo(trackingCode);
    assertThat(resent.getText("resent")).isEqualTo("true");
    assertThat(root.resolve("second.pending")).doesNotExist();
  }

  /** Leaves the files as a crash between sending a ballot and saving its receipt would. */
  private static void recreatePendingBallot(String receiptName) {
    try {
      Receipt receipt =
          Receipt.parseText(
              deployment.getElection().manifest().getLogIdentity(),
              Files.readAllBytes(root.resolve(receiptName)));
      ByteWriter writer =
          ByteWriter.withLabel("mixvote/v1/pending-ballot")
              .writeHash(electionId)
              .writeUint32(COMMAND_VOTER);
      BallotEntry.fromEntry(receipt.getEntry()).ballot().encode(writer);
      Files.write(root.resolve(receiptName + ".pending"), writer.toBytes());
      Files.delete(root.resolve(receiptName));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the election's phase just after the kill. */
  private static String killLeaderUnderLoad() throws Exception {
    waitUntil(() -> fetchStatus().at("/turnout/ballot_count").asInt() > 10);
    TrusteeId leader = TrusteeId.ofReplica(fetchStatus().at("/replica/leader_index").asInt());
    deployment.getCluster().findProcess(leader).orElseThrow().destroyForcibly().waitFor();
    return fetchStatus().required("phase").asText();
  }

  private static CommandResult castVote(int voter, String choice, String receiptName) {
    return runOnBoard(
        "vote --voter ? --codes ? --answer ? --receipt ?",
        voter,
        root.resolve("codes"),
        "bridge=" + choice,
        root.resolve(receiptName));
  }

  private static JsonNode fetchStatus() {
    return runOnBoard("status").assertSuccess().parseJson();
  }

  private static CommandResult auditBoard(Object board) {
    return runCommand("audit ? --election-id ? --json", board, electionId);
  }

  private static CommandResult runOnBoard(String template, Object... values) {
    List<Object> allValues = new ArrayList<>(List.of(values));
    allValues.addAll(List.of(directory.getAddressesFile(), electionId));
    return runCommand(template + " --addresses ? --election-id ? --json", allValues.toArray());
  }
}
