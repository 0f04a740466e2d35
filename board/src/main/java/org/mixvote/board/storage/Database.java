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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.mixvote.board.environment.DamagedStoreException;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;

/**
 * A thread-safe RocksDB instance. Corruption or a read error throws {@link DamagedStoreException};
 * any other failure, use after close included, throws {@link UncheckedIOException}.
 */
final class Database implements AutoCloseable {
  /**
   * RocksDB's messages for a failed read and for a missing or unreadable inode, for which the Java
   * binding has no code. A lack of space, descriptors or permissions is no damage.
   */
  private static final Pattern READ_FAILURE_PATTERN =
      Pattern.compile("While pread|While reading|No such file or directory");

  /** A device error, which may also be that of a write or a sync. */
  private static final String DEVICE_ERROR = "Input/output error";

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

  private Database(Path directory, boolean isSalvage) {
    this.directory = directory;
    this.watermark = new SyncWatermark(directory);
    // RocksDB's default, PointInTimeRecovery, silently drops the synced votes after a corrupt
    // record.
    options =
        new DatabaseOptions(
            isSalvage
                ? WALRecoveryMode.PointInTimeRecovery
                : WALRecoveryMode.TolerateCorruptedTailRecords);
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Column column : Column.values()) {
      descriptors.add(new ColumnFamilyDescriptor(column.getFamilyName(), options.columnOptions));
    }
    List<ColumnFamilyHandle> openedHandles = new ArrayList<>();
    try {
      rocksDb =
          isSalvage
              ? RocksDB.openReadOnly(
                  options.databaseOptions, directory.toString(), descriptors, openedHandles)
              : RocksDB.open(
                  options.databaseOptions, directory.toString(), descriptors, openedHandles);
    } catch (RocksDBException exception) {
      options.close();
      if (isSalvage) {
        throw new DamagedStoreException("database " + directory + " cannot be opened", exception);
      }
      // Opening also writes, and a failed write must not cost an intact database.
      throw convertException(exception, () -> !isFullyReadable(directory));
    }
    for (Column column : Column.values()) {
      handles.put(column, openedHandles.get(handles.size()));
    }
  }

  /** Opens or creates the database in {@code directory}. */
  static Database open(Path directory) {
    Database database = new Database(directory, false);
    try {
      database.watermark.verifyRecovery(database.rocksDb.getLatestSequenceNumber());
    } catch (UncheckedIOException exception) {
      database.close();
      throw exception;
    }
    return database;
  }

  /** Opens a damaged database read-only, as of its last readable write. */
  static Database openForSalvage(Path directory) {
    return new Database(directory, true);
  }

  Optional<byte[]> findValue(StoreKey key) {
    return executeOperation(
        () -> Optional.ofNullable(rocksDb.get(handles.get(key.getColumn()), key.getBytes())));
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

  /** Reads every table file completely. */
  void verifyChecksums() {
    executeOperation(
        () -> {
          rocksDb.verifyChecksum();
          return this;
        });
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

  /** Returns whether every table and every synced write in {@code directory} can be read. */
  private static boolean isFullyReadable(Path directory) {
    try (Database database = openForSalvage(directory)) {
      database.verifyChecksums();
      database.watermark.verifyRecovery(database.rocksDb.getLatestSequenceNumber());
      return true;
    } catch (DamagedStoreException _) {
      return false;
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
    return convertException(exception, () -> true);
  }

  private UncheckedIOException convertException(
      RocksDBException exception, BooleanSupplier isDeviceErrorDamage) {
    String message = String.valueOf(exception.getMessage());
    Status status = exception.getStatus();
    boolean isCorrupt = status != null && status.getCode() == Status.Code.Corruption;
    if (isCorrupt
        || READ_FAILURE_PATTERN.matcher(message).find()
        || (message.contains(DEVICE_ERROR) && isDeviceErrorDamage.getAsBoolean())) {
      return new DamagedStoreException("database " + directory + " is damaged", exception);
    }
    return new UncheckedIOException(
        new IOException(
            "database %s failed: %s".formatted(directory, exception.getMessage()), exception));
  }
}
