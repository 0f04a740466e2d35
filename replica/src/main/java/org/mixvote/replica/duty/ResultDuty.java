package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.Optional;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;
import org.mixvote.trustee.pipeline.DecryptionChecker;

/** Posts the tally once every shard has proven plaintexts. */
final class ResultDuty implements Duty {
  private final DutyContext context;

  ResultDuty(DutyContext context) {
    this.context = context;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    if (snapshot.getPhase() != Phase.DECRYPTION) {
      return;
    }
    DecryptionChecker checker = context.pipeline().getDecryptionChecker(snapshot);
    StepTimer timer = context.startStep("tally", context.self());
    Optional<Tally> tally = checker.computeTally(snapshot);
    if (tally.isPresent() && !snapshot.count().hasResult(context.self())) {
      timer.endStep("verify_plaintexts");
      context
          .publisher()
          .publishMessage(
              new ResultMessage(snapshot.getSealedListHash().orElseThrow(), tally.get()));
    }
  }
}
