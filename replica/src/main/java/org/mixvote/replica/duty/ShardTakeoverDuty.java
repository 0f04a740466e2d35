package org.mixvote.replica.duty;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.slice.ReadinessProbe;
import org.mixvote.trustee.slice.SlicePlan;

/**
 * Publishes the shards of the preceding replicas in a long list: from the start if they are down or
 * still verifying, and otherwise once their plaintexts are overdue.
 */
final class ShardTakeoverDuty implements Duty {
  /** For each replica that comes earlier, a shard is left alone for this many hedge delays. */
  private static final int TAKEOVER_HEDGE_COUNT = 2;

  private static final Duration PROBE_POLL_INTERVAL = Duration.ofMillis(25);

  private final DutyContext context;
  private final TrusteeBoard board;
  private final ShardPublisher publisher;

  private final List<TrusteeId> replicas;
  private @Nullable ReadinessProbe probe;

  /** When the shard of this replica was first seen with plaintexts. */
  private OptionalLong ownShardTimeNanos = OptionalLong.empty();

  ShardTakeoverDuty(DutyContext context, TrusteeBoard board, ShardPublisher publisher) {
    this.context = context;
    this.board = board;
    this.publisher = publisher;
    this.replicas = context.getNewestSnapshot().manifest().getCommittee(Role.REPLICA).getMembers();
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<SlicePlan> plan = publisher.findPlan(snapshot);
    if (plan.isEmpty()) {
      Optional.ofNullable(probe).ifPresent(ReadinessProbe::close);
      return;
    }
    ReadinessProbe readiness = awaitProbe(snapshot, plan.get());
    int ownIndex = publisher.getOwnShardIndex(snapshot);
    for (int offset = 1; offset < snapshot.getShards().size(); offset++) {
      int shardIndex = Math.floorMod(ownIndex - offset, snapshot.getShards().size());
      int predecessorCount = offset;
      BooleanSupplier isAnyReady = () -> isAnyPredecessorReady(readiness, predecessorCount);
      if (publisher.isNeeded(shardIndex)) {
        if (!isAnyReady.getAsBoolean()) {
          // A replica that becomes ready before the slices arrive has lost no time.
          publisher.publishPlaintexts(plan.get(), shardIndex, isAnyReady);
        } else if (awaitTakeover(snapshot, plan.get(), offset)) {
          publisher.publishPlaintexts(plan.get(), shardIndex, () -> false);
        } else {
          return;
        }
      }
    }
  }

  /** Returns the probe once it has a result, or the shard of this replica has plaintexts. */
  private ReadinessProbe awaitProbe(ElectionSnapshot snapshot, SlicePlan plan)
      throws InterruptedException {
    if (probe == null) {
      probe = new ReadinessProbe(plan, board.getSliceExchange(), replicas);
    }
    while (probe.findReadyPeers().isEmpty()
        && publisher.isNeeded(publisher.getOwnShardIndex(snapshot))) {
      Thread.sleep(PROBE_POLL_INTERVAL);
    }
    return probe;
  }

  /** Without a result of the probe, no replica counts as late. */
  private boolean isAnyPredecessorReady(ReadinessProbe readiness, int predecessorCount) {
    List<TrusteeId> readyReplicas = readiness.findReadyPeers().orElse(replicas);
    return IntStream.rangeClosed(1, predecessorCount)
        .map(offset -> Math.floorMod(context.self().index() - offset, replicas.size()))
        .anyMatch(index -> readyReplicas.contains(replicas.get(index)));
  }

  /** Returns false if the takeover is not due before the next view. */
  private boolean awaitTakeover(ElectionSnapshot snapshot, SlicePlan plan, int offset)
      throws InterruptedException {
    // Until the board logs plaintexts, it does not show which other replicas are late.
    if (publisher.isNeeded(publisher.getOwnShardIndex(snapshot))) {
      return false;
    }
    long startNanos = ownShardTimeNanos.orElseGet(System::nanoTime);
    ownShardTimeNanos = OptionalLong.of(startNanos);
    Duration remaining =
        plan.getHedgeDelay()
            .multipliedBy((long) TAKEOVER_HEDGE_COUNT * offset)
            .minusNanos(System.nanoTime() - startNanos);
    return !remaining.isPositive()
        || !context.views().awaitNewerView(snapshot.logSize(), remaining);
  }
}
