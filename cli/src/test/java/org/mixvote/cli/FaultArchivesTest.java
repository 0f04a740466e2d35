package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Json;

/** Audits the archives that release 0.1.0 wrote under faults. */
class FaultArchivesTest {
  @ParameterizedTest
  @ValueSource(strings = {"cheating", "stalling"})
  void auditAgreesWithTheReleaseThatWroteTheArchive(String name, @TempDir Path directory)
      throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease("0.1.0-faults", directory);
    Hash electionId =
        Hash.compute(Files.readAllBytes(fixture.resolvePath(name + "/manifest.json")));
    JsonNode expected =
        Json.decode(Files.readAllBytes(fixture.resolvePath(name + ".json")), JsonNode.class);

    JsonNode actual =
        fixture
            .runCommand("audit ./" + name + " --json --election-id " + electionId)
            .assertSuccess()
            .parseJson();

    for (String key : List.of("verified", "tally", "accepted_shuffles")) {
      assertThat(actual.required(key)).as(key).isEqualTo(expected.required(key));
    }
    assertThat(actual.required("election_id").asText()).isEqualTo(electionId.toHex());
    assertThat(actual.required("time").asText()).startsWith("2026-01-01");
    assertThat(actual.requiredAt("/checkpoint/root").asText()).hasSize(64);
    assertThat(actual.requiredAt("/facts/rehearsal").asBoolean()).isTrue();
    // Release 0.1.0 did not name the dealer that the ceremony removed.
    assertThat(actual.required("cheating_mixer_indexes"))
        .hasToString(name.equals("cheating") ? "[0,3,4]" : "[]");
  }

  @Test
  void failedAuditReportsItsTimeElectionSourceAndRule(@TempDir Path directory) throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease("0.1.0-faults", directory);
    String otherId = "ab".repeat(32);
    assertThat(fixture.runCommand("audit ./stalling --election-id " + otherId).output())
        .containsSubsequence(
            "Report of mixvote audit",
            "2026-01-01",
            otherId,
            "stalling",
            "Broken rule: manifest.election_id",
            "NOT verified");
  }
}
