package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.common.OperationLock;

class DepositCommandTest {
  @TempDir Path root;

  private ReleaseFixture fixture;
  private String idOption;
  private Path deposit;

  @BeforeEach
  void extractElection() throws Exception {
    fixture = ReleaseFixture.extractRelease("194d8c7", root);
    idOption = " --election-id " + fixture.readManifest().getElectionId();
    deposit = root.resolve("deposit");
    Path release = Files.createDirectory(root.resolve("release"));
    Directories.copyDirectory(Path.of("../docs"), release.resolve("docs"));
    Directories.copyDirectory(Path.of("../design"), release.resolve("design"));
    Files.copy(Path.of("../LICENSE"), release.resolve("LICENSE"));
    Files.writeString(Files.createDirectory(release.resolve("web")).resolve("verify.mjs"), "// 1");
    Files.writeString(root.resolve("Urkunde-1.pdf"), "signed");
  }

  @Test
  void holdsTheAuditedArchiveAndItsResultUnderOneHash() throws Exception {
    CommandResult result = exportDeposit("./auditor/archive --attach ./Urkunde-1.pdf");

    Path checksums = deposit.resolve("SHA256SUMS");
    assertThat(result.assertSuccess().getText("deposit_hash"))
        .isEqualTo(Hash.compute(Files.readAllBytes(checksums)).toHex());
    assertThat(Directories.listFiles(deposit))
        .hasSize(Files.readAllLines(checksums).size() + 1)
        .hasSize(result.parseJson().required("file_count").intValue())
        .map(file -> deposit.relativize(file).toString())
        .contains(
            "verify.mjs",
            "result/certificate-en.html",
            "docs/specification/shuffle.md",
            "design/trustees.md",
            "attachments/Urkunde-1.pdf")
        .doesNotContain("INCOMPLETE");
    assertThat(deposit.resolve("README.txt"))
        .content(UTF_8)
        .contains("node verify.mjs archive" + idOption)
        .doesNotContain("{", "Warning");
    fixture
        .runCommand("audit ./deposit/archive --result ./deposit/result/result.json" + idOption)
        .assertSuccess();
    assertThat(checkChecksums()).isZero();
    Files.writeString(deposit.resolve("result/certificate-en.html"), "another result");
    assertThat(checkChecksums()).isNotZero();
  }

  @Test
  void staysIncompleteUntilTheBoardIsFinalAndThenResumes() throws Exception {
    exportDeposit("./replica-1/voting-data").assertFailure(1, "result.unverified");
    assertThat(deposit.resolve("INCOMPLETE")).exists();
    assertThat(deposit.resolve("SHA256SUMS")).doesNotExist();
    try (var _ = OperationLock.acquireLock(deposit.resolve("INCOMPLETE"), "export")) {
      exportDeposit("./auditor/archive").assertFailure(1, "another export of");
    }
    Files.writeString(Files.createDirectory(deposit.resolve("result")).resolve("partial"), "");

    String hash = exportDeposit("./auditor/archive").assertSuccess().getText("deposit_hash");

    assertThat(deposit.resolve("result/partial")).doesNotExist();
    assertThat(checkChecksums()).isZero();
    exportDeposit("./auditor/archive").assertFailure(1, "neither empty nor an incomplete deposit");
    assertThat(Hash.compute(Files.readAllBytes(deposit.resolve("SHA256SUMS"))).toHex())
        .isEqualTo(hash);
  }

  @Test
  void keepsAnotherDirectoryThatHasAFileOfTheMarkersName() throws IOException {
    Path notes = Files.createDirectories(deposit.resolve("docs")).resolve("notes.txt");
    Files.writeString(notes, "notes");
    Files.writeString(deposit.resolve("INCOMPLETE"), "");

    exportDeposit("./auditor/archive").assertFailure(1, "neither empty nor an incomplete deposit");

    assertThat(notes).hasContent("notes");
  }

  @Test
  void refusesMissingAndConflictingSourcesBeforeWriting() throws IOException {
    exportDeposit("./auditor/archive --attach ./absent").assertFailure(1, "absent: no such file");
    exportDeposit("./auditor/archive --attach ./release").assertFailure(1, "is a directory");
    exportDeposit("./auditor/archive --attach ./mixer-0/secret.key")
        .assertFailure(1, "is a key file");
    Files.writeString(root.resolve("release/Urkunde-1.pdf"), "other");
    exportDeposit("./auditor/archive --attach ./Urkunde-1.pdf --attach ./release/Urkunde-1.pdf")
        .assertFailure(1, "would both be attachments/Urkunde-1.pdf");
    Files.delete(root.resolve("release/web/verify.mjs"));
    exportDeposit("./auditor/archive").assertFailure(1, "verify.mjs: no such file");
    assertThat(deposit).doesNotExist();
  }

  private CommandResult exportDeposit(String arguments) {
    return fixture.runCommand(
        "export deposit %s --output-directory ./deposit --release-directory ./release --json%s"
            .formatted(arguments, idOption));
  }

  private int checkChecksums() throws IOException, InterruptedException {
    return new ProcessBuilder("sha256sum", "--check", "--status", "SHA256SUMS")
        .directory(deposit.toFile())
        .start()
        .waitFor();
  }
}
