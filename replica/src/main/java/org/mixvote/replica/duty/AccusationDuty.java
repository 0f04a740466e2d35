package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.pipeline.DecryptionChecker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every shard that this replica has received of a logged decryption share, and publishes
 * the invalid ones. Accusations stay valid after the result, so this work never delays the tally.
 */
final class AccusationDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccusationDuty.class);

  private final DutyContext context;
  private final ReceivedShares receivedShares;
  private final Consumer<Boolean> completionListener;
  private final Map<TrusteeId, AccusationMessage> accusations = new HashMap<>();

  private record OmittedShard(Logged<DecryptionShareMessage> share, int index) {}

  /**
   * @param completionListener is told, after each pass that follows the result, whether every
   *     received shard is valid or its author has a logged accusation
   */
  AccusationDuty(
      DutyContext context, ReceivedShares receivedShares, Consumer<Boolean> completionListener) {
    this.context = context;
    this.receivedShares = receivedShares;
    this.completionListener = completionListener;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    boolean hasPendingAccusation = false;
    List<OmittedShard> omittedShards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < snapshot.getShards().size(); shardIndex++) {
      Set<TrusteeId> senders =
          receivedShares.listShares(snapshot, shardIndex).stream()
              .map(Logged::author)
              .collect(Collectors.toSet());
      for (Logged<DecryptionShareMessage> share : snapshot.count().shares()) {
        if (!senders.contains(share.author())) {
          omittedShards.add(new OmittedShard(share, shardIndex));
        } else if (isCheckDue(snapshot, share, shardIndex)) {
          hasPendingAccusation |= accuseIfInvalid(snapshot, share, shardIndex);
        }
      }
    }
    if (snapshot.getOutcome().isPresent()) {
      // Last, so that an unreadable shard delays no other accusation.
      for (OmittedShard shard : omittedShards) {
        if (receivedShares.hasIntactShard(shard.share(), shard.index())) {
          hasPendingAccusation |= accuseIfInvalid(snapshot, shard.share(), shard.index());
        }
      }
      completionListener.accept(!hasPendingAccusation);
    }
  }

  /**
   * A combination verifies the shares that it uses; the others wait unless the count is stalled.
   */
  private boolean isCheckDue(
      ElectionSnapshot snapshot, Logged<DecryptionShareMessage> share, int shardIndex) {
    long timeoutMs =
        snapshot
            .manifest()
            .getTimeouts()
            .computeCombinationTimeoutMs(snapshot.turnout().voterCount());
    return snapshot.getOutcome().isPresent()
        || snapshot.clock().timeMs() - share.timeMs() >= timeoutMs
        || context.pipeline().getDecryptionChecker(snapshot).hasFailedCombination(shardIndex);
  }

  /**
   * Returns whether the shard is invalid and the log does not prove its author's misconduct yet.
   */
  private boolean accuseIfInvalid(
      ElectionSnapshot snapshot, Logged<DecryptionShareMessage> share, int shardIndex)
      throws IOException, InterruptedException {
    DecryptionChecker checker = context.pipeline().getDecryptionChecker(snapshot);
    TrusteeId author = share.author();
    Optional<VerificationException> defect =
        Parallelism.callAtLowPriority(() -> checker.checkShare(snapshot, author, shardIndex));
    if (defect.isEmpty() || checker.hasValidAccusation(context.getNewestSnapshot(), author)) {
      return false;
    }
    AccusationMessage accusation = accusations.get(author);
    if (accusation == null) {
      LOGGER.warn(
          "{} sent a false share of shard {}: {}", author, shardIndex, defect.get().getMessage());
      StoredBlob points = context.uploadRecords(receivedShares.openPoints(share, shardIndex));
      accusation = new AccusationMessage(author, shardIndex, points);
      accusations.put(author, accusation);
    }
    context.publisher().publishMessage(accusation);
    return true;
  }
}
