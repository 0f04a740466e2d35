package org.mixvote.election.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderMismatchException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.common.DurableFiles;

class SecretFileUpdateTest {
  enum Fault {
    NONE,
    BEFORE_RENAME,
    AFTER_RENAME
  }

  @Test
  void fileIsUnchangedIfItsOwnerCannotBeSet(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "old");

    assertThatThrownBy(
            () ->
                DurableFiles.replaceSecretFile(
                    file, output -> output.write(1), () -> "foreign user"))
        .isInstanceOf(ProviderMismatchException.class);

    assertThat(file).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("key");
  }

  @ParameterizedTest
  @CsvSource({
    "BEFORE_RENAME, NONE, old, fsync failed",
    "AFTER_RENAME, NONE, old, keeps the old passphrase",
    "AFTER_RENAME, AFTER_RENAME, old, has the old passphrase now",
    "AFTER_RENAME, BEFORE_RENAME, new, has the NEW passphrase now"
  })
  void failedReplacementIsUndoneOrReported(
      Fault writeFault,
      Fault rollbackFault,
      String expectedContent,
      String expectedMessage,
      @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "old");
    Iterator<Fault> faults = List.of(writeFault, rollbackFault).iterator();
    SecretFileUpdate.FileReplacer replacer =
        (target, content) -> {
          Fault fault = faults.next();
          if (fault != Fault.BEFORE_RENAME) {
            DurableFiles.replaceSecretFile(target, content);
          }
          if (fault != Fault.NONE) {
            throw new IOException("fsync failed");
          }
        };

    assertThatIOException()
        .isThrownBy(
            () ->
                SecretFileUpdate.replaceOrRollBack(
                    file, output -> output.write("new".getBytes(UTF_8)), replacer))
        .withMessageContaining(expectedMessage);
    assertThat(file).hasContent(expectedContent);
  }
}
