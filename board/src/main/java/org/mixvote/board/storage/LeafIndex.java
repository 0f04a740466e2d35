package org.mixvote.board.storage;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.LongStream;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;

/**
 * Maps leaf hashes to candidate log indexes in 11 to 22 bytes an entry. A slot holds an index and
 * 28 bits of a salted hash, so that voters cannot choose ballots that collide. Shards grow
 * separately. Thread-safe.
 */
final class LeafIndex {
  /** A shard of 50,000,000 entries has 256 KiB, so it grows quickly and is no humongous object. */
  private static final int SHARD_BITS = 12;

  private static final int INDEX_BITS = 36;
  private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

  private final long[] salts = new SecureRandom().longs(2).map(salt -> salt | 1).toArray();

  /** Open-addressing tables. An occupied slot holds the log index plus 1, and so is never 0. */
  private final long[][] shards = new long[1 << SHARD_BITS][4];

  private final int[] shardSizes = new int[1 << SHARD_BITS];

  /** The length to which a shard first grows, so that indexing a stored log rarely rehashes. */
  private final int expectedShardLength;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long preloadedSum;

  LeafIndex(long expectedEntryCount) {
    expectedShardLength =
        2 * Math.toIntExact(Long.highestOneBit((expectedEntryCount >> SHARD_BITS) * 4 / 3));
  }

  void addEntries(long firstIndex, List<Entry> entries) {
    addLeaves(firstIndex, entries.stream().map(Entry::getLeafHash).toList());
  }

  synchronized void addLeaves(long firstIndex, List<Hash> leafHashes) {
    long endIndex = firstIndex;
    long[] keys = leafHashes.stream().mapToLong(this::computeKey).toArray();
    // Reading all slots first lets their cache misses overlap.
    for (long key : keys) {
      long[] shard = shards[getShardIndex(key)];
      preloadedSum += shard[getFirstOffset(shard, getFingerprint(key))];
    }
    for (long key : keys) {
      int shardIndex = getShardIndex(key);
      insertSlot(shards[shardIndex], getFingerprint(key) | ++endIndex);
      if (++shardSizes[shardIndex] >= shards[shardIndex].length / 4 * 3) {
        shards[shardIndex] = growShard(shards[shardIndex]);
      }
    }
  }

  /** Returns the indexes whose leaf may be {@code leafHash}; the caller must compare the leaves. */
  synchronized LongStream findCandidates(Hash leafHash) {
    long key = computeKey(leafHash);
    long[] shard = shards[getShardIndex(key)];
    long fingerprint = getFingerprint(key);
    LongStream candidates = LongStream.empty();
    for (int offset = getFirstOffset(shard, fingerprint);
        shard[offset] != 0;
        offset = (offset + 1) & (shard.length - 1)) {
      if ((shard[offset] & ~INDEX_MASK) == fingerprint) {
        candidates = LongStream.concat(candidates, LongStream.of((shard[offset] & INDEX_MASK) - 1));
      }
    }
    return candidates;
  }

  private long computeKey(Hash leafHash) {
    ByteBuffer words = ByteBuffer.wrap(leafHash.toBytes());
    return words.getLong() * salts[0] + words.getLong() * salts[1];
  }

  private static int getShardIndex(long key) {
    return (int) (key >>> (Long.SIZE - SHARD_BITS));
  }

  private static long getFingerprint(long key) {
    return (key << SHARD_BITS) & ~INDEX_MASK;
  }

  private static int getFirstOffset(long[] shard, long slot) {
    return (int) (slot >>> INDEX_BITS) & (shard.length - 1);
  }

  private static void insertSlot(long[] shard, long slot) {
    int offset = getFirstOffset(shard, slot);
    while (shard[offset] != 0) {
      offset = (offset + 1) & (shard.length - 1);
    }
    shard[offset] = slot;
  }

  private long[] growShard(long[] shard) {
    long[] larger = new long[Math.max(expectedShardLength, 2 * shard.length)];
    for (long slot : shard) {
      if (slot != 0) {
        insertSlot(larger, slot);
      }
    }
    return larger;
  }
}
