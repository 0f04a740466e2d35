package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.rehearsal.cluster.JavaCommand;

class AuditorCommandsTest {
  private ReleaseFixture fixture;
  private String boardOptions;

  @BeforeEach
  void extractArchive(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    boardOptions =
        " ./auditor/archive --election-id "
            + Hash.compute(
                Files.readAllBytes(fixture.resolvePath("auditor/archive/manifest.json")));
  }

  @Test
  void auditComparesBothVersionsOfAPublishedResult() throws IOException {
    fixture
        .runCommand("export result" + boardOptions + " --output-directory ./export")
        .assertSuccess();
    for (String path : List.of("officials/result/result.json", "export/result.json")) {
      String command = "audit" + boardOptions + " --result ./" + path;
      assertThat(fixture.runCommand(command).assertSuccess().output())
          .contains(
              "agrees with the board",
              "REHEARSAL",
              "Should the town build the bridge?",
              "Reissues: 1");

      Path file = fixture.resolvePath(path);
      Files.writeString(file, Files.readString(file).replace("\"count\" : 6", "\"count\" : 7"));
      assertThat(fixture.runCommand(command).output())
          .contains("$.questions[0].choices[0].count is 7, but the board gives 6", "NOT verified");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"board/database/CURRENT", "pinned/node.json", "pinned/manifest.json"})
  void dataDirectoryThatDoesNotOpenIsOneFailedSource(String path) throws IOException {
    Path file = fixture.resolvePath("replica-1/data/" + path);
    assertThat(file).exists();
    Files.write(file, new byte[0]);

    assertThat(fixture.runCommand("audit ./replica-1/data" + boardOptions).assertSuccess().output())
        .contains("no checkpoint from a source: " + fixture.resolvePath("replica-1/data"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "audit --state-file ./auditor/archive/state.json",
        "audit --state-file ./link/0/state.json",
        "archive --output-directory ./auditor/archive/copies/first",
        "export verificatum --output-directory ./auditor/archive/shuffles",
        "export result --output-directory ./auditor/archive/result"
      })
  void outputInsideAnArchiveIsRefused(String command) throws IOException {
    Files.createSymbolicLink(
        fixture.resolvePath("link"), fixture.resolvePath("auditor/archive/tile"));

    fixture.runCommand(command + boardOptions).assertFailure(2, "is inside the archive");

    fixture.runCommand("audit" + boardOptions).assertSuccess();
  }

  @Test
  void missingBlobIsReportedAsAFailedRead() throws IOException {
    for (Path file : Directories.listFiles(fixture.resolvePath("auditor/archive/blob"))) {
      if (!file.toString().contains(fixture.readManifest().getRollReference().id().toHex())) {
        Files.delete(file);
      }
    }

    assertThat(fixture.runCommand("audit" + boardOptions).output())
        .contains("FAILED read: ", "The check files is incomplete", "NOT verified")
        .doesNotContain("FAILED files");
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "tile/0", "tile/entries"})
  void truncatedLogFileIsReportedAsAFailedRead(String path) throws IOException {
    try (Stream<Path> files = Files.walk(fixture.resolvePath("auditor/archive/" + path))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 20));
      }
    }

    assertThat(fixture.runCommand("audit" + boardOptions).output()).contains("FAILED read: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://user:secret@127.0.0.1:1/", "HTTP://127.0.0.1:1/?token=secret"})
  void urlWithASecretIsRefusedAndNotRepeated(String url) throws IOException {
    CommandResult result =
        fixture.runCommand("audit" + boardOptions.replace("./auditor/archive", url));

    result.assertFailure(2, "URL", " has a ");
    assertThat(result.toString()).doesNotContain("secret");
  }

  @Test
  void dataDirectoryWithoutInitIsReadWithACopyOfTheManifest() throws IOException {
    Directories.deleteDirectory(fixture.resolvePath("replica-1/data/pinned"));
    String command = "audit" + boardOptions.replace("auditor/archive", "replica-1/data");

    fixture.runCommand(command).assertFailure(1, "ran without 'init'");
    Files.copy(
        fixture.resolvePath("public/manifest.json"),
        fixture.resolvePath("replica-1/data/manifest.json"));
    fixture.runCommand(command).assertSuccess();
  }

  @Test
  @Timeout(120)
  void dataDirectoryIsReadWithoutAUsableTemporaryDirectory() throws Exception {
    List<String> javaOptions =
        List.of(
            "-Xmx256m",
            "-Djava.io.tmpdir=" + fixture.resolvePath("absent"),
            "-Duser.home=" + fixture.root());
    List<String> command = new ArrayList<>(JavaCommand.buildCommand(javaOptions, Main.class));
    command.addAll(
        List.of(
            "archive",
            fixture.resolvePath("replica-1/data").toString(),
            "--output-directory=" + fixture.resolvePath("copy"),
            "--election-id=" + fixture.readManifest().getElectionId()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void logOnlyBackupIsArchivedOnlyIfAnotherSourceHasItsBlobs() throws IOException {
    fixture
        .runCommand("backup --log-only --data-directory ./replica-1/data --output-directory ./log")
        .assertSuccess();
    long shorterSize =
        archiveSources("./replica-1/voting-data", "full").parseJson().required("log_size").asLong();
    CommandResult fallback = archiveSources("./log ./replica-1/voting-data", "fallback");
    assertThat(fallback.assertSuccess().parseJson().required("log_size").asLong())
        .isEqualTo(shorterSize);
    assertThat(fallback.errors()).contains("is not used, because no source has its files");
    archiveSources("./log", "alone").assertFailure(1, "missing");

    Path blobDirectory = fixture.resolvePath("replica-1/voting-data/blobs");
    Directories.deleteDirectory(blobDirectory);
    Files.move(fixture.resolvePath("replica-1/data/blobs"), blobDirectory);
    CommandResult update = archiveSources("./log ./replica-1/voting-data", "fallback");
    assertThat(update.assertSuccess().parseJson().required("log_size").asLong())
        .isGreaterThan(shorterSize);
  }

  private CommandResult archiveSources(String sources, String outputName) {
    return fixture.runCommand(
        "archive --json --output-directory ./"
            + outputName
            + boardOptions.replace("./auditor/archive", sources));
  }

  @Test
  void entryShowsTheResultThatFixedTheOutcome() {
    long logSize =
        fixture
            .runCommand("audit --json" + boardOptions)
            .parseJson()
            .requiredAt("/facts/outcome_log_size")
            .asLong();
    String command = "entry" + boardOptions + " --log-index ";

    assertThat(fixture.runCommand(command + (logSize - 1)).assertSuccess().output())
        .containsSubsequence(
            "type result, author replica ",
            "Board time: 2027-01-08T09:29:25.603Z",
            "[6,4]",
            "index " + (logSize - 1));
    assertThat(fixture.runCommand(command + "0 --json").parseJson().required("entry_type").asText())
        .isEqualTo("tick");
    fixture.runCommand(command + 279).assertFailure(1, "the log index");
  }
}
