package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;

/**
 * Answers each logged claim of plaintexts with an aggregate share. It need not read the plaintexts.
 */
public final class AggregateShareDuty implements Duty {
  private final DutyContext context;
  private final Map<Hash, Optional<AggregateShare>> sharesByClaimHash = new HashMap<>();
  private boolean isListBound;

  public AggregateShareDuty(DutyContext context) {
    this.context = context;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    if (!context.mayDecrypt(snapshot)) {
      return;
    }
    if (!isListBound) {
      context.bindSealedList(snapshot);
      isListBound = true;
    }
    for (PlaintextClaim claim : snapshot.count().claims()) {
      if (!claim.hasShare(context.self())) {
        publishShare(snapshot, claim);
      }
    }
  }

  private void publishShare(ElectionSnapshot snapshot, PlaintextClaim claim)
      throws InterruptedException {
    Hash claimHash = claim.entry().entryHash();
    Optional<AggregateShare> share =
        sharesByClaimHash.computeIfAbsent(claimHash, _ -> computeShare(snapshot, claim));
    if (share.isPresent()) {
      Hash listHash = snapshot.getSealedListHash().orElseThrow();
      context
          .publisher()
          .publishMessage(new AggregateShareMessage(listHash, claimHash, share.get()));
    }
  }

  private Optional<AggregateShare> computeShare(ElectionSnapshot snapshot, PlaintextClaim claim) {
    return context.createAggregateShare(
        context.pipeline().getDecryptionChecker(snapshot).getAggregate(claim));
  }
}
