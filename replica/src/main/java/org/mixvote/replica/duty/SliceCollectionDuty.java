package org.mixvote.replica.duty;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.math.PointArray;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;
import org.mixvote.trustee.duty.Upload;
import org.mixvote.trustee.slice.PlaintextCheck;
import org.mixvote.trustee.slice.ShardCollector;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SlicePlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the plaintexts of a long list, which all trustees combine in slices. This replica
 * starts with the shard of its index, and then takes those that the preceding replicas have not
 * published. After false plaintexts it leaves all shards to {@link CombinationDuty}, which can name
 * the cheater.
 */
final class SliceCollectionDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(SliceCollectionDuty.class);

  /** For each replica that comes earlier, a shard is left alone for this many hedge delays. */
  private static final int TAKEOVER_HEDGE_COUNT = 2;

  private final DutyContext context;
  private final TrusteeBoard board;
  private final Map<Integer, PlaintextsMessage> messages = new HashMap<>();
  private OptionalLong ownShardEndNanos = OptionalLong.empty();
  private boolean hasMetFalsePlaintexts;

  SliceCollectionDuty(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    if (snapshot.getPhase() != Phase.DECRYPTION
        || snapshot.turnout().voterCount() < board.getSliceExchange().getMinimumBallotCount()) {
      return;
    }
    SlicePlan plan = new SlicePlan(snapshot.manifest(), snapshot.getShards());
    int shardCount = snapshot.getShards().size();
    for (int offset = 0; offset < shardCount; offset++) {
      int shardIndex = Math.floorMod(context.self().index() - offset, shardCount);
      Duration delay = plan.getHedgeDelay().multipliedBy((long) TAKEOVER_HEDGE_COUNT * offset);
      if (!messages.containsKey(shardIndex) && !hasMetFalsePlaintexts && isNeeded(shardIndex)) {
        if (!awaitTakeover(snapshot, delay)) {
          break;
        }
        collectShard(plan, shardIndex);
        publishMessages();
      }
      if (ownShardEndNanos.isEmpty()) {
        ownShardEndNanos = OptionalLong.of(System.nanoTime());
      }
    }
    publishMessages();
  }

  /** Returns false if a newer view arrives before {@code delay} has passed since the own shard. */
  private boolean awaitTakeover(ElectionSnapshot snapshot, Duration delay)
      throws InterruptedException {
    long nowNanos = System.nanoTime();
    Duration remaining = delay.minusNanos(nowNanos - ownShardEndNanos.orElse(nowNanos));
    return !remaining.isPositive()
        || !context.views().awaitNewerView(snapshot.logSize(), remaining);
  }

  private void collectShard(SlicePlan plan, int shardIndex)
      throws IOException, InterruptedException {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    int claimCount = snapshot.count().getClaims(shardIndex).size();
    BooleanSupplier isCancelled =
        () -> {
          ElectionSnapshot newest = context.getNewestSnapshot();
          return newest.getPhase() != Phase.DECRYPTION
              || newest.count().getClaims(shardIndex).size() > claimCount;
        };
    SliceExchange exchange = board.getSliceExchange();
    StepTimer timer = context.startStep("combine", context.self());
    try {
      PointArray plaintexts =
          ShardCollector.collectPlaintexts(plan, exchange, context.self(), shardIndex, isCancelled);
      timer.endPhase("combine");
      PlaintextCheck check =
          new PlaintextCheck(snapshot, exchange, context.pipeline().verifySealedList(snapshot));
      // A stored blob asserts nothing until an entry names it, so the upload need not wait.
      try (Upload upload = new Upload(context, RecordCodec.encodePoints(plaintexts))) {
        Optional<VerificationException> defect =
            check.findDefect(shardIndex, plaintexts, isCancelled);
        if (defect.isPresent()) {
          LOGGER.warn("a trustee falsified a slice of shard {}", shardIndex);
          hasMetFalsePlaintexts = true;
          return;
        }
        timer.endPhase("check");
        Hash listHash = snapshot.getSealedListHash().orElseThrow();
        messages.put(
            shardIndex, new PlaintextsMessage(listHash, shardIndex, upload.awaitStorage()));
        timer.endStep("upload");
      }
    } catch (CancellationException _) {
      LOGGER.info("shard {} got other plaintexts while its slices were collected", shardIndex);
    }
  }

  private void publishMessages() throws InterruptedException {
    for (PlaintextsMessage message : messages.values()) {
      ElectionSnapshot snapshot = context.getNewestSnapshot();
      if (snapshot.count().admitsPlaintexts(snapshot.manifest())
          && isNeeded(message.shardIndex())) {
        context.publisher().publishMessage(message);
      }
    }
  }

  private boolean isNeeded(int shardIndex) {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    return snapshot.getPhase() == Phase.DECRYPTION
        && (snapshot.count().getClaims(shardIndex).isEmpty()
            || context
                .pipeline()
                .getDecryptionChecker(snapshot)
                .needsPlaintexts(snapshot, shardIndex));
  }
}
