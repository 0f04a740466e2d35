package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;
import org.mixvote.trustee.duty.Upload;
import org.mixvote.trustee.slice.PlaintextCheck;
import org.mixvote.trustee.slice.ShardCollector;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SlicePlan;
import org.mixvote.trustee.slice.SliceRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects, checks and publishes the plaintexts of a shard of a long list, which all trustees
 * combine in slices. After false plaintexts it leaves all shards to {@link CombinationDuty}, which
 * can name the cheater. Threads may publish different shards at once.
 */
final class ShardPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPublisher.class);

  private final DutyContext context;
  private final TrusteeBoard board;
  private final Map<Integer, PlaintextsMessage> messages = new ConcurrentHashMap<>();
  private volatile boolean hasMetFalsePlaintexts;

  ShardPublisher(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  /** Returns the plan while the sealed list is being decrypted in slices. */
  Optional<SlicePlan> findPlan(ElectionSnapshot snapshot) {
    return snapshot.getPhase() == Phase.DECRYPTION
            && snapshot.turnout().voterCount() >= board.getSliceExchange().getMinimumBallotCount()
        ? Optional.of(new SlicePlan(snapshot.manifest(), snapshot.getShards()))
        : Optional.empty();
  }

  /** The duty for the shard of this replica's index. */
  void publishOwnShard(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<SlicePlan> plan = findPlan(snapshot);
    if (plan.isPresent() && isNeeded(getOwnShardIndex(snapshot))) {
      publishPlaintexts(plan.get(), getOwnShardIndex(snapshot), () -> false);
    }
  }

  int getOwnShardIndex(ElectionSnapshot snapshot) {
    return context.self().index() % snapshot.getShards().size();
  }

  /** Gives up if {@code isCollectionCancelled} holds before all slices have arrived. */
  void publishPlaintexts(SlicePlan plan, int shardIndex, BooleanSupplier isCollectionCancelled)
      throws IOException, InterruptedException {
    if (!messages.containsKey(shardIndex) && !hasMetFalsePlaintexts) {
      collectShard(plan, shardIndex, isCollectionCancelled);
    }
    PlaintextsMessage message = messages.get(shardIndex);
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    if (message != null
        && snapshot.count().admitsPlaintexts(snapshot.manifest())
        && isNeeded(shardIndex)) {
      context.publisher().publishMessage(message);
    }
  }

  private void collectShard(SlicePlan plan, int shardIndex, BooleanSupplier isCollectionCancelled)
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
      RecordSource plaintexts =
          ShardCollector.collectPlaintexts(
              plan,
              exchange,
              context.self(),
              shardIndex,
              () -> isCancelled.getAsBoolean() || isCollectionCancelled.getAsBoolean());
      timer.endPhase("combine");
      PlaintextCheck check =
          new PlaintextCheck(snapshot, exchange, context.pipeline().verifySealedList(snapshot));
      // A stored blob asserts nothing until an entry names it, so the upload need not wait.
      try (Upload upload = new Upload(context, plaintexts)) {
        Optional<VerificationException> defect =
            check.findDefect(shardIndex, plaintexts, isCancelled);
        if (defect.isPresent()) {
          LOGGER.warn("a trustee falsified a slice of shard {}", shardIndex);
          hasMetFalsePlaintexts = true;
          requestSignedShards(snapshot);
          return;
        }
        timer.endPhase("check");
        Hash listHash = snapshot.getSealedListHash().orElseThrow();
        messages.put(
            shardIndex, new PlaintextsMessage(listHash, shardIndex, upload.awaitStorage()));
        timer.endStep("upload");
      }
    } catch (CancellationException _) {
      LOGGER.info("shard {} is left to another replica", shardIndex);
    }
  }

  /** A trustee that misses the request sends its shard after a timeout, so none is repeated. */
  private void requestSignedShards(ElectionSnapshot snapshot) {
    for (TrusteeId trustee : snapshot.manifest().getTrustees()) {
      var _ = board.getSliceExchange().sendRequest(trustee, new SliceRequest.SignedShard(), 0);
    }
  }

  boolean isNeeded(int shardIndex) {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    return snapshot.getPhase() == Phase.DECRYPTION
        && (snapshot.count().getClaims(shardIndex).isEmpty()
            || context
                .pipeline()
                .getDecryptionChecker(snapshot)
                .needsPlaintexts(snapshot, shardIndex));
  }
}
