package org.mixvote.node.directory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.board.storage.ReadOnlyLog;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.node.backup.BackupSummary;
import org.mixvote.replica.Replica;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.tile.Tile;

/**
 * The board in a replica's data directory or backup, at its last certified checkpoint. Read-only.
 */
public final class StoredBoardCopy implements BoardCopy {
  private final Path directory;
  private final Manifest manifest;
  private final ReadOnlyLog log;
  private final BoardCopy blobs;

  private StoredBoardCopy(Path directory, Manifest manifest, ReadOnlyLog log) {
    this.directory = directory;
    this.manifest = manifest;
    this.log = log;
    this.blobs = new DirectoryCopy(Replica.getBlobDirectory(directory));
  }

  /** Opens {@code directory}: an archive, or a replica's data directory or backup. */
  public static BoardCopy openDirectory(Path directory) throws IOException {
    boolean isPinned = Files.isDirectory(directory.resolve(PinnedNode.DIRECTORY_NAME));
    if (!isPinned && !Files.isDirectory(Replica.getBoardDirectory(directory))) {
      return new DirectoryCopy(directory);
    }
    return new StoredBoardCopy(
        directory,
        isPinned ? readPinnedManifest(directory) : readUnpinnedManifest(directory),
        ReadOnlyLog.open(Replica.getBoardDirectory(directory)));
  }

  private static Manifest readPinnedManifest(Path directory) throws IOException {
    PinnedNode node = PinnedNode.read(directory);
    if (node.toTrustee().isMixer()) {
      throw new IOException(
          "%s belongs to %s, and only replicas store the board"
              .formatted(directory, node.toTrustee()));
    }
    return node.toSettings(directory, Map.of()).readManifest();
  }

  private static Manifest readUnpinnedManifest(Path directory) throws IOException {
    Path file = directory.resolve(BoardPaths.MANIFEST);
    if (Files.notExists(file)) {
      throw new IOException(
          "%s belongs to a replica that ran without 'init', and has no manifest; copy the election's manifest to %s"
              .formatted(directory, file));
    }
    return Manifest.read(file);
  }

  @Override
  public String getLocation(String path) {
    return path + " in " + directory;
  }

  @Override
  public byte[] readBytes(String path, int maximumByteCount) throws IOException {
    if (path.startsWith(BoardPaths.BLOB_PREFIX)) {
      return blobs.readBytes(path.substring(BoardPaths.BLOB_PREFIX.length()), maximumByteCount);
    }
    return switch (path) {
      case BoardPaths.MANIFEST -> manifest.toBytes();
      case BoardPaths.CHECKPOINT -> requireCheckpoint().toNote(manifest.getLogIdentity());
      default -> readTile(path);
    };
  }

  @Override
  public boolean isLogOnly() {
    return BackupSummary.isLogOnlyBackup(directory);
  }

  @Override
  public void close() {
    log.close();
  }

  private byte[] readTile(String path) throws IOException {
    long certifiedSize = requireCheckpoint().getSize();
    if (!Tile.parsePath(path).isWithin(certifiedSize)) {
      throw new IOException(
          "%s: the certified log has only %s entries".formatted(getLocation(path), certifiedSize));
    }
    try {
      return log.readTile(path);
    } catch (UncheckedIOException exception) {
      throw new IOException(getLocation(path) + ": " + exception.getMessage(), exception);
    }
  }

  private CertifiedCheckpoint requireCheckpoint() throws IOException {
    return log.getCertifiedCheckpoint()
        .orElseThrow(() -> new IOException(directory + " holds no certified checkpoint"));
  }
}
