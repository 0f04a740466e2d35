package org.mixvote.trustee.slice;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/**
 * This trustee's decryption share of one list, in memory, as it is computed slice by slice. The
 * list may be unverified: only a {@link SliceServer} or a proven shard lets the points leave. One
 * thread computes; any may read.
 */
public final class ShareSlices {
  private final SlicePlan plan;
  private final Hash listHash;
  private final Deque<Integer> missingIndexes;
  private final List<CompletableFuture<byte[]>> slices;

  public ShareSlices(SlicePlan plan, TrusteeId self, Hash listHash) {
    this.plan = plan;
    this.listHash = listHash;
    this.missingIndexes = new ArrayDeque<>(plan.listComputationOrder(self));
    this.slices =
        Stream.generate(CompletableFuture<byte[]>::new).limit(plan.getSliceCount()).toList();
  }

  public Hash getListHash() {
    return listHash;
  }

  public boolean isComplete() {
    return missingIndexes.isEmpty();
  }

  /** Computes one more slice, and returns false if {@code multiplier} has no points for it. */
  public boolean computeNextSlice(Function<IndexRange, Optional<PointArray>> multiplier) {
    Optional<PointArray> points = multiplier.apply(plan.getRange(missingIndexes.getFirst()));
    if (points.isPresent()) {
      byte[] records = RecordCodec.compressPoints(points.get());
      slices.get(missingIndexes.removeFirst()).complete(records);
    }
    return points.isPresent();
  }

  /** Returns the points of a shard. Requires {@link #isComplete}. */
  public RecordSource getShard(int shardIndex) {
    return RecordSource.concatenate(
        plan.listSlices(shardIndex).stream()
            .map(index -> RecordSource.wrap(Point.BYTE_COUNT, slices.get(index).resultNow()))
            .toList());
  }

  CompletableFuture<byte[]> awaitSlice(int sliceIndex) {
    return slices.get(sliceIndex).copy();
  }

  SlicePlan getPlan() {
    return plan;
  }
}
