package org.mixvote.client.archive;

import static java.util.Objects.requireNonNull;
import static org.mixvote.audit.archive.ArchiveInventory.hasContent;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.audit.archive.ArchiveInventory;
import org.mixvote.audit.archive.PartialTileFile;
import org.mixvote.audit.source.LogSelection;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/** Copies a board into plain files that an audit can read and any static web server can serve. */
public final class ArchiveWriter {
  /** Observes a download, in entries for the stage {@code log} and chunks for {@code blobs}. */
  @FunctionalInterface
  public interface ProgressListener {
    void reportProgress(String stage, long completedCount, long totalCount);

    /** Reports a source or a larger checkpoint that the archive does not reflect. */
    default void reportWarning(String warning) {}
  }

  private final BoardSource source;
  private final Path directory;
  private final ProgressListener listener;
  private final Set<BlobReference> blobs = new LinkedHashSet<>();

  private ArchiveWriter(BoardSource source, Path directory, ProgressListener listener) {
    this.source = source.withCache(directory);
    this.directory = directory;
    this.listener = listener;
  }

  public static CertifiedCheckpoint writeArchive(
      BoardSource source, Hash electionId, Path directory) throws IOException {
    return writeArchive(source, electionId, directory, (_, _, _) -> {});
  }

  /**
   * Writes the board at its newest checkpoint into {@code directory}, which must be missing, empty
   * or an earlier, possibly incomplete copy of the same log. Only missing and damaged files are
   * downloaded. Every file is checked against its hash, but the election is not audited. The
   * checkpoint file is written last, so an interrupted first copy is never a valid archive.
   */
  public static CertifiedCheckpoint writeArchive(
      BoardSource source, Hash electionId, Path directory, ProgressListener listener)
      throws IOException {
    Manifest manifest = source.readManifest(electionId);
    ArchiveWriter writer = new ArchiveWriter(source, directory, listener);
    writer.claimDirectory(manifest);
    // Closing any other channel of the manifest would release the lock.
    try (FileChannel manifestChannel =
        FileChannel.open(directory.resolve(BoardPaths.MANIFEST), StandardOpenOption.WRITE)) {
      if (manifestChannel.tryLock() == null) {
        throw new IOException("another run is writing the archive directory " + directory);
      }
      manifestChannel.force(true);
      return writer.writeBoard(manifest);
    }
  }

  /**
   * The manifest or the checkpoint marks the directory as this election's, whose files may be
   * replaced.
   */
  private void claimDirectory(Manifest manifest) throws IOException {
    DurableFiles.createDirectories(directory);
    Path file = directory.resolve(BoardPaths.MANIFEST);
    DurableFiles.deleteTemporaryFiles(file);
    if (hasContent(file, manifest.toBytes())) {
      return;
    }
    if (Directories.isEmptyDirectory(directory)) {
      DurableFiles.createFile(file, manifest.toBytes());
    } else if (findEarlierCheckpoint(manifest.getLogIdentity()).isPresent()) {
      DurableFiles.writeFile(file, manifest.toBytes());
    } else {
      throw new IOException(
          "the archive directory %s is not empty and lacks the manifest of %s"
              .formatted(directory, manifest));
    }
  }

  private CertifiedCheckpoint writeBoard(Manifest manifest) throws IOException {
    LogIdentity identity = manifest.getLogIdentity();
    DurableFiles.deleteTemporaryFiles(directory.resolve(BoardPaths.CHECKPOINT));
    LogSelection selection = source.selectLogWithBlobs(identity);
    selection.warnings().forEach(listener::reportWarning);
    TiledLog log = selection.log();
    long logSize = log.getCheckpoint().getSize();
    Optional<CertifiedCheckpoint> earlier = findEarlierCheckpoint(identity);
    if (earlier.isPresent()) {
      // A conflicting or longer copy must not be overwritten: it may be the only evidence.
      log.requirePrefix(earlier.get());
    }
    requireNoLaterBundle(logSize);
    blobs.add(manifest.getRollReference());
    writeTiles(log);
    List<PartialTileFile> partialTiles = listPartialTiles();
    for (PartialTileFile file : partialTiles) {
      if (file.isRetainedAt(logSize)) {
        writeFile(file.path(), file.computeContent(log));
      }
    }
    writeBlobs();
    DurableFiles.syncTree(directory.resolve("tile"));
    DurableFiles.syncTree(directory.resolve(BoardPaths.BLOB_PREFIX));
    DurableFiles.syncDirectory(directory);
    CertifiedCheckpoint checkpoint = writeCheckpoint(identity, log.getCheckpoint());
    for (PartialTileFile file : partialTiles) {
      if (!file.isRetainedAt(logSize)) {
        Files.delete(directory.resolve(file.path()));
      }
    }
    ArchiveInventory.verifyFiles(directory, log, checkpoint.toNote(identity), blobs);
    return checkpoint;
  }

  /** Without its checkpoint file, only its bundles show that the earlier copy is longer. */
  private void requireNoLaterBundle(long logSize) throws IOException {
    long index = logSize / Tile.FULL_WIDTH;
    Tile tile = Tile.of(0, index, (index + 1) * Tile.FULL_WIDTH);
    if (Files.exists(directory.resolve(tile.getBundlePath()))) {
      throw new IOException(
          "the archive directory %s holds part of a longer log than the sources' %s entries; give a source with at least %s, or another directory"
              .formatted(directory, logSize, tile.getEndIndex()));
    }
  }

  private void writeTiles(TiledLog log) throws IOException {
    long logSize = log.getCheckpoint().getSize();
    log.scanBundles(
        0,
        (tile, entries) -> {
          writeBundle(tile, entries);
          listener.reportProgress("log", tile.getEndIndex(), logSize);
        });
    for (Tile tile : Tile.listTiles(logSize)) {
      if (tile.level() > 0) {
        writeFile(tile.getHashPath(), Tile.encodeHashes(log.readHashes(tile)));
      }
    }
  }

  private CertifiedCheckpoint writeCheckpoint(LogIdentity identity, CertifiedCheckpoint certified)
      throws IOException {
    // With exactly a quorum of signatures, removing any line invalidates the file.
    CertifiedCheckpoint checkpoint =
        new CertifiedCheckpoint(
            certified.checkpoint(), certified.signatures().subList(0, identity.getQuorumSize()));
    DurableFiles.writeFile(directory.resolve(BoardPaths.CHECKPOINT), checkpoint.toNote(identity));
    return checkpoint;
  }

  private List<PartialTileFile> listPartialTiles() throws IOException {
    try (Stream<Path> files = Files.walk(Files.createDirectories(directory.resolve("tile")))) {
      return files.flatMap(file -> PartialTileFile.fromFile(directory, file).stream()).toList();
    }
  }

  private Optional<CertifiedCheckpoint> findEarlierCheckpoint(LogIdentity identity)
      throws IOException {
    try {
      CertifiedCheckpoint checkpoint =
          DocumentFiles.readDocument(
              directory.resolve(BoardPaths.CHECKPOINT),
              bytes -> CertifiedCheckpoint.parseNote(identity, bytes));
      checkpoint.verify(identity);
      return Optional.of(checkpoint);
    } catch (NoSuchFileException | MalformedDataException | VerificationException _) {
      return Optional.empty();
    }
  }

  private void writeBundle(Tile tile, List<byte[]> entries) throws IOException {
    writeFile(tile.getBundlePath(), EntryBundle.encodeEntries(entries));
    writeFile(tile.getHashPath(), Tile.encodeHashes(MerkleHash.hashLeaves(entries)));
    for (byte[] entry : entries) {
      if (LogEntries.getType(entry) >= LogEntries.FIRST_APPLICATION_TYPE
          && !BallotEntry.isBallot(entry)
          && ElectionEntry.fromEntry(entry) instanceof TrusteeEntry trusteeEntry) {
        trusteeEntry.message().getBlobs().forEach(blob -> blobs.add(blob.reference()));
      }
    }
  }

  private void writeBlobs() throws IOException {
    long totalCount = blobs.stream().mapToLong(BlobReference::getChunkCount).sum();
    long completedCount = 0;
    for (BlobReference reference : blobs) {
      Blob blob = source.openBlob(reference);
      writeFile(BoardPaths.getDescriptorPath(reference.id()), blob.getDescriptor().toBytes());
      for (int index = 0; index < reference.getChunkCount(); index++) {
        writeFile(BoardPaths.getChunkPath(reference.id(), index), blob.readChunk(index));
        listener.reportProgress("blobs", ++completedCount, totalCount);
      }
    }
  }

  private void writeFile(String path, byte[] bytes) throws IOException {
    Path file = directory.resolve(path).toAbsolutePath();
    if (!hasContent(file, bytes)) {
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.write(file, bytes);
    }
  }
}
