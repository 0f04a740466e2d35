package org.mixvote.board.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.mixvote.board.environment.BoardStore;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.tlog.cache.CacheSegment;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link BoardStore} on RocksDB. RocksDB cannot repair a corrupt file in place, so any damage
 * leads to a new database with the readable prefix of the log and no disk status, which means
 * stale.
 */
public final class RocksBoardStore implements BoardStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksBoardStore.class);

  private record Contents(Database database, StoredLog log) {}

  private final BoardDirectory directory;
  private final StoreOwner owner;
  private final BlockCache cache;
  private final boolean isNew;
  private volatile Contents contents;

  private RocksBoardStore(BoardDirectory directory, StoreOwner owner, boolean isAdopting)
      throws IOException {
    this.directory = directory;
    this.owner = owner;
    this.cache = new BlockCache(directory.getCachePath(), owner.logId());
    if (isAdopting) {
      // Only a hash could vouch for another replica's summaries, and none covers them.
      cache.deleteFiles();
    }
    this.isNew = !Files.exists(directory.getDatabasePath());
    try {
      contents =
          isAdopting ? openContents(true) : salvageIfStale(openContents(false), Long.MAX_VALUE);
    } catch (DamagedStoreException damage) {
      if (isAdopting) {
        throw damage;
      }
      LOGGER.warn("{}", damage.getMessage());
      contents = rebuildContents(Long.MAX_VALUE);
    }
  }

  /** Locks and opens {@code path}. A missing or empty directory becomes an empty, stale store. */
  public static RocksBoardStore open(Path path, StoreOwner owner) throws IOException {
    return openStore(path, owner, false);
  }

  /**
   * Opens a copy of another replica's intact store for the same log, and transfers it to {@code
   * owner} with the status stale.
   */
  public static RocksBoardStore openCopy(Path path, StoreOwner owner) throws IOException {
    return openStore(path, owner, true);
  }

  /** Returns whether opening this store created its database. */
  public boolean isNew() {
    return isNew;
  }

  /** Returns the log for concurrent readers. It is valid until the next truncation. */
  public StoredLog getLog() {
    return contents.log();
  }

  /**
   * Makes the empty {@code snapshotDirectory} a board directory with the current content.
   * Thread-safe.
   */
  public void writeSnapshot(Path snapshotDirectory) {
    contents.database().writeSnapshot(BoardDirectory.getDatabasePath(snapshotDirectory));
  }

  @Override
  public DiskStatus readDiskStatus() {
    return readStatusOf(contents.database());
  }

  @Override
  public void writeDiskStatus(DiskStatus status) {
    StoredRecords.writeRecord(contents.database(), StoreKey.DISK_STATUS, status::encode);
  }

  @Override
  public VoteRecord readVoteRecord() {
    return StoredRecords.findRecord(contents.database(), StoreKey.VOTES, VoteRecord::decode)
        .orElse(VoteRecord.ofHeight(0));
  }

  @Override
  public void writeVoteRecord(VoteRecord voteRecord) {
    StoredRecords.writeRecord(contents.database(), StoreKey.VOTES, voteRecord::encode);
  }

  @Override
  public Optional<CertifiedCheckpoint> readCheckpoint() {
    return readCheckpointOf(contents.database());
  }

  @Override
  public void writeCheckpoint(CertifiedCheckpoint checkpoint) {
    StoredRecords.writeRecord(contents.database(), StoreKey.CHECKPOINT, checkpoint::encode);
  }

  @Override
  public long getBlockCount() {
    return getLog().getBlockCount();
  }

  @Override
  public CertifiedBlock readBlock(long height) {
    return getLog().readBlock(height);
  }

  @Override
  public void replayCachedBlocks(Consumer<CacheSegment> consumer) {
    cache.replaySegments(getLog(), consumer);
  }

  @Override
  public void cacheBlock(List<EntrySummary> entries, MerkleFrontier end) {
    cache.appendBlock(entries, end);
  }

  /** Makes the next start read every block, and so find damage that the checksums do not show. */
  public void deleteCache() throws IOException {
    cache.deleteFiles();
  }

  @Override
  public void readBlocks(long firstHeight, Consumer<CertifiedBlock> consumer) {
    getLog().readBlocks(firstHeight, consumer);
  }

  @Override
  public void appendBlock(CertifiedBlock decided) {
    getLog().appendBlock(decided);
  }

  @Override
  public OptionalLong findIndex(Hash leafHash) {
    return getLog().findIndex(leafHash);
  }

  @Override
  public Hash readRoot(long size) {
    return MerkleProofs.computeRoot(getLog(), size);
  }

  @Override
  public List<Hash> buildConsistencyProof(long oldSize, long newSize) {
    return MerkleProofs.buildConsistencyProof(getLog(), oldSize, newSize);
  }

  @Override
  public void truncateBlocks(long blockCount, DamagedStoreException damage) {
    LOGGER.warn("The log in {} is damaged: {}", directory, damage.getMessage());
    contents.database().close();
    try {
      contents = rebuildContents(blockCount);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    // The caller has replayed blockCount blocks, and would append after a gap.
    if (getBlockCount() != blockCount) {
      throw new DamagedStoreException(
          new IncompleteSalvageException(
              "the salvage of %s kept %s blocks, expected %s"
                  .formatted(directory, getBlockCount(), blockCount)));
    }
  }

  @Override
  public void sync() {
    contents.database().sync();
  }

  @Override
  public void close() throws IOException {
    contents.database().close();
    directory.close();
  }

  private static RocksBoardStore openStore(Path path, StoreOwner owner, boolean isAdopting)
      throws IOException {
    BoardDirectory directory = BoardDirectory.lockDirectory(path);
    try {
      directory.syncDatabase();
      return new RocksBoardStore(directory, owner, isAdopting);
    } catch (IOException | RuntimeException exception) {
      directory.close();
      if (exception instanceof UncheckedIOException unchecked) {
        throw unchecked.getCause();
      }
      throw exception;
    }
  }

  private static DiskStatus readStatusOf(Database database) {
    return StoredRecords.findRecord(database, StoreKey.DISK_STATUS, DiskStatus::decode)
        .orElse(DiskStatus.STALE);
  }

  private static Optional<CertifiedCheckpoint> readCheckpointOf(Database database) {
    return StoredRecords.findRecord(database, StoreKey.CHECKPOINT, CertifiedCheckpoint::decode);
  }

  private static Optional<StoreOwner> readOwnerOf(Database database) {
    return StoredRecords.findRecord(database, StoreKey.OWNER, StoreOwner::decode);
  }

  private Contents openContents(boolean isAdopting) throws IOException {
    DurableFiles.createDirectories(directory.getDatabasePath());
    Database database = Database.open(directory.getDatabasePath());
    try {
      if (isAdopting) {
        transferOwnership(database);
      } else if (!verifyOwner(database, directory.toString(), owner)) {
        writeOwner(database);
      }
      database.verifyChecksums();
      return new Contents(database, new StoredLog(database));
    } catch (IOException | RuntimeException exception) {
      database.close();
      throw exception;
    }
  }

  /** Returns false if {@code database} has no owner, and throws if it has another. */
  static boolean verifyOwner(Database database, String directory, StoreOwner owner)
      throws IOException {
    Optional<StoreOwner> stored = readOwnerOf(database);
    if (stored.isPresent() && !stored.get().equals(owner)) {
      throw new IOException(
          "board directory %s belongs to %s, expected %s"
              .formatted(directory, stored.get(), owner));
    }
    return stored.isPresent();
  }

  private void transferOwnership(Database database) throws IOException {
    Optional<StoreOwner> donor =
        readOwnerOf(database)
            .filter(stored -> stored.logId().equals(owner.logId()) && !stored.equals(owner));
    if (donor.isEmpty() || !readStatusOf(database).isIntact()) {
      throw new IOException(
          "board directory %s is not a copy of another replica's intact disk for log %s"
              .formatted(directory, owner.logId()));
    }
    writeOwner(database);
  }

  private void writeOwner(Database database) {
    database.writeBatch(
        batch -> {
          batch.accept(StoreKey.OWNER, StoredRecords.encodeRecord(owner::encode));
          batch.accept(StoreKey.DISK_STATUS, StoredRecords.encodeRecord(DiskStatus.STALE::encode));
        });
    database.sync();
  }

  /** A crash at any point leaves the damaged database, none, or a stale one with fewer blocks. */
  private Contents rebuildContents(long maximumBlockCount) throws IOException {
    Path damagedPath = directory.quarantineDatabase();
    Contents rebuilt = salvageIfStale(openContents(false), maximumBlockCount);
    LOGGER.warn(
        "Kept {} blocks of the damaged database, which is now {}; peers will supply the rest",
        rebuilt.log().getBlockCount(),
        damagedPath);
    return rebuilt;
  }

  /**
   * Extends a stale {@code destination} from every damaged database. Each start repeats this,
   * because a crash or a temporary read error may have ended an earlier salvage of the last copy.
   */
  private Contents salvageIfStale(Contents destination, long maximumBlockCount) throws IOException {
    try {
      if (!readStatusOf(destination.database()).isIntact()) {
        for (Path damagedPath : directory.listDamagedDatabases()) {
          salvageDatabase(damagedPath, destination, maximumBlockCount);
          destination.database().sync();
        }
      }
      return destination;
    } catch (IOException | RuntimeException exception) {
      destination.database().close();
      throw exception;
    }
  }

  private void salvageDatabase(Path damagedPath, Contents destination, long maximumBlockCount) {
    try (Database damaged = Database.openForSalvage(damagedPath)) {
      if (readOwnerOf(damaged).equals(Optional.of(owner))) {
        try {
          salvageBlocks(new StoredLog(damaged), destination.log(), maximumBlockCount);
        } finally {
          readCheckpointOf(damaged)
              .ifPresent(checkpoint -> salvageCheckpoint(checkpoint, destination));
        }
      }
    } catch (DamagedStoreException damage) {
      LOGGER.warn(
          "Salvage ends at height {}: {}", destination.log().getBlockCount(), damage.getMessage());
    }
  }

  private static void salvageBlocks(
      StoredLog source, StoredLog destination, long maximumBlockCount) {
    long firstHeight = destination.getBlockCount();
    long blockCount = Math.min(source.getBlockCount(), maximumBlockCount);
    if (firstHeight < blockCount
        && hasRoot(
            destination,
            destination.getSize(),
            source.readBlock(firstHeight).block().getPreviousRoot())) {
      for (long height = firstHeight; height < blockCount; height++) {
        destination.appendBlock(source.readBlock(height));
      }
    }
  }

  private static void salvageCheckpoint(CertifiedCheckpoint checkpoint, Contents destination) {
    long certifiedSize =
        readCheckpointOf(destination.database()).map(CertifiedCheckpoint::getSize).orElse(0L);
    if (checkpoint.getSize() > certifiedSize
        && hasRoot(destination.log(), checkpoint.getSize(), checkpoint.getRoot())) {
      StoredRecords.writeRecord(destination.database(), StoreKey.CHECKPOINT, checkpoint::encode);
    }
  }

  private static boolean hasRoot(StoredLog log, long size, Hash root) {
    return size <= log.getSize() && MerkleProofs.computeRoot(log, size).equals(root);
  }
}
