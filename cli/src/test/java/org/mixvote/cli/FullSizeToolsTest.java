package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.PortAllocator;
import org.mixvote.rehearsal.cluster.JavaCommand;

/** Runs the tools in benchmarks/ with a driver, a replica and a mixer on loopback. */
@Timeout(600)
class FullSizeToolsTest {
  private static final int HOST_COUNT = 3;
  private static final Path TOOL_DIRECTORY = Path.of("../benchmarks").toAbsolutePath();

  private final List<Process> hosts = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopHosts() throws InterruptedException {
    hosts.forEach(Process::destroy);
    for (Process host : hosts) {
      host.waitFor();
    }
  }

  @Test
  void reportComparesTheAuditedTalliesWithTheWorkload() throws Exception {
    writeLauncher();
    try (PortAllocator ports = new PortAllocator()) {
      runTool(
          0,
          "full_size_plan.py plan 127.0.0.1 127.0.0.1 127.0.0.1 --replica-count 1 --voter-count 200 --first-port "
              + ports.allocatePort());
      for (int index = 0; index < HOST_COUNT; index++) {
        hosts.add(startTool("full_size_host.py run plan " + index + " work"));
      }
      Path log = directory.resolve("work/driver-0/node.log");
      assertThat(hosts.getFirst().waitFor()).as(() -> readText(log)).isZero();
      runTool(0, "full_size_host.py audit plan 2 work");
    }
    for (int index = 0; index < HOST_COUNT; index++) {
      runTool(0, "full_size_host.py collect plan " + index + " work");
    }

    assertThat(directory.resolve("work/driver-0/data/archive")).doesNotExist();
    assertThat(directory.resolve("work/driver-0/data/history.jsonl")).doesNotExist();
    assertThat(runTool(0, "full_size_report.py results"))
        .contains(
            "200 ballots and 1 shuffles",
            "Driver: exact",
            "'counted': 200, 'replaced': 20,",
            "Cold audit on mixer 0: exact",
            "| Last `decrypt` | 2 |");
    Path schedule = directory.resolve("results/driver-0/schedule.json");
    Files.writeString(schedule, readText(schedule).replace("\"yes\": ", "\"yes\": 1"));
    assertThat(runTool(1, "full_size_report.py results"))
        .contains("Driver: FAILED", "mixer 0: FAILED");
  }

  @Test
  void nationalReportComparesBothAuditsWithTheWorkload() throws Exception {
    writeLauncher();
    try (PortAllocator ports = new PortAllocator()) {
      runTool(
          0,
          "national_run.py work --ballot-count 200 --roll-size 250 --first-port "
              + ports.allocatePort());
    }

    assertThat(runTool(0, "national_report.py work"))
        .contains(
            "driver: exact {'counted': 200, 'replaced': 2,", "audit: exact", "| audit by URL |");
    Path expected = directory.resolve("work/expected.json");
    Files.writeString(expected, readText(expected).replace("\"yes\": ", "\"yes\": 1"));
    assertThat(runTool(1, "national_report.py work")).contains("driver: FAILED", "audit: FAILED");
  }

  private void writeLauncher() throws IOException {
    Path launcher = directory.resolve("mixvote");
    Files.writeString(
        launcher,
        JavaCommand.buildCommand(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), Main.class)
            .stream()
            .collect(Collectors.joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  private Process startTool(String command) throws IOException {
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.set(0, TOOL_DIRECTORY.resolve(words.getFirst()).toString());
    words.addAll(0, List.of("python3", "-B"));
    return new ProcessBuilder(words)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .start();
  }

  private String runTool(int expectedStatus, String command) throws Exception {
    Process process = startTool(command);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isEqualTo(expectedStatus);
    return output;
  }

  private static String readText(Path file) {
    return contentOf(file.toFile(), UTF_8);
  }
}
