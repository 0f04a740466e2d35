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

  /** When the shard of this replica was first seen with plaintexts. */
  private OptionalLong ownShardTimeNanos = OptionalLong.empty();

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
    int ownIndex = context.self().index() % shardCount;
    if (isNeeded(ownIndex)) {
      publishPlaintexts(plan, ownIndex);
      // Until the board logs plaintexts, it does not show which other replicas are late.
      return;
    }
    long startNanos = ownShardTimeNanos.orElseGet(System::nanoTime);
    ownShardTimeNanos = OptionalLong.of(startNanos);
    for (int offset = 1; offset < shardCount; offset++) {
      int shardIndex = Math.floorMod(ownIndex - offset, shardCount);
      if (isNeeded(shardIndex)) {
        Duration remaining =
            plan.getHedgeDelay()
                .multipliedBy((long) TAKEOVER_HEDGE_COUNT * offset)
                .minusNanos(System.nanoTime() - startNanos);
        if (remaining.isPositive()
            && context.views().awaitNewerView(snapshot.logSize(), remaining)) {
          return;
        }
        publishPlaintexts(plan, shardIndex);
      }
    }
  }

  private void publishPlaintexts(SlicePlan plan, int shardIndex)
      throws IOException, InterruptedException {
    if (!messages.containsKey(shardIndex) && !hasMetFalsePlaintexts) {
      collectShard(plan, shardIndex);
    }
    PlaintextsMessage message = messages.get(shardIndex);
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    if (message != null
        && snapshot.count().admitsPlaintexts(snapshot.manifest())
        && isNeeded(shardIndex)) {
      context.publisher().publishMessage(message);
    }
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
