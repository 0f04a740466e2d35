package org.mixvote.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bugs in the Terelius-Wikström proof that the history checker must catch. */
class PlantedProofBugTest {
  private final PlantedBugs bugs;

  PlantedProofBugTest(@TempDir Path directory) {
    bugs = new PlantedBugs(directory, "shuffle", 3);
  }

  @Test
  void catchesSkippedVerificationEquation() throws Exception {
    bugs.plantBug(
        "Equation",
        "void requireEqual\\([^)]*\\) \\{",
        "$0 if (this == CCPOS_SECOND_POINTS) return;");
    // Mixer 0 alters a plaintext before it computes its proof, so the other equations hold.
    bugs.plantBug(
        "ShuffleProver",
        "output = factors.computeOutput\\(.*\\);",
        """
        $0 if (System.getProperty("sun.java.command").contains(" mixer 0 "))
          output.second().set(0, Point.GENERATOR);
        """);

    JsonNode report = bugs.runScenario("");

    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsOnly("invalid_shuffle_accepted", "tally_differs_from_votes");
    assertThat(report.toString()).contains("by mixer-0 (ccpos.second_points)");
    assertThat(report.required("audit_verified").asBoolean()).isFalse();
    assertThat(report + Files.readString(bugs.directory().resolve("progress.log")))
        .contains("batch.disagreement");
  }

  @Test
  void catchesFactorsReusedOnSecondInput() throws Exception {
    bugs.plantBug("ShuffleFactors", "writeUint32\\(generation\\)", "writeUint32(0)");

    JsonNode report = bugs.runScenario(PlantedBugs.SECOND_INPUT_FAULTS);

    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsExactly("factors_reused");
    assertThat(report.required("audit_verified").asBoolean()).isTrue();
  }
}
