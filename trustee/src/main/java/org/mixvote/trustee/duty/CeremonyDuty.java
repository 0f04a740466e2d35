package org.mixvote.trustee.duty;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.ceremony.CeremonyPhase;

/**
 * Deals, checks the shares received, and then complains or confirms. Proves its shares for absent
 * members.
 */
public final class CeremonyDuty implements Duty {
  private final DutyContext context;
  private final Map<Integer, VerifiableShareMessage> verifiableShares = new HashMap<>();
  private @Nullable DealMessage dealMessage;
  private Map<Integer, Deal> checkedDeals = Map.of();
  private List<Complaint> complaints = List.of();

  public CeremonyDuty(DutyContext context) {
    this.context = context;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws InterruptedException {
    if (!snapshot.admitsCeremonyEntries()) {
      return;
    }
    Ceremony ceremony = snapshot.getCeremony(context.self().role());
    if (ceremony.canDeal(context.self().index())) {
      publishDeal();
    }
    if (ceremony.getPhase() == CeremonyPhase.DEALING) {
      return;
    }
    // A confirmed key is checked too: a member that missed the ceremony can still name the dealer.
    checkShares(ceremony.getDeals());
    for (Complaint complaint : complaints) {
      if (ceremony.canComplain(context.self().index(), complaint.dealerIndex())) {
        context.publisher().publishMessage(new ComplaintMessage(complaint));
      }
    }
    if (complaints.isEmpty() && ceremony.canConfirm(context.self().index())) {
      context.publisher().publishMessage(ceremony.createConfirmation());
    }
    for (int recipientIndex : ceremony.listDueRecipients(context.self().index())) {
      context
          .publisher()
          .publishMessage(
              verifiableShares.computeIfAbsent(
                  recipientIndex,
                  index ->
                      new VerifiableShareMessage(context.prover().createVerifiableShare(index))));
    }
  }

  private void publishDeal() throws InterruptedException {
    if (dealMessage == null) {
      StepTimer timer = context.startStep("deal", context.self());
      dealMessage = new DealMessage(context.prover().createDeal());
      timer.endStep("prove");
    }
    context.publisher().publishMessage(dealMessage);
  }

  private void checkShares(Map<Integer, Deal> deals) {
    if (!deals.equals(checkedDeals)) {
      StepTimer timer = context.startStep("check_shares", context.self());
      complaints = context.prover().createComplaints(deals);
      checkedDeals = deals;
      timer.endStep("verify");
    }
  }
}
