package org.mixvote.election.state.collection;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;

/**
 * A packed set that stores 127 bits of a salted SHA-256 of each value. Not thread-safe.
 *
 * <p>Voters choose the values. The salt is random and never leaves the process, so they can force
 * neither long probe sequences nor a false match; one occurs by chance with a probability below
 * 2^-60 among 2^32 values. Shards grow separately, so an insertion rehashes at most 1/256 of the
 * set.
 */
public final class FingerprintSet implements ByteStringSet {
  private static final int SHARD_COUNT = 256;
  private static final int INITIAL_SHARD_LENGTH = 8;
  private static final int MAXIMUM_PENDING_COUNT = 128;

  private final MessageDigest digest = Hash.createDigest();
  private final byte[] salt = new byte[16];

  /** Open-addressing tables with two words per slot. A slot is empty if its second word is 0. */
  private final long[][] shards = new long[SHARD_COUNT][INITIAL_SHARD_LENGTH];

  private final int[] shardSizes = new int[SHARD_COUNT];
  private final List<Fingerprint> pendingFingerprints = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long preloadedSum;

  private byte[] lastValue = {};
  private @Nullable Fingerprint lastFingerprint;

  private record Fingerprint(long first, long second) {
    int getShardIndex() {
      return (int) (first >>> 56);
    }
  }

  public FingerprintSet() {
    new SecureRandom().nextBytes(salt);
  }

  @Override
  public boolean contains(byte[] value) {
    insertPendingFingerprints();
    Fingerprint fingerprint = computeFingerprint(value);
    long[] shard = shards[fingerprint.getShardIndex()];
    return shard[findSlot(shard, fingerprint) + 1] != 0;
  }

  @Override
  public void add(byte[] value) {
    pendingFingerprints.add(computeFingerprint(value));
    if (pendingFingerprints.size() == MAXIMUM_PENDING_COUNT) {
      insertPendingFingerprints();
    }
  }

  /** A restart only adds. Reading all slots first lets their cache misses overlap. */
  private void insertPendingFingerprints() {
    for (Fingerprint fingerprint : pendingFingerprints) {
      long[] shard = shards[fingerprint.getShardIndex()];
      preloadedSum += shard[(int) (fingerprint.first() & (shard.length - 2))];
    }
    pendingFingerprints.forEach(this::addFingerprint);
    pendingFingerprints.clear();
  }

  private void addFingerprint(Fingerprint fingerprint) {
    int shardIndex = fingerprint.getShardIndex();
    long[] shard = shards[shardIndex];
    if (insertFingerprint(shard, fingerprint)) {
      shardSizes[shardIndex]++;
      int slotCount = shard.length / 2;
      if (shardSizes[shardIndex] >= slotCount - slotCount / 4) {
        shards[shardIndex] = growShard(shard);
      }
    }
  }

  private Fingerprint computeFingerprint(byte[] value) {
    // Callers usually test a value and then add it.
    if (lastFingerprint == null || !Arrays.equals(value, lastValue)) {
      digest.update(salt);
      ByteBuffer hash = ByteBuffer.wrap(digest.digest(value));
      lastFingerprint = new Fingerprint(hash.getLong(0), hash.getLong(Long.BYTES) | 1);
      lastValue = value.clone();
    }
    return lastFingerprint;
  }

  private static long[] growShard(long[] shard) {
    long[] larger = new long[2 * shard.length];
    for (int offset = 0; offset < shard.length; offset += 2) {
      if (shard[offset + 1] != 0) {
        insertFingerprint(larger, new Fingerprint(shard[offset], shard[offset + 1]));
      }
    }
    return larger;
  }

  private static boolean insertFingerprint(long[] shard, Fingerprint fingerprint) {
    int offset = findSlot(shard, fingerprint);
    boolean isNew = shard[offset + 1] == 0;
    shard[offset] = fingerprint.first();
    shard[offset + 1] = fingerprint.second();
    return isNew;
  }

  /** Returns the offset of the slot that holds {@code fingerprint}, or of the empty one for it. */
  private static int findSlot(long[] shard, Fingerprint fingerprint) {
    int mask = shard.length - 2;
    int offset = (int) (fingerprint.first() & mask);
    while (shard[offset + 1] != 0
        && (shard[offset] != fingerprint.first() || shard[offset + 1] != fingerprint.second())) {
      offset = (offset + 2) & mask;
    }
    return offset;
  }
}
