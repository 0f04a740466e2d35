package org.mixvote.replica.duty;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;

/** Gives each view to the {@link LeasePolicy}, and posts {@code Overdue} when that says so. */
final class OverdueDuty implements Duty {
  private final DutyContext context;
  private final LocalBoard board;
  private final LeasePolicy policy;

  OverdueDuty(DutyContext context, LocalBoard board, LeasePolicy policy) {
    this.context = context;
    this.board = board;
    this.policy = policy;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws InterruptedException {
    policy.recordView(snapshot);
    Optional<Lease> lease = snapshot.cascade().flatMap(Cascade::getLease);
    if (lease.isEmpty()) {
      return;
    }
    // The delay is read first, so that a timeout cannot elapse unnoticed between the two calls.
    OptionalLong delayMs = policy.findRecheckDelayMs(snapshot, board.hasShuffle(lease.get()));
    while (!policy.isOverdue(snapshot, board.hasShuffle(lease.get()))) {
      if (delayMs.isEmpty()
          || context
              .views()
              .awaitNewerView(snapshot.logSize(), Duration.ofMillis(delayMs.getAsLong()))) {
        return;
      }
      delayMs = policy.findRecheckDelayMs(snapshot, board.hasShuffle(lease.get()));
    }
    context.publisher().publishMessage(new OverdueMessage(lease.get().number()));
  }

  static long readClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
