package org.mixvote.trustee.pipeline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.AuthorContexts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers across restarts which shuffles this trustee has found valid. Each is an empty file
 * whose name hashes the statement and the proofs. A lost file costs only another verification.
 */
final class ValidShuffleCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ValidShuffleCache.class);

  private final Optional<Path> directory;

  ValidShuffleCache(Optional<Path> directory) {
    this.directory = directory;
  }

  boolean isValid(ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    return directory.isPresent() && Files.exists(getFile(snapshot, shuffle));
  }

  void recordValidShuffle(ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    if (directory.isEmpty()) {
      return;
    }
    Path file = getFile(snapshot, shuffle);
    try {
      Files.createDirectories(directory.get());
      Files.write(file, new byte[0]);
    } catch (IOException exception) {
      LOGGER.warn("Continuing without the cache file {}: {}", file, exception.toString());
    }
  }

  private Path getFile(ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    TrusteeId author = shuffle.author();
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/valid-shuffle-cache")
            .writeHash(AuthorContexts.computeContext(snapshot.manifest(), author))
            .writeBytes(snapshot.getElectionKey().orElseThrow().toBytes());
    snapshot
        .findCommitment(author)
        .ifPresent(review -> writer.writeHash(review.entry().entryHash()));
    snapshot
        .cascade()
        .orElseThrow()
        .findKeepList(author)
        .ifPresent(blob -> writer.writeHash(blob.reference().id()));
    Hash key = writer.writeHash(shuffle.entryHash()).toHash();
    return directory.orElseThrow().resolve(key.toHex() + ".valid");
  }
}
