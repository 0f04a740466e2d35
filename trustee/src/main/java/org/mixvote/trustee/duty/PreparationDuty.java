package org.mixvote.trustee.duty;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;

/** Loads what the next step's verification needs, during the step before it. */
public final class PreparationDuty implements Duty {
  private final DutyContext context;
  private final Set<TrusteeId> preparedHolders = new HashSet<>();
  private boolean isInputLoaded;

  public PreparationDuty(DutyContext context) {
    this.context = context;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) {
    if (snapshot.getPhase() != Phase.MIXING) {
      return;
    }
    Cascade cascade = snapshot.cascade().orElseThrow();
    if (!isInputLoaded && cascade.getShuffles().isEmpty()) {
      loadInput(snapshot, cascade);
    }
    if (!snapshot.manifest().getShuffleScheme().hasCommitments()) {
      return;
    }
    Cascade newest = context.getNewestSnapshot().cascade().orElseThrow();
    Stream.concat(
            newest.getLease().map(Lease::holder).stream(), newest.predictNextHolder().stream())
        .filter(holder -> !preparedHolders.contains(holder))
        .forEach(holder -> prepareVerification(context.getNewestSnapshot(), holder));
  }

  /** Hashes the input here, so that granting the first lease need not, under the state's lock. */
  private void loadInput(ElectionSnapshot snapshot, Cascade cascade) {
    StepTimer timer = context.startStep("load_input", context.self());
    Hash inputHash = cascade.getInput().getHash();
    timer.endPhase("hash");
    context.pipeline().getList(snapshot, inputHash);
    isInputLoaded = true;
    timer.endStep("decode");
  }

  private void prepareVerification(ElectionSnapshot snapshot, TrusteeId holder) {
    StepTimer timer = context.startStep("prepare_verification", holder);
    context.pipeline().prepareShuffle(snapshot, holder);
    preparedHolders.add(holder);
    timer.endStep("shrink_commitment");
  }
}
