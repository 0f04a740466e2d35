package org.mixvote.client.archive;

import static org.mixvote.audit.archive.ArchiveInventory.hasContent;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.audit.archive.ArchiveInventory;
import org.mixvote.audit.archive.PartialTileFile;
import org.mixvote.audit.source.BlobSequence;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.LogSelection;
import org.mixvote.audit.source.LogTracker;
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
import org.mixvote.tlog.blob.StoredBlob;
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

    /** Reports that the directory has every file of a new checkpoint. */
    default void reportCheckpoint(CertifiedCheckpoint checkpoint) {}
  }

  /** Does the waiting between the updates of a mirror. */
  @FunctionalInterface
  public interface Waiter {
    /** Returns false if no further update must follow. */
    boolean awaitUpdate() throws InterruptedIOException;
  }

  @FunctionalInterface
  private interface WriterAction<T> {
    T callWriter(ArchiveWriter writer) throws IOException;
  }

  private final BoardSource source;
  private final Path directory;
  private final ProgressListener listener;
  private final Manifest manifest;
  private final LogTracker tracker;

  /** The blobs of {@link #copiedCheckpoint}, which this writer has checked. */
  private final Set<BlobReference> copiedBlobs = new LinkedHashSet<>();

  private final Set<PartialTileFile> partialTiles = new LinkedHashSet<>();
  private Optional<CertifiedCheckpoint> copiedCheckpoint = Optional.empty();

  private ArchiveWriter(
      BoardSource source, Path directory, ProgressListener listener, Manifest manifest) {
    this.source = source.withCache(directory);
    this.directory = directory;
    this.listener = listener;
    this.manifest = manifest;
    this.tracker = new LogTracker(this.source, manifest.getLogIdentity(), BoardCopy::isLogOnly);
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
    return callWithWriter(
        source, electionId, directory, listener, writer -> writer.verifyFiles(writer.copyLog()));
  }

  /**
   * Like {@link #writeArchive}, and then adds what the board appends, for as long as {@code waiter}
   * allows. The checkpoint file never names a file that is missing or incomplete. A failed update
   * is reported as a warning and repeated, unless it finds a fork or a foreign file.
   */
  public static void followBoard(
      BoardSource source, Hash electionId, Path directory, ProgressListener listener, Waiter waiter)
      throws IOException {
    callWithWriter(
        source.withPolling(), electionId, directory, listener, writer -> writer.followLog(waiter));
  }

  private static <T> T callWithWriter(
      BoardSource source,
      Hash electionId,
      Path directory,
      ProgressListener listener,
      WriterAction<T> action)
      throws IOException {
    ArchiveWriter writer =
        new ArchiveWriter(source, directory, listener, source.readManifest(electionId));
    writer.claimDirectory();
    // Closing any other channel of the manifest would release the lock.
    try (FileChannel manifestChannel =
        FileChannel.open(directory.resolve(BoardPaths.MANIFEST), StandardOpenOption.WRITE)) {
      if (manifestChannel.tryLock() == null) {
        throw new IOException("another run is writing the archive directory " + directory);
      }
      manifestChannel.force(true);
      DurableFiles.deleteTemporaryFiles(directory.resolve(BoardPaths.CHECKPOINT));
      writer.partialTiles.addAll(writer.listPartialTiles());
      writer.trackEarlierLog();
      return action.callWriter(writer);
    }
  }

  /**
   * The manifest or the checkpoint marks the directory as this election's, whose files may be
   * replaced.
   */
  private void claimDirectory() throws IOException {
    DurableFiles.createDirectories(directory);
    Path file = directory.resolve(BoardPaths.MANIFEST);
    DurableFiles.deleteTemporaryFiles(file);
    if (hasContent(file, manifest.toBytes())) {
      return;
    }
    if (Directories.isEmptyDirectory(directory)) {
      DurableFiles.createFile(file, manifest.toBytes());
    } else if (findEarlierCheckpoint().isPresent()) {
      DurableFiles.writeFile(file, manifest.toBytes());
    } else {
      throw new IOException(
          "the archive directory %s is not empty and lacks the manifest of %s"
              .formatted(directory, manifest));
    }
  }

  /** Only the directory's own tiles can show that a shorter log conflicts with its checkpoint. */
  private void trackEarlierLog() throws IOException {
    Optional<CertifiedCheckpoint> earlier = findEarlierCheckpoint();
    if (earlier.isPresent()) {
      try {
        tracker.addLog(TiledLog.open(BoardSource.openDirectory(directory), earlier.get()));
      } catch (InterruptedIOException interruption) {
        throw interruption;
      } catch (IOException _) {
        // The tiles are damaged. copyLog repairs them from a log that extends the checkpoint.
      }
    }
  }

  private Optional<CertifiedCheckpoint> followLog(Waiter waiter) throws IOException {
    boolean hasVerifiedFiles = false;
    do {
      Optional<TiledLog> log = tryCopyLog();
      if (log.isPresent() && !hasVerifiedFiles) {
        verifyFiles(log.get());
        hasVerifiedFiles = true;
      }
    } while (waiter.awaitUpdate());
    return copiedCheckpoint;
  }

  private Optional<TiledLog> tryCopyLog() throws InterruptedIOException {
    try {
      return Optional.of(copyLog());
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException failure) {
      listener.reportWarning("retrying the update: " + failure.getMessage());
      return Optional.empty();
    }
  }

  /** Brings the directory to the newest checkpoint. It may be repeated after a failure. */
  private TiledLog copyLog() throws IOException {
    LogSelection selection = tracker.selectLog();
    selection.warnings().forEach(listener::reportWarning);
    TiledLog log = selection.log();
    long logSize = log.getCheckpoint().getSize();
    Optional<CertifiedCheckpoint> earlier =
        copiedCheckpoint.isPresent() ? copiedCheckpoint : findEarlierCheckpoint();
    if (earlier.isPresent()) {
      // A conflicting or longer copy must not be overwritten: it may be the only evidence.
      log.requirePrefix(earlier.get());
    }
    if (copiedCheckpoint.filter(copied -> copied.getSize() == logSize).isPresent()) {
      return log;
    }
    requireNoLaterBundle(logSize);
    try (ArchiveFiles files = new ArchiveFiles(directory)) {
      Set<BlobReference> blobs = new LinkedHashSet<>(List.of(manifest.getRollReference()));
      blobs.addAll(writeTiles(log, files));
      blobs.removeAll(copiedBlobs);
      writeBlobs(blobs, files);
      files.syncFiles();
      // This is the commit point: readers ask only for the files of the checkpoint that they have.
      DurableFiles.writeFile(directory.resolve(BoardPaths.CHECKPOINT), formatNote(log));
      copiedBlobs.addAll(blobs);
      copiedCheckpoint = Optional.of(log.getCheckpoint());
      for (PartialTileFile file : List.copyOf(partialTiles)) {
        if (!file.isRetainedAt(logSize)) {
          files.deleteFile(file.path());
          partialTiles.remove(file);
        }
      }
    }
    listener.reportCheckpoint(log.getCheckpoint());
    return log;
  }

  private CertifiedCheckpoint verifyFiles(TiledLog log) throws IOException {
    ArchiveInventory.verifyFiles(directory, log, formatNote(log), copiedBlobs);
    return trimSignatures(log.getCheckpoint());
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

  /** Writes the tiles that cover an entry that is not copied, and returns the entries' blobs. */
  private List<BlobReference> writeTiles(TiledLog log, ArchiveFiles files) throws IOException {
    long logSize = log.getCheckpoint().getSize();
    long copiedEntryCount = copiedCheckpoint.map(CertifiedCheckpoint::getSize).orElse(0L);
    List<PartialTileFile> uncheckedTiles =
        partialTiles.stream()
            .filter(file -> !file.tile().isWithin(copiedEntryCount) && file.isRetainedAt(logSize))
            .toList();
    List<BlobReference> blobs = new ArrayList<>();
    log.scanBundles(
        copiedEntryCount / Tile.FULL_WIDTH,
        (tile, entries) -> {
          writeTile(files, tile, tile.getBundlePath(), EntryBundle.encodeEntries(entries));
          writeTile(
              files, tile, tile.getHashPath(), Tile.encodeHashes(MerkleHash.hashLeaves(entries)));
          entries.forEach(entry -> blobs.addAll(listBlobs(entry)));
          listener.reportProgress("log", tile.getEndIndex(), logSize);
        });
    for (Tile tile : Tile.listTiles(logSize)) {
      if (tile.level() > 0 && !tile.isWithin(copiedEntryCount)) {
        writeTile(files, tile, tile.getHashPath(), Tile.encodeHashes(log.readHashes(tile)));
      }
    }
    for (PartialTileFile file : uncheckedTiles) {
      files.writeFile(file.path(), file.computeContent(log));
    }
    return blobs;
  }

  private void writeTile(ArchiveFiles files, Tile tile, String path, byte[] bytes)
      throws IOException {
    files.writeFile(path, bytes);
    if (tile.width() < Tile.FULL_WIDTH) {
      partialTiles.add(new PartialTileFile(tile, path));
    }
  }

  private byte[] formatNote(TiledLog log) {
    return trimSignatures(log.getCheckpoint()).toNote(manifest.getLogIdentity());
  }

  /** With exactly a quorum of signatures, removing any line invalidates the file. */
  private CertifiedCheckpoint trimSignatures(CertifiedCheckpoint certified) {
    return new CertifiedCheckpoint(
        certified.checkpoint(),
        certified.signatures().subList(0, manifest.getLogIdentity().getQuorumSize()));
  }

  private List<PartialTileFile> listPartialTiles() throws IOException {
    try (Stream<Path> files = Files.walk(Files.createDirectories(directory.resolve("tile")))) {
      return files.flatMap(file -> PartialTileFile.fromFile(directory, file).stream()).toList();
    }
  }

  private Optional<CertifiedCheckpoint> findEarlierCheckpoint() throws IOException {
    LogIdentity identity = manifest.getLogIdentity();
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

  private static List<BlobReference> listBlobs(byte[] entry) {
    return LogEntries.getType(entry) >= LogEntries.FIRST_APPLICATION_TYPE
            && !BallotEntry.isBallot(entry)
            && ElectionEntry.fromEntry(entry) instanceof TrusteeEntry trusteeEntry
        ? trusteeEntry.message().getBlobs().stream().map(StoredBlob::reference).toList()
        : List.of();
  }

  private void writeBlobs(Set<BlobReference> blobs, ArchiveFiles files) throws IOException {
    long totalCount = blobs.stream().mapToLong(BlobReference::getChunkCount).sum();
    long completedCount = 0;
    try (BlobSequence sequence =
        new BlobSequence(source, blobs.stream().map(BlobSequence.Member::ofRecords).toList())) {
      for (BlobReference reference : blobs) {
        Blob blob = sequence.openBlob(reference);
        files.writeFile(
            BoardPaths.getDescriptorPath(reference.id()), blob.getDescriptor().toBytes());
        for (int index = 0; index < reference.getChunkCount(); index++) {
          files.writeFile(BoardPaths.getChunkPath(reference.id(), index), blob.readChunk(index));
          listener.reportProgress("blobs", ++completedCount, totalCount);
        }
      }
    }
  }
}
