package org.mixvote.trustee.slice;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Point;

/**
 * Divides the shards of the sealed list into slices, so that every trustee combines a part of it.
 * The division is a convention among trustees: no entry and no verifier depends on it.
 */
public final class SlicePlan {
  /** More slices make a repeated one cheaper, and need more requests. */
  private static final int SLICES_PER_TRUSTEE = 3;

  private static final int MAXIMUM_SLICE_SIZE = 1 << 19;
  private static final Duration BASE_HEDGE_DELAY = Duration.ofMillis(250);
  private static final Duration HEDGE_DELAY_PER_BALLOT = Duration.ofNanos(10_000);

  private final Manifest manifest;
  private final List<TrusteeId> trustees;
  private final List<IndexRange> shards;
  private final int slicesPerShard;

  /** Requires at least one shard, and none that is empty. */
  public SlicePlan(Manifest manifest, List<IndexRange> shards) {
    this.manifest = manifest;
    this.trustees = manifest.getTrustees();
    this.shards = shards;
    int shardSize = shards.stream().mapToInt(IndexRange::size).min().orElseThrow();
    this.slicesPerShard =
        Math.clamp(
            SLICES_PER_TRUSTEE * trustees.size() / shards.size(),
            Math.ceilDiv(shardSize, MAXIMUM_SLICE_SIZE),
            shardSize);
  }

  public int getSliceCount() {
    return shards.size() * slicesPerShard;
  }

  /** Returns the slice's indexes in the sealed list. */
  public IndexRange getRange(int sliceIndex) {
    IndexRange shard = shards.get(sliceIndex / slicesPerShard);
    long part = sliceIndex % slicesPerShard;
    return new IndexRange(
        shard.from() + (int) (part * shard.size() / slicesPerShard),
        shard.from() + (int) ((part + 1) * shard.size() / slicesPerShard));
  }

  public List<Integer> listSlices(int shardIndex) {
    return IntStream.range(shardIndex * slicesPerShard, (shardIndex + 1) * slicesPerShard)
        .boxed()
        .toList();
  }

  /**
   * Returns the order in which {@code trustee} computes its share. The members of a committee start
   * at evenly spaced slices, so every slice has its threshold of shares once each member has
   * computed {@code threshold / size} of them. The following slices stand in for slower members.
   */
  public List<Integer> listComputationOrder(TrusteeId trustee) {
    int firstIndex =
        trustee.index() * getSliceCount() / manifest.getCommittee(trustee.role()).size();
    return IntStream.range(0, getSliceCount())
        .mapToObj(offset -> (firstIndex + offset) % getSliceCount())
        .toList();
  }

  /** Returns how long a replica waits for another slice before it asks a second combiner. */
  public Duration getHedgeDelay() {
    return BASE_HEDGE_DELAY.plus(HEDGE_DELAY_PER_BALLOT.multipliedBy(getRange(0).size()));
  }

  /** Returns the trustee that combines the slice without a request. */
  TrusteeId getCombiner(int sliceIndex) {
    return trustees.get(sliceIndex % trustees.size());
  }

  /** The offset by shard gives the slices of a stopped combiner to different trustees. */
  TrusteeId getSubstitute(int sliceIndex, int failureCount) {
    return getCombiner(sliceIndex + sliceIndex / slicesPerShard + failureCount);
  }

  int getByteCount(int sliceIndex) {
    return getRange(sliceIndex).size() * Point.BYTE_COUNT;
  }

  /** Returns {@code body} as the slice's points, or throws if it has another length. */
  RecordSource openRecords(int sliceIndex, byte[] body) {
    if (body.length != getByteCount(sliceIndex)) {
      throw new MalformedDataException(
          "slice %s has %s bytes, expected %s"
              .formatted(sliceIndex, body.length, getByteCount(sliceIndex)));
    }
    return RecordSource.wrap(Point.BYTE_COUNT, body);
  }

  List<IndexRange> getShards() {
    return shards;
  }

  Manifest getManifest() {
    return manifest;
  }
}
