package org.mixvote.board.environment;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.common.Hash;
import org.mixvote.tlog.cache.CacheSegment;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;

/**
 * The disk of the deterministic core. Each write is atomic and immediately readable. A crash keeps
 * a prefix of the writes that includes all those before the last {@link #sync}. Reads throw {@link
 * DamagedStoreException} on damage; any other failure is an {@link UncheckedIOException}.
 */
public interface BoardStore {
  /** Returns {@link DiskStatus#STALE} if no status has been written. */
  DiskStatus readDiskStatus();

  void writeDiskStatus(DiskStatus status);

  /** Returns the empty record of height 0 if none has been written. */
  VoteRecord readVoteRecord();

  void writeVoteRecord(VoteRecord voteRecord);

  Optional<CertifiedCheckpoint> readCheckpoint();

  void writeCheckpoint(CertifiedCheckpoint checkpoint);

  long getBlockCount();

  /** Returns the decided block at {@code height}, after checking its hash. */
  CertifiedBlock readBlock(long height);

  /**
   * Passes summaries of the first blocks to {@code consumer}, one batch for each block. Call it
   * before {@link #cacheBlock}. A store need not cache anything.
   */
  default void replayCachedBlocks(Consumer<CacheSegment> consumer) {}

  /** Offers the next applied block, which ends at {@code end}, for {@link #replayCachedBlocks}. */
  default void cacheBlock(List<EntrySummary> entries, MerkleFrontier end) {}

  /**
   * Passes each block to {@code consumer}, in order and on the calling thread, until one is
   * damaged.
   *
   * @param firstHeight the number of blocks that {@link #replayCachedBlocks} has passed on
   */
  default void readBlocks(long firstHeight, Consumer<CertifiedBlock> consumer) {
    for (long height = firstHeight; height < getBlockCount(); height++) {
      consumer.accept(readBlock(height));
    }
  }

  void appendBlock(CertifiedBlock decided);

  OptionalLong findIndex(Hash leafHash);

  /** Returns the Merkle root of the first {@code size} stored entries. */
  Hash readRoot(long size);

  /** Proves that the first {@code newSize} stored entries extend the first {@code oldSize}. */
  List<Hash> buildConsistencyProof(long oldSize, long newSize);

  /**
   * Durably reduces the store to its first {@code blockCount} blocks and the status STALE, and
   * reports {@code damage} as the cause.
   */
  void truncateBlocks(long blockCount, DamagedStoreException damage);

  /** Returns once all earlier writes would survive a power loss. */
  void sync();
}
