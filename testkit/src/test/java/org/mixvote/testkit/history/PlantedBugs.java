package org.mixvote.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** Compiles bugs into copies of a proof's classes, and runs every node and the audit with those. */
record PlantedBugs(Path directory, String packageName, int manifestVersion) {
  /** The pause makes mixer 0 shuffle first. Otherwise both of its leases have the same input. */
  static final String SECOND_INPUT_FAULTS =
      """
            {"phase": "voting", "time_ms": 0, "role": "mixer", "index": 1, "action": "pause",
             "duration_ms": 15000},
            {"phase": "mixing", "role": "mixer", "index": 0, "action": "kill",
             "trigger": "before_publish"},
            {"phase": "mixing", "role": "mixer", "index": 0, "action": "restart",
             "disk": "intact", "delay_after_kill_ms": 30000}
            """;

  private static final Path SOURCES = Path.of("../crypto/src/main/java/org/mixvote/crypto");

  JsonNode runScenario(String faults) throws Exception {
    RecordedRuns.recordRun(
        directory,
        "{\"manifest_version\": %s, \"replica_count\": 1, \"mixer_count\": 2, \"faults\": [%s]}"
            .formatted(manifestVersion, faults));
    return new JsonMapper().readTree(directory.resolve("report.json").toFile());
  }

  void plantBug(String className, String pattern, String replacement) throws IOException {
    String source = Files.readString(SOURCES.resolve(packageName).resolve(className + ".java"));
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
