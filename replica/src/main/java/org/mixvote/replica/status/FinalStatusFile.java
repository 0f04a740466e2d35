package org.mixvote.replica.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.mixvote.client.status.SignedStatus;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signed status with the outcome, on disk. Its signers may never run again, and any static host
 * can serve a copy.
 */
record FinalStatusFile(Path dataDirectory, LogIdentity identity) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FinalStatusFile.class);

  /** A damaged file is ignored, so that the signatures are collected again. */
  Optional<SignedStatus> readStatus() {
    try {
      SignedStatus signed = SignedStatus.fromJson(Files.readAllBytes(getFile()));
      CheckpointVerifier verifier = new CheckpointVerifier(identity);
      for (String text : Objects.requireNonNullElse(signed.outcomeReceipts(), List.<String>of())) {
        Receipt.parseText(identity, text.getBytes(UTF_8)).verify(verifier);
      }
      return signed
          .verifyStatus(identity)
          .filter(status -> status.result() != null && signed.outcomeReceipts() != null)
          .map(_ -> signed);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | MalformedDataException | VerificationException failure) {
      LOGGER.warn("ignoring {}: {}", getFile(), failure.getMessage());
      return Optional.empty();
    }
  }

  /** Returns whether the file is durable. A full disk must not withhold the result. */
  boolean tryWriteStatus(SignedStatus signed) {
    try {
      DurableFiles.writeFile(getFile(), Json.encode(signed));
      return true;
    } catch (IOException failure) {
      LOGGER.warn("cannot write {}: {}", getFile(), failure.getMessage());
      return false;
    }
  }

  private Path getFile() {
    return dataDirectory.resolve("final-status.json");
  }
}
