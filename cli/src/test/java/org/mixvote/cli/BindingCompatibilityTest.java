package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.common.Directories;

/**
 * Resumes a binding election of manifest version 3 after its closing time. Mixer 4 missed the key
 * ceremony. When a test here fails, fix the reader: a fixture is never regenerated.
 */
@Timeout(300)
class BindingCompatibilityTest {
  private static final String ID_OPTION =
      " --election-id b8613165f634591b6c61653e50f507480e3ab2c090df27ddb36095da12cd0af6";
  private static final String BOARD_OPTIONS =
      " --addresses ./new-addresses.json --json" + ID_OPTION;
  private static final Instant EMBARGO_TIME = Instant.parse("2027-01-10T12:41:14Z");

  private ReleaseFixture fixture;
  private FixtureCluster cluster;
  private Instant closingTime;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("240f5e81-binding", directory);
    cluster = new FixtureCluster(fixture);
    closingTime = fixture.readManifest().getClosingTime().toInstant();
  }

  @AfterEach
  void stopNodes() throws Exception {
    cluster.stopNodes();
  }

  @Test
  void archiveYieldsTheStoredResult() {
    assertResult("./auditor/archive --json --result ./officials/result/result.json" + ID_OPTION);
  }

  @Test
  void electionStoppedDuringVotingIsSuspendedAndRunsToItsResult() throws Exception {
    assumeEmbargoHasEnded();
    cluster.startReplicas("voting-data", closingTime.plus(Duration.ofDays(400)));
    cluster.startMixers("voting-data", 0);
    cluster.confirmClose();
    cluster.waitForPhase("finished");

    assertResult(BOARD_OPTIONS.strip());
    assertReceipts();
  }

  /** Without mixer 0, the threshold of 4 needs the verifiable shares that were dealt to mixer 4. */
  @Test
  void electionStoppedDuringMixingKeepsItsShufflesAndRunsToItsResult() throws Exception {
    assumeEmbargoHasEnded();
    cluster.startReplicas("mixing-data", closingTime.plus(Duration.ofDays(400)));
    ElectionStatus status = cluster.fetchStatus();
    assertThat(status.phase()).isEqualTo("mixing");
    assertThat(status.cascade())
        .extracting(step -> step.node().index() + " " + step.outcome())
        .startsWith("0 accepted", "1 accepted");

    cluster.startMixers("mixing-data", 1);
    cluster.waitForPhase("finished");

    assertThat(assertResult(BOARD_OPTIONS.strip()).required("accepted_shuffles"))
        .extracting(node -> node.required("role").asText() + " " + node.required("index"))
        .startsWith("mixer 0", "mixer 1")
        .containsOnlyOnce("mixer 2", "mixer 3", "mixer 4");
    assertReceipts();
  }

  @Test
  void pendingPostponementReopensThePolls() throws Exception {
    Path stored = fixture.resolvePath("replica-0/voting-data");
    Files.move(stored, fixture.resolvePath("unused"));
    Files.move(fixture.resolvePath("replica-0/postponing-data"), stored);
    assertThat(Directories.listFiles(stored.resolve("postponements"))).hasSize(1);

    cluster.startReplicas("voting-data", closingTime.plus(Duration.ofDays(1)));
    long expectedTimeMs = closingTime.plus(Duration.ofDays(10)).toEpochMilli();

    Polling.waitUntil(() -> cluster.fetchStatus().closeTimeMs() == expectedTimeMs);
    cluster.waitForPhase("voting");
  }

  /** A trustee compares the embargo with the machine's clock, which a test cannot replace. */
  private static void assumeEmbargoHasEnded() {
    assumeThat(Instant.now()).isAfter(EMBARGO_TIME);
  }

  private JsonNode assertResult(String auditArguments) {
    JsonNode report = fixture.runCommand("audit " + auditArguments).assertSuccess().parseJson();
    assertThat(report.required("tally"))
        .hasToString("{\"bridge\":{\"choices\":{\"yes\":7,\"no\":3},\"blank\":1}}");
    assertThat(report.required("misconduct")).isEmpty();
    return report;
  }

  private void assertReceipts() {
    for (String status : List.of("counted", "replaced")) {
      String command = "receipt check ./voter/" + status + ".receipt" + BOARD_OPTIONS;
      assertThat(fixture.runCommand(command).assertSuccess().getText("status")).isEqualTo(status);
    }
  }
}
