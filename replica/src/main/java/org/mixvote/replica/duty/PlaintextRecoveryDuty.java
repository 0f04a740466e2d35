package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.List;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.LostBlobUploader;
import org.mixvote.trustee.pipeline.DecryptionChecker;

/**
 * Combines and uploads the logged plaintexts that the replicas lack. Points have one encoding, so
 * any replica that has received the shard's shares obtains the author's bytes.
 */
final class PlaintextRecoveryDuty implements Duty {
  private final DutyContext context;
  private final ReceivedShares receivedShares;
  private final LostBlobUploader uploader;

  PlaintextRecoveryDuty(DutyContext context, ReceivedShares receivedShares) {
    this.context = context;
    this.receivedShares = receivedShares;
    this.uploader = new LostBlobUploader(context, receivedShares.board());
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    uploader.repeatUntilNewerView(snapshot, this::recoverPlaintexts);
  }

  private void recoverPlaintexts(ElectionSnapshot snapshot)
      throws IOException, InterruptedException {
    for (PlaintextClaim claim : snapshot.count().claims()) {
      List<Logged<DecryptionShareMessage>> shares =
          receivedShares.listShares(snapshot, claim.getShardIndex());
      if (!shares.isEmpty()) {
        uploader.recoverBlobs(
            claim.entry().message().getBlobs(),
            () -> combineShares(snapshot, claim.getShardIndex(), shares));
      }
    }
  }

  /** Returns no records until enough valid shares have arrived. */
  private List<RecordSource> combineShares(
      ElectionSnapshot snapshot, int shardIndex, List<Logged<DecryptionShareMessage>> shares) {
    DecryptionChecker checker = context.pipeline().getDecryptionChecker(snapshot);
    return checker.combineShares(snapshot, shardIndex, shares).stream().toList();
  }
}
