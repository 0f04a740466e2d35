package org.mixvote.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles a bug into a copy of one class, and runs every node and the audit with that copy. */
class PlantedProofBugTest {
  private static final Path SOURCES = Path.of("../crypto/src/main/java/org/mixvote/crypto/shuffle");

  @TempDir Path directory;

  @Test
  void catchesSkippedVerificationEquation() throws Exception {
    plantBug(
        "Equation",
        "void requireEqual\\([^)]*\\) \\{",
        "$0 if (this == CCPOS_SECOND_POINTS) return;");
    // Mixer 0 alters a plaintext before it computes its proof, so the other equations hold.
    plantBug(
        "ShuffleProver",
        "output = factors.computeOutput\\(.*\\);",
        """
        $0 if (System.getProperty("sun.java.command").contains(" mixer 0 "))
          output.second().set(0, Point.GENERATOR);
        """);

    JsonNode report = runScenario("");

    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsOnly("invalid_shuffle_accepted", "tally_differs_from_votes");
    assertThat(report.toString()).contains("by mixer-0 (ccpos.second_points)");
    assertThat(report.required("audit_verified").asBoolean()).isFalse();
    assertThat(report + Files.readString(directory.resolve("progress.log")))
        .contains("batch.disagreement");
  }

  @Test
  void catchesFactorsReusedOnSecondInput() throws Exception {
    plantBug("ShuffleFactors", "writeUint32\\(generation\\)", "writeUint32(0)");

    // The pause makes mixer 0 shuffle first. Otherwise both of its leases have the same input.
    JsonNode report =
        runScenario(
            """
            {"phase": "voting", "time_ms": 0, "role": "mixer", "index": 1, "action": "pause",
             "duration_ms": 15000},
            {"phase": "mixing", "role": "mixer", "index": 0, "action": "kill",
             "trigger": "before_publish"},
            {"phase": "mixing", "role": "mixer", "index": 0, "action": "restart",
             "disk": "intact", "delay_after_kill_ms": 30000}
            """);

    assertThat(report.required("promise_violations").findValuesAsText("check"))
        .containsExactly("factors_reused");
    assertThat(report.required("audit_verified").asBoolean()).isTrue();
  }

  private JsonNode runScenario(String faults) throws Exception {
    RecordedRuns.recordRun(
        directory,
        "{\"manifest_version\": 3, \"replica_count\": 1, \"mixer_count\": 2, \"faults\": ["
            + faults
            + "]}");
    return new JsonMapper().readTree(directory.resolve("report.json").toFile());
  }

  private void plantBug(String className, String pattern, String replacement) throws IOException {
    String source = Files.readString(SOURCES.resolve(className + ".java"));
    assertThat(source).containsPattern(pattern);
    Path copy = directory.resolve(className + ".java");
    Files.writeString(copy, source.replaceFirst(pattern, replacement));
    String classDirectory = directory.resolve("classes").toString();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", classDirectory, copy.toString()))
        .isZero();
  }
}
