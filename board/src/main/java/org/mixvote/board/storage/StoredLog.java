package org.mixvote.board.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.Prefetcher;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.NodeReader;

/**
 * The blocks, entries and Merkle nodes in one database. It has one writer and any number of
 * readers.
 */
public final class StoredLog implements NodeReader {
  private static final int PREFETCHED_BLOCK_COUNT = 16;

  private final Database database;
  private final NodeCache nodes;
  private final PageCache pages;

  /** The tree whose leaves are the roots of the full pages. */
  private final MerkleFrontier frontier;

  /** The entries after the last full page. */
  private final List<Entry> tailEntries;

  private final LeafIndex leafIndex;
  private volatile boolean isIndexed;
  private volatile long blockCount;
  private volatile long size;

  StoredLog(Database database) {
    this.database = database;
    nodes =
        new NodeCache(
            (level, index) ->
                StoredRecords.readRecord(
                    database, StoreKey.ofNode(level, index), ByteReader::readHash));
    blockCount =
        StoredRecords.findRecord(database, StoreKey.BLOCK_COUNT, ByteReader::readUint64).orElse(0L);
    size = blockCount == 0 ? 0 : readHeader(blockCount - 1).getEndIndex();
    isIndexed = size == 0;
    leafIndex = new LeafIndex(size);
    pages = new PageCache(database);
    frontier =
        MerkleFrontier.load(
            (level, index) -> nodes.readNode(LogPage.ROOT_LEVEL + level, index),
            size / LogPage.ENTRY_COUNT);
    tailEntries = readUncheckedEntries(size - size % LogPage.ENTRY_COUNT, size);
  }

  public long getSize() {
    return size;
  }

  /** Returns the entry at {@code index}, after checking it against its page's stored root. */
  public byte[] readEntry(long index) {
    return pages.readPageOf(Objects.checkIndex(index, size)).getEntry(index);
  }

  /** Returns the first index of the block that holds {@code index}, by a binary search. */
  public long findBlockStart(long index) {
    Objects.checkIndex(index, size);
    long lowHeight = 0;
    long highHeight = blockCount - 1;
    while (lowHeight < highHeight) {
      long middleHeight = (lowHeight + highHeight) / 2;
      if (readHeader(middleHeight).getEndIndex() <= index) {
        lowHeight = middleHeight + 1;
      } else {
        highHeight = middleHeight;
      }
    }
    return readHeader(lowHeight).firstIndex();
  }

  @Override
  public Hash readNode(int level, long index) {
    // A request beyond the log is the caller's error, and must not pass for damage.
    Objects.checkIndex(index, size >> Objects.checkIndex(level, Long.SIZE));
    return level < LogPage.ROOT_LEVEL
        ? pages.readPageOf(((index + 1) << level) - 1).getNode(level, index)
        : nodes.readNode(level, index);
  }

  /** The first lookup reads the whole log, unless {@link #readBlocks} has done so. */
  public OptionalLong findIndex(Hash leafHash) {
    if (!isIndexed) {
      readBlocks(0, _ -> {});
    }
    return leafIndex
        .findCandidates(leafHash)
        .filter(index -> readNode(0, index).equals(leafHash))
        .findFirst();
  }

  /**
   * Passes the blocks from {@code firstHeight} to {@code consumer} in order, and completes the
   * index by leaf hash on the way. The earlier blocks must have passed {@link #indexLeaves}.
   */
  synchronized void readBlocks(long firstHeight, Consumer<CertifiedBlock> consumer) {
    long endHeight = blockCount;
    try (Prefetcher<CertifiedBlock> blocks =
        new Prefetcher<>(
            "board-replay",
            firstHeight,
            endHeight,
            PREFETCHED_BLOCK_COUNT,
            height -> readBlock(height, !isIndexed))) {
      for (long height = firstHeight; height < endHeight; height++) {
        consumer.accept(blocks.takeNext());
      }
    }
    isIndexed = true;
  }

  /** Indexes stored entries from {@code firstIndex} that {@link #readBlocks} will skip. */
  void indexLeaves(long firstIndex, List<Hash> leafHashes) {
    if (!isIndexed) {
      leafIndex.addLeaves(firstIndex, leafHashes);
    }
  }

  /** Tells whether the first {@code endHeight} blocks exist and have {@code endIndex} entries. */
  boolean hasBlockEnd(long endHeight, long endIndex) {
    return endHeight <= blockCount && readHeader(endHeight - 1).getEndIndex() == endIndex;
  }

  long getBlockCount() {
    return blockCount;
  }

  CertifiedBlock readBlock(long height) {
    return readBlock(height, false);
  }

  private CertifiedBlock readBlock(long height, boolean addsToIndex) {
    BlockHeader header = readHeader(Objects.checkIndex(height, blockCount));
    List<Entry> entries = readUncheckedEntries(header.firstIndex(), header.getEndIndex());
    if (addsToIndex) {
      leafIndex.addEntries(header.firstIndex(), entries);
    }
    try {
      return header.assembleBlock(height, entries);
    } catch (MalformedDataException exception) {
      throw new DamagedStoreException(
          "the stored block at height " + height + " is malformed", exception);
    }
  }

  private BlockHeader readHeader(long height) {
    return StoredRecords.readRecord(database, StoreKey.ofHeader(height), BlockHeader::decode);
  }

  void appendBlock(CertifiedBlock decided) {
    long firstIndex = size;
    long height = blockCount;
    database.writeBatch(
        batch -> {
          batch.accept(
              StoreKey.BLOCK_COUNT,
              StoredRecords.encodeRecord(writer -> writer.writeUint64(height + 1)));
          batch.accept(
              StoreKey.ofHeader(height),
              StoredRecords.encodeRecord(BlockHeader.of(size, decided)::encode));

          for (Entry entry : decided.block().getEntries()) {

            tailEntries.add(entry);
            if (tailEntries.size() == LogPage.ENTRY_COUNT) {
              writeFullPage(batch);
            }
          }
          if (!tailEntries.isEmpty()) {
            writeTailPage(batch);
          }
        });
    blockCount = height + 1;
    size = firstIndex + decided.block().getEntries().size();
    if (isIndexed) {
      leafIndex.addEntries(firstIndex, decided.block().getEntries());
    }
  }

  private void writeFullPage(BiConsumer<StoreKey, byte[]> batch) {
    frontier.append(
        writeTailPage(batch).getRoot(),
        (level, index, hash) -> {
          batch.accept(StoreKey.ofNode(LogPage.ROOT_LEVEL + level, index), hash.toBytes());
          nodes.putNode(LogPage.ROOT_LEVEL + level, index, hash);
        });
    tailEntries.clear();
  }

  private LogPage writeTailPage(BiConsumer<StoreKey, byte[]> batch) {
    LogPage page = new LogPage(frontier.getSize(), tailEntries);
    batch.accept(StoreKey.ofPage(page.getPageIndex()), StoredRecords.encodeRecord(page::encode));
    pages.putPage(page);
    return page;
  }

  private List<Entry> readUncheckedEntries(long fromIndex, long toIndex) {
    List<Entry> entries = new ArrayList<>();
    for (long index = fromIndex; index < toIndex; index = fromIndex + entries.size()) {
      List<Entry> page =
          StoredRecords.readRecord(
              database,
              StoreKey.ofPage(index / LogPage.ENTRY_COUNT),
              LogPage::decodeUncheckedEntries);
      int offset = (int) (index % LogPage.ENTRY_COUNT);
      if (offset >= page.size()) {
        throw PageCache.createMissingEntryException(index);
      }
      entries.addAll(page.subList(offset, (int) Math.min(page.size(), offset + toIndex - index)));
    }
    return entries;
  }
}
