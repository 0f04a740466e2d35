package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.DurableFiles;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import picocli.CommandLine;

class KeyCommandTest {
  @TempDir Path directory;
  private Path key;
  private Path identity;
  private Path passphrase;

  @BeforeEach
  void nameFiles() throws IOException {
    key = directory.resolve("secret.key");
    identity = directory.resolve("identity.json");
    passphrase = writePassphrase("first", "the first passphrase");
  }

  @Test
  void passphraseChangesKeepTheKeysAndThePermissions() throws IOException {
    Path second = writePassphrase("second", "the second passphrase");
    runCommand(
            "keygen --role mixer --name a --key ? --identity ? --passphrase-file ?",
            key,
            identity,
            passphrase)
        .assertSuccess();
    runCommand("key check --key ? --identity ?", key, identity)
        .assertFailure(2, "is encrypted", "--passphrase-file");

    String change = "key passphrase --key ? --passphrase-file ? --new-passphrase-file ?";
    runCommand(change, key, passphrase, writePassphrase("short", "elevenchars"))
        .assertFailure(1, "fewer than 12");
    runCommand(change, key, passphrase, second).assertSuccess();
    runCommand(change, key, passphrase, second).assertFailure(1, "the passphrase is wrong");

    runCommand("key passphrase --key ? --passphrase-file ? --remove", key, second).assertSuccess();
    runCommand("key check --key ? --identity ?", key, identity).assertSuccess();
  }

  @Test
  void onlyOneOfTwoConcurrentChangesSucceeds() throws Exception {
    runCommand(
            "keygen --role mixer --name a --key ? --identity ? --passphrase-file ?",
            key,
            identity,
            passphrase)
        .assertSuccess();
    Path second = writePassphrase("second", "the second passphrase");
    Callable<Integer> change =
        () ->
            runCommand(
                    "key passphrase --key ? --passphrase-file ? --new-passphrase-file ?",
                    key,
                    passphrase,
                    second)
                .exitStatus();

    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      assertThat(executor.invokeAll(List.of(change, change)))
          .extracting(Future::resultNow)
          .containsExactlyInAnyOrder(0, 1);
    }
  }

  @Test
  void secretFilesThatOthersCanReadAreRefusedWithTheFix() throws IOException {
    runCommand("keygen --role mixer --name a --key ? --identity ?", key, identity).assertSuccess();
    for (Path file : List.of(passphrase, key)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
      runCommand("key passphrase --key ? --new-passphrase-file ?", key, passphrase)
          .assertFailure(1, "chmod 600 " + file);
    }
  }

  @Test
  void backupWithOneAlteredDigitFailsTheCheck() throws IOException {
    TestElection election = new TestElection(1, 1, 2);
    Path manifest = directory.resolve("manifest.json");
    election.getManifest().write(manifest);
    KeyFile mixerKey = election.getKey(TrusteeId.ofMixer(0));
    mixerKey.write(key);
    String check =
        "key check --key ? --manifest ? --election-id " + election.getManifest().getElectionId();
    runCommand(check, key, manifest).assertSuccess();

    String seed = HexFormat.of().formatHex(mixerKey.getSeed().exposeBytes());
    Files.writeString(
        key,
        Files.readString(key)
            .replace(seed, (seed.startsWith("0") ? "1" : "0") + seed.substring(1)));
    assertThat(runCommand(check, key, manifest).assertFailure(1, "is not in " + manifest).errors())
        .doesNotContain(seed.substring(1));
  }

  @Test
  void noOptionOfAnyCommandTakesASecretAsItsValue() {
    assertThat(
            streamOptions(Main.createCommandLine(CommandResult.FIXED_CLOCK))
                .filter(
                    option ->
                        option.longestName().matches(".*(key|passphrase|password|secret|codes).*")))
        .isNotEmpty()
        .allSatisfy(
            option ->
                assertThat(option.auxiliaryTypes())
                    .as(option.longestName())
                    .isSubsetOf(Path.class, boolean.class));
  }

  private static Stream<CommandLine.Model.OptionSpec> streamOptions(CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().options().stream(),
        command.getSubcommands().values().stream().flatMap(KeyCommandTest::streamOptions));
  }

  private Path writePassphrase(String name, String text) throws IOException {
    DurableFiles.createSecretFile(
        directory.resolve(name), output -> output.write(text.getBytes(UTF_8)));
    return directory.resolve(name);
  }
}
