package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;

/** Decodes and hashes each announced output as it arrives, beside the sums of its verification. */
public final class ReceptionDuty implements Duty {
  private final DutyContext context;
  private final TrusteeBoard board;

  private @Nullable Lease awaitedLease;

  public ReceptionDuty(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException {
    // The holder decodes its own output only after proving it.
    Optional<Lease> lease =
        snapshot
            .cascade()
            .flatMap(Cascade::getLease)
            .filter(live -> !live.holder().equals(context.self()));
    if (lease.isPresent()
        && !lease.get().equals(awaitedLease)
        && context.pipeline().hasDecodingCapacity(snapshot)) {
      awaitedLease = lease.get();
      receiveOutput(lease.get());
    }
  }

  private void receiveOutput(Lease lease) throws IOException {
    Optional<BlobReference> output = board.getAnnouncements(lease).awaitOutput();
    // A mixer that is next reads the list in its prover, and verifies later.
    if (output.isPresent() && !context.isNextMixer()) {
      StepTimer timer = context.startStep("receive_output", lease.holder());
      context.openAnnouncedShuffle(lease).decodeOutput(output.get());
      timer.endStep("decode");
    }
  }
}
