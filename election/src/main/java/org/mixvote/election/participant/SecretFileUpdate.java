package org.mixvote.election.participant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.mixvote.common.DurableFiles;

/** Replaces a key file, and undoes a replacement that fails after its rename. */
final class SecretFileUpdate {
  @FunctionalInterface
  interface FileReplacer {
    void replaceFile(Path file, DurableFiles.Content content) throws IOException;
  }

  private SecretFileUpdate() {}

  static void replaceOrRollBack(Path file, DurableFiles.Content content, FileReplacer replacer)
      throws IOException {
    byte[] oldBytes = Files.readAllBytes(file);
    try {
      replacer.replaceFile(file, content);
    } catch (IOException failure) {
      if (hasContent(file, oldBytes)) {
        throw failure;
      }
      try {
        replacer.replaceFile(file, output -> output.write(oldBytes));
      } catch (IOException rollbackFailure) {
        throw new IOException(
            "%s; %s has the %s passphrase now, but may have the other after a power loss: keep both"
                .formatted(failure.getMessage(), file, hasContent(file, oldBytes) ? "old" : "NEW"),
            rollbackFailure);
      }
      throw new IOException(
          "%s; %s keeps the old passphrase".formatted(failure.getMessage(), file), failure);
    }
  }

  private static boolean hasContent(Path file, byte[] bytes) throws IOException {
    return Arrays.equals(Files.readAllBytes(file), bytes);
  }
}
