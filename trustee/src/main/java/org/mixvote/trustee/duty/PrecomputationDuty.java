package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.math.Point;

/** Publishes the permutation commitment and prepares the factors of the first generation. */
public final class PrecomputationDuty implements Duty {
  private static final int FIRST_GENERATION = 0;

  private final DutyContext context;
  private final FactorCache factorCache;
  private @Nullable CommitmentMessage commitmentMessage;

  public PrecomputationDuty(DutyContext context, FactorCache factorCache) {
    this.context = context;
    this.factorCache = factorCache;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<Point> electionKey = snapshot.getElectionKey();
    if (electionKey.isEmpty()
        || snapshot.getSealedListHash().isPresent()
        || snapshot.getOutcome().isPresent()) {
      return;
    }
    if (snapshot.findCommitment(context.self()).isEmpty()
        && snapshot.admitsCommitments(context.self().role())) {
      if (commitmentMessage == null
          || context.publisher().hasStaleAcknowledgements(commitmentMessage)) {
        commitmentMessage = uploadCommitment();
      }
      context.publisher().publishMessage(commitmentMessage);
    }
    // From the close on, ShuffleDuty selects the generation.
    if (!context.getNewestSnapshot().schedule().hasClosed()) {
      factorCache.prepareFactors(electionKey.get(), FIRST_GENERATION);
    }
  }

  /** Returns whether the commitment has its verdict and no factors remain to be precomputed. */
  public boolean isFinished(ElectionSnapshot snapshot) {
    boolean isDecided =
        snapshot
            .findCommitment(context.self())
            .filter(review -> review.status() != ReviewStatus.PENDING)
            .isPresent();
    boolean hasFactors =
        snapshot
            .getElectionKey()
            .flatMap(electionKey -> factorCache.findFactors(electionKey, FIRST_GENERATION))
            .isPresent();
    return isDecided && (hasFactors || snapshot.schedule().hasClosed());
  }

  private CommitmentMessage uploadCommitment() throws IOException, InterruptedException {
    StepTimer timer = context.startStep("commit", context.self());
    ProvenCommitment proven =
        context.callAtLowPriorityUntilClose(context.prover()::proveCommitment);
    timer.endPhase("prove");
    try (Upload commitment = new Upload(context, proven.commitment());
        Upload proofRecords = new Upload(context, proven.proofRecords())) {
      CommitmentMessage message =
          new CommitmentMessage(
              commitment.awaitStorage(), proofRecords.awaitStorage(), proven.proof());
      timer.endStep("upload");
      return message;
    }
  }
}
