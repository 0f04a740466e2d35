package org.mixvote.board.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.mixvote.board.environment.DamagedStoreException;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;

/**
 * A thread-safe RocksDB instance. Corruption or a read error throws {@link DamagedStoreException};
 * any other failure, use after close included, throws {@link UncheckedIOException}.
 */
final class Database implements AutoCloseable {
  private enum Mode {
    PRIMARY,
    SECONDARY,
    SALVAGE
  }

  @FunctionalInterface
  private interface Operation<T> {
    T execute() throws RocksDBException;
  }

  private final Path directory;
  private final DatabaseOptions options;
  private final RocksDB rocksDb;
  private final SyncWatermark watermark;
  private final Map<Column, ColumnFamilyHandle> handles = new EnumMap<>(Column.class);

  /** A native call after close would crash the process. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private boolean isClosed;

  private Database(Path directory, Mode mode) {
    this.directory = directory;
    this.watermark = new SyncWatermark(directory);
    // RocksDB's default, PointInTimeRecovery, silently drops the synced votes after a corrupt
    // record.
    options =
        new DatabaseOptions(
            mode == Mode.PRIMARY
                ? WALRecoveryMode.TolerateCorruptedTailRecords
                : WALRecoveryMode.PointInTimeRecovery);
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Column column : Column.values()) {
      descriptors.add(new ColumnFamilyDescriptor(column.getFamilyName(), options.columnOptions));
    }
    List<ColumnFamilyHandle> openedHandles = new ArrayList<>();
    try {
      String path = directory.toString();
      rocksDb =
          switch (mode) {
            case PRIMARY -> RocksDB.open(options.databaseOptions, path, descriptors, openedHandles);
            // The second path is that of the info log, which is discarded.
            case SECONDARY ->
                RocksDB.openAsSecondary(
                    options.discardInfoLog(), path, path, descriptors, openedHandles);
            case SALVAGE ->
                RocksDB.openReadOnly(options.databaseOptions, path, descriptors, openedHandles);
          };
    } catch (RocksDBException exception) {
      options.close();
      if (mode != Mode.PRIMARY) {
        throw new DamagedStoreException("database " + directory + " cannot be opened", exception);
      }
      throw convertException(exception, DamageDetector.isDamage(exception, directory, List::of));
    }
    for (Column column : Column.values()) {
      handles.put(column, openedHandles.get(handles.size()));
    }
  }

  /** Opens or creates the database in {@code directory}. */
  static Database open(Path directory) {
    Database database = new Database(directory, Mode.PRIMARY);
    try {
      database.watermark.verifyRecovery(database.rocksDb.getLatestSequenceNumber());
    } catch (UncheckedIOException exception) {
      database.close();
      throw exception;
    }
    return database;
  }

  /** Use {@link SharedDatabase}, which detects a concurrent flush. */
  static Database openSecondary(Path directory) {
    return new Database(directory, Mode.SECONDARY);
  }

  /** Opens a damaged database that no process writes, as of its last readable write. */
  static Database openForSalvage(Path directory) {
    return new Database(directory, Mode.SALVAGE);
  }

  Optional<byte[]> findValue(StoreKey key) {
    return executeOperation(
        () -> {
          try {
            return Optional.ofNullable(rocksDb.get(handles.get(key.getColumn()), key.getBytes()));
          } catch (RocksDBException exception) {
            // Every table is open already, so only its content or its device can fail.
            throw convertException(exception, /* isDamage= */ true);
          }
        });
  }

  /** Atomically writes the pairs that {@code producer} passes to its argument, without an fsync. */
  void writeBatch(Consumer<BiConsumer<StoreKey, byte[]>> producer) {
    executeOperation(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            producer.accept((key, value) -> addToBatch(batch, key, value));
            rocksDb.write(options.writeOptions, batch);
          }
          return this;
        });
  }

  void sync() {
    executeOperation(
        () -> {
          long sequenceNumber = rocksDb.getLatestSequenceNumber();
          rocksDb.syncWal();
          watermark.recordSync(sequenceNumber);
          return this;
        });
  }

  /**
   * Creates a consistent copy in the absent directory {@code target}, with hard links to tables.
   */
  void writeSnapshot(Path target) {
    executeOperation(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(rocksDb)) {
            checkpoint.createCheckpoint(target.toAbsolutePath().toString());
          }
          return this;
        });
  }

  /** Reads every table file completely, on all cores. */
  void verifyChecksums() {
    executeOperation(
        () -> {
          rocksDb.disableFileDeletions();
          try (Options tableOptions = new Options(options.databaseOptions, options.columnOptions)) {
            // Each task returns its failure, so that none runs on after the options are closed.
            List<RocksDBException> failures =
                listLiveTables().parallelStream()
                    .flatMap(table -> findChecksumFailure(tableOptions, table).stream())
                    .toList();
            if (!failures.isEmpty()) {
              throw failures.getFirst();
            }
          } finally {
            rocksDb.enableFileDeletions();
          }
          return this;
        });
  }

  private static Optional<RocksDBException> findChecksumFailure(Options tableOptions, Path table) {
    try (SstFileReader reader = new SstFileReader(tableOptions)) {
      reader.open(table.toString());
      reader.verifyChecksum();
      return Optional.empty();
    } catch (RocksDBException failure) {
      return Optional.of(failure);
    }
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
      handles.values().forEach(ColumnFamilyHandle::close);
      rocksDb.close();
      options.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void addToBatch(WriteBatch batch, StoreKey key, byte[] value) {
    try {
      batch.put(handles.get(key.getColumn()), key.getBytes(), value);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  private <T> T executeOperation(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (isClosed) {
        throw new UncheckedIOException(new IOException("database " + directory + " is closed"));
      }
      return operation.execute();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private UncheckedIOException convertException(RocksDBException exception) {
    return convertException(
        exception, DamageDetector.isDamage(exception, directory, this::listLiveTables));
  }

  private List<Path> listLiveTables() {
    return rocksDb.getLiveFilesMetaData().stream()
        .map(table -> Path.of(table.path(), table.fileName()))
        .toList();
  }

  private UncheckedIOException convertException(RocksDBException exception, boolean isDamage) {
    if (isDamage) {
      return new DamagedStoreException("database " + directory + " is damaged", exception);
    }
    return new UncheckedIOException(
        new IOException(
            "database %s failed: %s".formatted(directory, exception.getMessage()), exception));
  }
}
