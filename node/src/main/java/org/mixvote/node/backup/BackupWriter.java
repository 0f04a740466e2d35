package org.mixvote.node.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.mixvote.board.Board;
import org.mixvote.board.storage.BoardSnapshots;
import org.mixvote.board.storage.DirectoryInUseException;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.OperationLock;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.node.AdminClient;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.replica.PendingOrders;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaAdmin;
import org.mixvote.trustee.storage.TrusteeDirectory;

/**
 * Copies a running or stopped node's data, without its secrets and caches. The log is copied from a
 * snapshot; blob files are immutable, and are listed after that snapshot.
 */
public final class BackupWriter {
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  /** A blob is logged once a quorum has it, so a running replica can briefly lack the newest. */
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(60);

  /** For the database's native library, and the tables that opening it flushes. */
  private static final long MINIMUM_FREE_BYTE_COUNT = 1L << 30;

  /** Matches every path that a node writes. Other files are left by editors and file systems. */
  private static final Pattern OWN_PATH = Pattern.compile("(\\w[\\w.-]*/)*\\w[\\w.-]*");

  private final Path dataDirectory;
  private final PinnedNode node;
  private final boolean includesBlobs;
  private final Map<String, Checksums.Source> sourcesByPath = new TreeMap<>();
  private final Clock clock;
  private long byteCount;
  private boolean isReplicaRunning;
  private int missingBlobCount;

  private BackupWriter(Path dataDirectory, PinnedNode node, boolean includesBlobs, Clock clock) {
    this.clock = clock;
    this.dataDirectory = dataDirectory;
    this.node = node;
    this.includesBlobs = includesBlobs;
  }

  /** Writes a backup, which is complete once it has its checksums file. */
  public static BackupSummary writeBackup(
      Path dataDirectory, Path outputDirectory, boolean includesBlobs, Clock clock)
      throws IOException {
    PinnedNode node = PinnedNode.read(dataDirectory);
    if (Files.exists(outputDirectory) && !Directories.isEmptyDirectory(outputDirectory)) {
      throw new FileAlreadyExistsException(outputDirectory.toString());
    }
    boolean isMixer = node.toTrustee().isMixer();
    BackupWriter writer = new BackupWriter(dataDirectory, node, includesBlobs && !isMixer, clock);
    NodeSettings settings = node.toSettings(dataDirectory, Map.of());
    Manifest manifest = settings.readManifest();
    if (!isMixer) {
      settings.verifyRoll(manifest);
    }
    for (String path : node.listStoredPaths()) {
      Path file = dataDirectory.resolve(path);
      writer.addFile(path, file, Files.size(file));
    }
    for (String name : TrusteeDirectory.DURABLE_NAMES) {
      writer.addFiles(
          (isMixer ? dataDirectory : Replica.getTrusteeDirectory(dataDirectory)).resolve(name));
    }
    return isMixer
        ? writer.copyFiles(outputDirectory, 0)
        : writer.copyReplica(outputDirectory, manifest);
  }

  private BackupSummary copyReplica(Path outputDirectory, Manifest manifest) throws IOException {
    if (!canHoldSnapshot(dataDirectory)) {
      Path snapshotDirectory = outputDirectory.resolve("snapshot" + DurableFiles.TEMPORARY_SUFFIX);
      try {
        addPostponements();
        BoardSnapshots.copySnapshot(Replica.getBoardDirectory(dataDirectory), snapshotDirectory);
        return copyWithSnapshot(snapshotDirectory, outputDirectory, manifest);
      } catch (DirectoryInUseException _) {
        // A running replica writes its snapshot only to its data directory.
      } finally {
        Directories.deleteDirectory(snapshotDirectory);
      }
    }
    requireOwningUser();
    Path snapshotDirectory = ReplicaAdmin.getSnapshotDirectory(dataDirectory);
    try (var _ = OperationLock.acquireLock(dataDirectory.resolve("backup-lock"), "backup")) {
      Directories.deleteDirectory(snapshotDirectory);
      Files.createDirectory(snapshotDirectory);
      try {
        addPostponements();
        writeSnapshot(snapshotDirectory, manifest);
        return copyWithSnapshot(snapshotDirectory, outputDirectory, manifest);
      } finally {
        Directories.deleteDirectory(snapshotDirectory);
      }
    }
  }

  /** The permission also counts for root, which could write without it. */
  private static boolean canHoldSnapshot(Path directory) throws IOException {
    return Files.isWritable(directory)
        && Files.getFileStore(directory).getUsableSpace() >= MINIMUM_FREE_BYTE_COUNT
        && Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OWNER_WRITE);
  }

  private BackupSummary copyWithSnapshot(
      Path snapshotDirectory, Path outputDirectory, Manifest manifest) throws IOException {
    long logSize = BoardSnapshots.verifySnapshot(snapshotDirectory);
    // Marked here and not when restoring, so that a backup that is copied back by hand is safe too.
    Board.markRestored(snapshotDirectory, manifest.getLogIdentity(), node.index());
    Set<Hash> blobIds =
        includesBlobs && logSize > 0
            ? LoggedBlobs.readBlobIds(snapshotDirectory, manifest)
            : Set.of();
    addSnapshot(snapshotDirectory);
    if (includesBlobs) {
      addBlobs(blobIds);
    }
    return copyFiles(outputDirectory, logSize);
  }

  /** Call it before the snapshot: the replica deletes a postponement's file once it is logged. */
  private void addPostponements() throws IOException {
    Path directory = PendingOrders.getDirectory(dataDirectory);
    for (Path file : Directories.listFileSizes(directory).keySet()) {
      String path = dataDirectory.relativize(file).toString();
      try {
        if (isOwnPath(path)) {
          byte[] content = Files.readAllBytes(file);
          addSource(path, () -> new ByteArrayInputStream(content), content.length);
        }
      } catch (NoSuchFileException _) {
        // The snapshot will contain the entry, unless it was rejected.
      }
    }
  }

  /** Call it after the last opening of the snapshot, since each one replaces some of its files. */
  private void addSnapshot(Path snapshotDirectory) throws IOException {
    int previousFileCount = sourcesByPath.size();
    addFiles(snapshotDirectory, Replica.getBoardDirectory(dataDirectory));
    if (sourcesByPath.size() == previousFileCount) {
      throw new NoSuchFileException(snapshotDirectory.toString());
    }
  }

  private void addBlobs(Set<Hash> loggedBlobIds) throws IOException {
    Path blobDirectory = Replica.getBlobDirectory(dataDirectory);
    missingBlobCount =
        LoggedBlobs.countMissingBlobs(
            loggedBlobIds, blobDirectory, isReplicaRunning ? REPLICATION_TIMEOUT : Duration.ZERO);
    addFiles(blobDirectory);
  }

  /** Files that another user, such as root, left in the directory would make the replica fail. */
  private void requireOwningUser() throws IOException {
    UserPrincipal owner = Files.getOwner(Replica.getBoardDirectory(dataDirectory));
    Path probeFile = Files.createTempFile(dataDirectory, "owner", DurableFiles.TEMPORARY_SUFFIX);
    UserPrincipal user = Files.getOwner(probeFile);
    Files.delete(probeFile);
    if (!user.equals(owner)) {
      throw new IOException(
          "%s belongs to %s: run the backup as that user, not as %s"
              .formatted(dataDirectory, owner, user));
    }
  }

  private void writeSnapshot(Path snapshotDirectory, Manifest manifest) throws IOException {
    NodeSettings settings = node.toSettings(dataDirectory, Map.of());
    try {
      BoardSnapshots.writeSnapshot(Replica.getBoardDirectory(dataDirectory), snapshotDirectory);
    } catch (DirectoryInUseException inUse) {
      isReplicaRunning = true;
      Address admin =
          settings
              .readAddresses(manifest)
              .findAdminAddress(node.toTrustee())
              .orElseThrow(
                  () ->
                      new IOException(
                          "the running replica has no admin address: add one to the addresses file and restart it, or stop it",
                          inUse));
      AdminClient.sendRequest(
          admin,
          endpoint -> endpoint.post(ReplicaAdmin.SNAPSHOT_PATH, new byte[0], 0, SNAPSHOT_TIMEOUT));
    }
  }

  /** A listing skips what has vanished, so it cannot tell that the directory is being deleted. */
  private void requirePinnedFiles() throws IOException {
    for (String path : node.listStoredPaths()) {
      if (!Files.exists(dataDirectory.resolve(path))) {
        throw new NoSuchFileException(
            dataDirectory.resolve(path).toString(),
            null,
            "is missing, so the backup would be incomplete");
      }
    }
  }

  private void addFiles(Path root) throws IOException {
    addFiles(root, root);
  }

  /** Adds the files at or below {@code root}, to be restored at {@code restoredRoot}. */
  private void addFiles(Path root, Path restoredRoot) throws IOException {
    for (Map.Entry<Path, Long> file : Directories.listFileSizes(root).entrySet()) {
      String path =
          dataDirectory.relativize(restoredRoot.resolve(root.relativize(file.getKey()))).toString();
      if (isOwnPath(path)) {
        addFile(path, file.getKey(), file.getValue());
      }
    }
  }

  private static boolean isOwnPath(String path) {
    return OWN_PATH.matcher(path).matches() && !path.endsWith(DurableFiles.TEMPORARY_SUFFIX);
  }

  private void addFile(String path, Path source, long size) {
    addSource(path, () -> Checksums.openFile(source), size);
  }

  private void addSource(String path, Checksums.Source source, long size) {
    if (sourcesByPath.put(path, source) == null) {
      byteCount += size;
    }
  }

  private BackupSummary copyFiles(Path outputDirectory, long logSize) throws IOException {
    BackupSummary summary =
        new BackupSummary(
            BackupSummary.FORMAT_VERSION,
            node.electionId().toHex(),
            node.role(),
            node.index(),
            clock.millis(),
            logSize,
            includesBlobs,
            missingBlobCount == 0 ? null : missingBlobCount,
            sourcesByPath.size(),
            byteCount);
    summary.prepareTarget(outputDirectory);
    Checksums checksums =
        Checksums.compute(
            sourcesByPath.keySet(),
            path ->
                Checksums.copyContent(
                    Objects.requireNonNull(sourcesByPath.get(path)),
                    outputDirectory.resolve(path)));
    requirePinnedFiles();
    byte[] summaryBytes = Json.encodePretty(summary);
    DurableFiles.writeFile(outputDirectory.resolve(BackupSummary.FILE_NAME), summaryBytes);
    checksums.withFile(BackupSummary.FILE_NAME, Hash.compute(summaryBytes)).write(outputDirectory);
    return new BackupReader(outputDirectory).getSummary();
  }
}
