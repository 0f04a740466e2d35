package org.mixvote.board.storage;

import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.StdErrLogger;

/**
 * The native option objects of one database, sized for at most about 130 MiB of buffers and cache.
 */
final class DatabaseOptions implements AutoCloseable {
  private static final long BLOCK_CACHE_BYTE_COUNT = 32L << 20;
  private static final long WRITE_BUFFER_BYTE_COUNT = 16L << 20;
  private static final long MAXIMUM_WAL_BYTE_COUNT = 128L << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;

  private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTE_COUNT);
  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);

  final WriteOptions writeOptions = new WriteOptions();
  final ColumnFamilyOptions columnOptions =
      new ColumnFamilyOptions()
          .setWriteBufferSize(WRITE_BUFFER_BYTE_COUNT)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(bloomFilter));
  final DBOptions databaseOptions;
  private @Nullable StdErrLogger logger;

  DatabaseOptions(WALRecoveryMode recoveryMode) {
    databaseOptions =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setWalRecoveryMode(recoveryMode)
            .setMaxTotalWalSize(MAXIMUM_WAL_BYTE_COUNT)
            .setAllowFAllocate(false)
            .setBytesPerSync(1 << 20)
            .setMaxFileOpeningThreads(1)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setKeepLogFileNum(2);
  }

  /** Returns the options of an instance that must write no file. */
  DBOptions discardInfoLog() {
    logger = new StdErrLogger(InfoLogLevel.NUM_INFO_LOG_LEVELS);
    return databaseOptions.setLogger(logger);
  }

  @Override
  public void close() {
    databaseOptions.close();
    if (logger != null) {
      logger.close();
    }
    columnOptions.close();
    writeOptions.close();
    bloomFilter.close();
    blockCache.close();
  }
}
