package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.election.json.Json;

/**
 * Opens the files of release 0.3.0 that the earlier fixtures of {@link CompatibilityTest} lack.
 * When a test here fails, fix the reader: a fixture is never regenerated.
 */
@Timeout(300)
class FourthVersionFilesTest {
  private static final String ID_OPTION =
      " --election-id " + CompatibilityTest.Release.MANIFEST_VERSION_4.electionId;
  private static final String MANIFEST_OPTIONS = " --manifest ./public/manifest.json" + ID_OPTION;
  private static final String BOARD_OPTIONS =
      " --addresses ./new-addresses.json --json" + ID_OPTION;
  private static final Instant RESTART_TIME = Instant.parse("2028-01-01T00:00:00Z");

  private ReleaseFixture fixture;
  private FixtureCluster cluster;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("0.3.0", directory);
    cluster = new FixtureCluster(fixture);
  }

  @AfterEach
  void stopNodes() throws Exception {
    cluster.stopNodes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"./auditor/", "./auditor/cancelled-"})
  void archiveYieldsItsStoredReport(String prefix) throws IOException {
    JsonNode expected =
        Json.decode(
            Files.readAllBytes(fixture.resolvePath(prefix + "report.json")), JsonNode.class);

    JsonNode actual = runCommand("audit " + prefix + "archive --json" + ID_OPTION).parseJson();

    for (String key : List.of("outcome", "tally", "accepted_shuffles", "misconduct", "facts")) {
      assertThat(actual.required(key)).as(key).isEqualTo(expected.required(key));
    }
  }

  @Test
  void exportedResultAgreesWithTheArchive() {
    runCommand("audit ./auditor/archive --result ./officials/result/result.json" + ID_OPTION);
  }

  /** The command fails unless it derives the permutation and the factors of the logged output. */
  @Test
  void mixerKeyYieldsItsLoggedShuffle() {
    runCommand(
        "export own-shuffle ./auditor/archive --key ./mixer-0/secret.key --output-directory ./export"
            + ID_OPTION);

    assertThat(fixture.resolvePath("export/001-mixer-0/protInfo.xml")).isNotEmptyFile();
  }

  @Test
  void outcomesOfRollChangesYieldTheSameReportAndCodes() throws IOException {
    String options = " --data-directory ./registrar-0/data" + MANIFEST_OPTIONS;

    runCommand(
        "change-roll report ./officials/changes.csv --outcomes ./public/changes.jsonl --report ./report.csv"
            + options);
    runCommand(
        "change-roll letters ./public/changes.jsonl --key ./registrar-0/secret.key --url https://vote.example.org --output-directory ./letters"
            + options);

    assertThat(fixture.resolvePath("report.csv"))
        .content(UTF_8)
        .containsSubsequence("v11", "already_voted", "v1", "revoked", "v8", "reissued");
    assertThat(fixture.readCodes("letters"))
        .hasSize(1)
        .isEqualTo(fixture.readCodes("registrar-0/new-letters"));
  }

  @Test
  void signedParticipationListAnswersEnvelopes() {
    CommandResult result =
        runCommand(
            "participation check --list ./registrar-0/participation.csv --signature ./public/participation-registrar-0.bin ./public/participation-registrar-1.bin --envelopes ./officials/voters.csv --report ./report.csv"
                + MANIFEST_OPTIONS);

    assertThat(result.output()).containsPattern("no_online_ballot +1\\s+online_ballot +11\\s");
  }

  @ParameterizedTest
  @CsvSource({"embargo, 208", "cancellation, 148"})
  void receiptOfAnOrderVerifies(String name, long expectedIndex) throws IOException {
    Path file = fixture.resolvePath("public/" + name + ".receipt");

    assertThat(ProposalFiles.readReceipt(file, fixture.readManifest()).getIndex())
        .isEqualTo(expectedIndex);
  }

  @Test
  void signedRollChangesAndCancellationTakeEffectWhilePollsAreOpen() throws Exception {
    cluster.startReplicas("voting-data", RESTART_TIME);

    runCommand(
        "change-roll submit --signature ./public/changes-registrar-0.bin ./public/changes-registrar-1.bin --outcomes ./outcomes.jsonl"
            + BOARD_OPTIONS);
    runCommand(
        "cancel submit ./public/cancellation.json --signature ./public/cancellation-replica-1.bin ./public/cancellation-replica-2.bin ./public/cancellation-replica-3.bin --receipt ./new.receipt"
            + BOARD_OPTIONS);
    cluster.waitForPhase("finished");

    JsonNode report = runCommand("audit" + BOARD_OPTIONS).parseJson();
    assertThat(report.requiredAt("/facts/cancellation/reason").asText()).isEqualTo("Court order 7");
    assertThat(report.requiredAt("/facts/revocations/paper_count").asInt()).isEqualTo(1);
    assertThat(report.requiredAt("/facts/reissues/count").asInt()).isEqualTo(2);
  }

  @Test
  void electionStoppedDuringMixingKeepsItsShuffleAndRunsToItsResult() throws Exception {
    cluster.startReplicas("mixing-data", RESTART_TIME);
    assertThat(cluster.fetchStatus().cascade())
        .extracting(step -> step.node().index() + " " + step.outcome())
        .startsWith("0 accepted");

    cluster.startMixers("mixing-data", 0);
    cluster.waitForPhase("finished");

    JsonNode report = runCommand("audit" + BOARD_OPTIONS).parseJson();
    assertThat(report.required("tally"))
        .hasToString("{\"bridge\":{\"choices\":{\"yes\":6,\"no\":4},\"blank\":1}}");
    assertThat(report.required("accepted_shuffles"))
        .extracting(node -> node.required("role").asText() + " " + node.required("index"))
        .containsOnlyOnce("mixer 0", "mixer 1");
    assertThat(report.required("misconduct")).isEmpty();
  }

  private CommandResult runCommand(String command) {
    return fixture.runCommand(command).assertSuccess();
  }
}
