package org.mixvote.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.cli.ExitStatus;
import org.mixvote.rehearsal.workload.WorkloadReader;
import org.mixvote.testkit.fault.DiskState;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultAction;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.testkit.fault.FaultSchedule;
import org.mixvote.testkit.fault.Trigger;

class ScenarioDefinitionTest {
  static final Path DEFINITIONS = Path.of("scenarios");

  @TempDir Path directory;

  @Test
  void everyDefinitionYieldsAValidWorkload() throws IOException {
    List<Fault> faults = new ArrayList<>();
    for (String name : ScenarioDefinition.listNames(DEFINITIONS)) {
      ScenarioDefinition.readDefinition(DEFINITIONS, name).writeWorkload(directory.resolve(name));
      assertThat(
              WorkloadReader.readWorkload(directory.resolve(name)).getElection().revotingAllowed())
          .isEqualTo(!name.equals("revoting-off"));
      faults.addAll(FaultSchedule.readSchedule(directory.resolve(name)).faults());
    }
    assertThat(faults).map(Fault::action).contains(FaultAction.values());
    assertThat(faults).map(Fault::mode).contains(FaultMode.values());
    assertThat(faults).map(Fault::trigger).contains(Trigger.values());
    assertThat(faults).map(Fault::disk).contains(DiskState.values());
  }

  @Test
  void missingWorkloadIsReportedAsJson() throws IOException {
    StringWriter output = new StringWriter();
    int exitStatus =
        HarnessOptions.createCommandLine(new RunScenarioCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(new StringWriter()))
            .execute("--workload=" + directory, "--data-directory=" + directory.resolve("data"));
    assertThat(exitStatus).isEqualTo(ExitStatus.FAILURE);
    assertThat(new JsonMapper().readTree(output.toString()).path("error").asText())
        .contains("election.json");
  }
}
