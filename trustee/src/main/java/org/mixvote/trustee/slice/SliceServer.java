package org.mixvote.trustee.slice;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.Futures;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;

/**
 * Answers requests about a sealed list that this trustee has verified and may decrypt. Every answer
 * is a linear function of the decryption shares of that list, whatever the request is.
 */
public final class SliceServer implements SliceExchange.Handler {
  /** How many slices of other combiners one replica may have this trustee combine. */
  private static final int SUBSTITUTION_QUOTA = 4;

  private static final int AGGREGATE_QUOTA_PER_SHARD = 2;

  /** The quotas bound the number of these threads. */
  private static final Executor EXECUTOR =
      task -> Thread.ofPlatform().name("trustee-slice").daemon().start(task);

  private final DutyContext context;
  private final ShareSlices share;
  private final SlicePlan plan;
  private final ListHandle sealedList;
  private final SliceCombiner combiner;
  private final Map<Integer, CompletableFuture<byte[]>> plaintextsBySlice = new HashMap<>();
  private final Map<TrusteeId, Integer> substitutionCounts = new HashMap<>();
  private final Map<TrusteeId, Integer> aggregateCounts = new HashMap<>();
  private final Set<Integer> requestedShardIndexes = new HashSet<>();

  /** {@code share} must be of {@code sealedList}. */
  public SliceServer(
      DutyContext context, SliceExchange exchange, ShareSlices share, ListHandle sealedList) {
    this.context = context;
    this.share = share;
    this.plan = share.getPlan();
    this.sealedList = sealedList;
    this.combiner = new SliceCombiner(plan, exchange, sealedList, () -> !context.isDecrypting());
  }

  /** Starts the slices of this trustee, so that they wait for no slow replica's request. */
  public synchronized void startCombinations() {
    IntStream.range(0, plan.getSliceCount())
        .filter(sliceIndex -> plan.getCombiner(sliceIndex).equals(context.self()))
        .forEach(
            sliceIndex -> plaintextsBySlice.computeIfAbsent(sliceIndex, this::startCombination));
  }

  /** Tells whether the replica {@code shardIndex} has asked for its signed shard. */
  public synchronized boolean isShardRequested(int shardIndex) {
    return requestedShardIndexes.contains(shardIndex);
  }

  @Override
  public synchronized CompletableFuture<byte[]> handleRequest(
      TrusteeId sender, SliceRequest request) {
    CompletableFuture<byte[]> answer =
        switch (request) {
          case SliceRequest.Readiness() -> CompletableFuture.completedFuture(new byte[0]);
          case SliceRequest.SignedShard() -> {
            if (sender.isMixer()) {
              throw new RejectedExecutionException(sender + " combines no shard");
            }
            requestedShardIndexes.add(sender.index());
            yield CompletableFuture.completedFuture(new byte[0]);
          }
          case SliceRequest.Share(int sliceIndex) -> share.awaitSlice(requireSlice(sliceIndex));
          case SliceRequest.Plaintexts(int sliceIndex) ->
              plaintextsBySlice.computeIfAbsent(
                  requireSlice(sliceIndex),
                  _ -> {
                    chargeQuota(substitutionCounts, sender, SUBSTITUTION_QUOTA);
                    return startCombination(sliceIndex);
                  });
          case SliceRequest.Aggregate(int shardIndex, Hash nonce) -> {
            int shardCount = plan.getShards().size();
            Constraints.requireRange("shardIndex", shardIndex, 0, shardCount - 1);
            chargeQuota(aggregateCounts, sender, AGGREGATE_QUOTA_PER_SHARD * shardCount);
            yield Futures.callAsync(() -> computeAggregateShare(shardIndex, nonce), EXECUTOR);
          }
        };
    return answer.thenApply(
        body -> {
          if (!context.isDecrypting()) {
            throw new CancellationException("this trustee no longer decrypts");
          }
          return body;
        });
  }

  private CompletableFuture<byte[]> startCombination(int sliceIndex) {
    return Futures.callAsync(
        () -> {
          StepTimer timer = context.startStep("combine_slice", context.self());
          byte[] plaintexts = combiner.combineSlice(sliceIndex, () -> timer.endPhase("receive"));
          timer.endStep("combine");
          return plaintexts;
        },
        EXECUTOR);
  }

  private byte[] computeAggregateShare(int shardIndex, Hash nonce) {
    IndexRange shard = plan.getShards().get(shardIndex);
    ByteWriter writer = new ByteWriter();
    context
        .createAggregateShare(new AggregateDecryption(sealedList, shard, nonce))
        .orElseThrow()
        .encode(writer);
    return writer.toBytes();
  }

  private int requireSlice(int sliceIndex) {
    Constraints.requireRange("sliceIndex", sliceIndex, 0, plan.getSliceCount() - 1);
    return sliceIndex;
  }

  /** Only replicas publish plaintexts, so a mixer has no quota. */
  private static void chargeQuota(Map<TrusteeId, Integer> counts, TrusteeId sender, int quota) {
    int count = counts.getOrDefault(sender, 0);
    if (sender.isMixer() || count >= quota) {
      throw new RejectedExecutionException(
          "%s has reached its limit of %s such requests".formatted(sender, count));
    }
    counts.put(sender, count + 1);
  }
}
