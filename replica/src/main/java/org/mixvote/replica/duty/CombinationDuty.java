package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;

/**
 * Publishes the plaintexts of each shard that lacks them and of which enough valid shares have
 * arrived.
 */
final class CombinationDuty implements Duty {
  private final DutyContext context;
  private final ReceivedShares receivedShares;

  private final Map<Integer, PlaintextsMessage> messages = new HashMap<>();

  CombinationDuty(DutyContext context, ReceivedShares receivedShares) {
    this.context = context;
    this.receivedShares = receivedShares;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    int shardCount = snapshot.getShards().size();
    for (int offset = 0; offset < shardCount; offset++) {
      int shardIndex = Math.floorMod(context.self().index() - offset, shardCount);
      ElectionSnapshot current = context.getNewestSnapshot();
      if (current.getPhase() == Phase.DECRYPTION
          && context
              .pipeline()
              .getDecryptionChecker(current)
              .needsPlaintexts(current, shardIndex)) {
        publishPlaintexts(current, shardIndex);
      }
    }
  }

  private void publishPlaintexts(ElectionSnapshot snapshot, int shardIndex)
      throws IOException, InterruptedException {
    PlaintextsMessage message = messages.get(shardIndex);
    if (message == null) {
      StepTimer timer = context.startStep("combine", context.self());
      Optional<RecordSource> plaintexts =
          context
              .pipeline()
              .getDecryptionChecker(snapshot)
              .combineShares(snapshot, shardIndex, receivedShares.listShares(snapshot, shardIndex));
      if (plaintexts.isEmpty()) {
        return;
      }
      timer.endPhase("combine");
      StoredBlob blob = context.uploadRecords(plaintexts.get());
      timer.endStep("upload");
      message = new PlaintextsMessage(snapshot.getSealedListHash().orElseThrow(), shardIndex, blob);
      messages.put(shardIndex, message);
    }
    context.publisher().publishMessage(message);
  }
}
