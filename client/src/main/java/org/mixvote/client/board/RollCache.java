package org.mixvote.client.board;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A follower's copy of the roll. A failure to read or write it only costs a download. */
final class RollCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollCache.class);

  private final Path directory;
  private final Path file;

  RollCache(Path directory) {
    this.directory = directory;
    this.file = directory.resolve("roll.bin");
  }

  Optional<Roll> findRoll(Manifest manifest) {
    if (Files.exists(file)) {
      try {
        Roll roll = Roll.read(file);
        if (roll.getReference().equals(manifest.getRollReference())) {
          return Optional.of(roll);
        }
        LOGGER.warn("{} does not match its hash; the roll is downloaded", file);
      } catch (IOException | MalformedDataException exception) {
        LOGGER.warn("{} is unusable; the roll is downloaded: {}", file, exception.toString());
      }
    }
    return Optional.empty();
  }

  void storeRoll(Roll roll) {
    try {
      Files.createDirectories(directory);
      DurableFiles.deleteTemporaryFiles(file);
      Files.deleteIfExists(file);
      roll.write(file);
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot write {}; the next start downloads the roll: {}", file, exception.toString());
    }
  }
}
