package org.mixvote.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.rehearsal.control.Progress;

/** Runs one scenario on real processes. Each has its own subclass, so that they run in parallel. */
abstract class ScenarioProcessTest {
  private final String name;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  ScenarioProcessTest(String name) {
    this.name = name;
  }

  @Test
  void scenarioMeetsItsExpectations() throws Exception {
    ScenarioDefinition definition =
        ScenarioDefinition.readDefinition(ScenarioDefinitionTest.DEFINITIONS, name);
    assertThat(definition.runAndCheck(directory, new Progress(System.err::println)))
        .as("failures of the run in %s", directory)
        .isEmpty();
  }
}
