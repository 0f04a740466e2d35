package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.rehearsal.cluster.JavaCommand;

class UsageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      dmeo                          | Unmatched argument
      replica                       | Missing required subcommand
      election                      | check-voters
      keygen --name Z\uFFFDrich     | is not UTF-8
      demo --replicas 6             | --replicas is 6, expected 3f + 1
      demo --voters 0               | --voters is 0, expected 1 to
      demo --mixers many            | 'many' is not an int
      audit archive                 | --election-id
      audit archive --election-id 1 | 64 hexadecimal digits
      """)
  void exitsWithTwoOnWrongUsage(String command, String expected) {
    assertThat(runCommand(command).assertFailure(2, expected).output()).isEmpty();
  }

  @Test
  void printsHelpAtEveryLevel() {
    assertThat(runCommand("--help").assertSuccess().output()).contains("demo", "vote", "audit");
    assertThat(runCommand("replica run -h").assertSuccess().output()).contains("--roll");
  }

  @Test
  void reportsAFailureAsOneLineAndOneJsonObject() {
    CommandResult result =
        runCommand("rehearse --json --workload ? --data-directory ?", directory, directory)
            .assertFailure(1, "election.json: no such file");
    assertThat(result.errors()).isEqualTo("error: " + result.getText("error") + "\n");
  }

  @Test
  void leavesAUsedDataDirectoryUntouched() throws IOException {
    Path file = Files.writeString(directory.resolve("manifest.json"), "original");
    runCommand("demo --data-directory ?", directory).assertFailure(1, "is not empty");
    assertThat(file).hasContent("original");
  }

  @Test
  void appliesTheTimeoutToTheManifestDownload() throws IOException {
    try (ServerSocket silentServer = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      runCommand(
              "status --timeout 1 --replica ? --election-id ?",
              "http://127.0.0.1:" + silentServer.getLocalPort(),
              "0".repeat(64))
          .assertFailure(1, "no verified answer within 1000 ms");
    }
  }

  /** Only a new process initializes Vert.x, which replaces {@code System.err} meanwhile. */
  @ParameterizedTest
  @ValueSource(strings = {"status", "vote"})
  void printsErrorsWhileLibrariesArePreloaded(String commandName) throws Exception {
    List<String> command =
        new ArrayList<>(
            JavaCommand.buildCommand(List.of("-Xmx64m", "-XX:TieredStopAtLevel=1"), Main.class));
    command.add(commandName);
    Process process = new ProcessBuilder(command).start();
    assertThat(process.errorReader().readAllAsString())
        .contains("(see 'mixvote " + commandName + " --help')");
    assertThat(process.waitFor()).isEqualTo(ExitStatus.WRONG_USAGE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      election show ?                     | other.json | the file must be a manifest
      election preview ?                  | other.json | the file must be a draft
      key check --key key --identity ?    | other.json | the file must be an identity file
      election show ?                     | .          | is a directory, expected a file
      registrar find 7 --data-directory ? | absent     | run 'registrar import' first
      """)
  void namesTheExpectedKindOfFile(String command, String fileName, String expected)
      throws IOException {
    Files.writeString(directory.resolve("other.json"), "{\"format_version\": 1}");
    Path file = directory.resolve(fileName);
    runCommand(command, file).assertFailure(1, file.toString(), expected);
  }

  @Test
  void replacesAnEarlierReportButNoOtherFile() throws IOException {
    String rows = "AHV-Nr,name,address\n1,Anna Meier,Weg 1\n2,,Weg 2\n";
    Path list = Files.writeString(directory.resolve("voters.csv"), rows);
    Path report = directory.resolve("report.csv");
    String command = "election check-voters ? --report ?";
    runCommand(command, list, report).assertFailure(1, "--column FIELD=HEADER");
    command += " --column id=AHV-Nr";
    runCommand(command, list, report).assertFailure(1, "pass --expect-rejected 1");
    command += " --expect-rejected 1";
    runCommand(command, list, report).assertSuccess();
    runCommand(command, list, list).assertFailure(1, "already exists");
    assertThat(list).hasContent(rows);
  }
}
