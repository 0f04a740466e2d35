package org.mixvote.node.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.mixvote.board.storage.BoardSnapshots;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.replica.Replica;

/** Checks a node's files against the manifest, and pins them in its data directory. */
public final class NodeInitializer {
  private NodeInitializer() {}

  /** Pins the election of a replica that has never run in it, and creates its board. */
  public static TrusteeId initializeReplica(
      NodeSettings settings, Manifest manifest, KeyFile key, Instant now) throws IOException {
    PinnedNode.requireSameOwner(settings, manifest.requireTrustee(key));
    requireNewBoard(settings.dataDirectory(), manifest, now);
    TrusteeId self = pinElection(settings, manifest, key);
    Replica.initialize(settings.dataDirectory(), manifest, key);
    return self;
  }

  /** Pins the election of a mixer, or of a replica that must catch up before it votes. */
  public static TrusteeId pinElection(NodeSettings settings, Manifest manifest, KeyFile key)
      throws IOException {
    TrusteeId self = manifest.requireTrustee(key);
    settings.files().forEach(NodeInitializer::requireRereadableFile);
    checkFiles(settings, manifest, self);
    PinnedNode.pinNode(settings, self);
    return self;
  }

  /** Reads every file but the key as {@code run} does. */
  public static void checkFiles(NodeSettings settings, Manifest manifest, TrusteeId self)
      throws IOException {
    settings.readAddresses(manifest);
    if (!self.isMixer()) {
      settings.verifyRoll(manifest);
    }
    settings.readVotingPage();
    if (settings.findCertificate().isPresent()) {
      settings.findCertificate().get().readChain();
    }
  }

  private static void requireRereadableFile(NodeFile kind, Path file) {
    if (!kind.isSuppliedAtStart()
        && Files.exists(file)
        && !Files.isDirectory(file)
        && !PinnedNode.isRereadable(file)) {
      throw new MalformedDataException(
          "%s is the pipe or device %s, expected a regular file"
              .formatted(kind.getOptionName(), file));
    }
  }

  private static void requireNewBoard(Path dataDirectory, Manifest manifest, Instant now)
      throws IOException {
    if (BoardSnapshots.hasDatabase(Replica.getBoardDirectory(dataDirectory))) {
      throw new IOException(
          dataDirectory
              + " already holds a board. If it is this election's, --replacement-disk pins the files again and keeps it; another election needs an empty directory");
    }
    // A fork of a board that has shuffled would make trustees reuse their secrets.
    if (!now.isBefore(manifest.getClosingTime().toInstant())) {
      throw new IOException(
          "the closing time "
              + manifest.getClosingTime()
              + " has passed: give --replacement-disk to join the existing board, or use a new manifest");
    }
  }
}
