package org.mixvote.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bugs in the Bayer-Groth proof that the history checker must catch. */
class PlantedBayerGrothBugTest {
  private final PlantedBugs bugs;

  PlantedBayerGrothBugTest(@TempDir Path directory) {
    bugs = new PlantedBugs(directory, "bayergroth", 4);
  }

  @Test
  void catchesSkippedVerificationEquation() throws Exception {
    bugs.plantBug(
        "VerificationRun",
        "difference\\.add\\(sum\\)\\.equals\\(Ciphertext\\.IDENTITY\\)",
        "difference.add(sum).first().isIdentity()");
    // Mixer 0 alters a plaintext before it computes its proof, so the other equations hold.
    bugs.plantBug(
        "Shuffler",
        "isComplete = true;",
        """
        if (System.getProperty("sun.java.command").contains(" mixer 0 "))
          output.points().second().set(0, org.mixvote.math.Point.GENERATOR);
        $0
        """);

    JsonNode report = bugs.runScenario("");

    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsOnly("invalid_shuffle_accepted", "tally_differs_from_votes");
    assertThat(report.toString()).contains("by mixer-0 (list.sum)");
  }

  @Test
  void catchesFactorsReusedOnSecondInput() throws Exception {
    bugs.plantBug(
        "Shuffler",
        "parameters\\.computeContext\\(author, inputId\\)",
        "parameters.computeContext(author, author)");

    JsonNode report = bugs.runScenario(PlantedBugs.SECOND_INPUT_FAULTS);

    // If its pause has ended, mixer 1 also shuffles the list that mixer 0 sends before it is
    // killed.
    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsOnly("factors_reused");
    assertThat(report.required("promise_violations").findValuesAsText("message"))
        .doesNotHaveDuplicates()
        .allMatch(message -> message.matches("mixer-[01]: .*"))
        .anyMatch(message -> message.startsWith("mixer-0: "));
    assertThat(report.required("audit_verified").asBoolean()).isTrue();
  }
}
