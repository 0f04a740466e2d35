package org.mixvote.replica.duty;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;

/**
 * Posts {@code Overdue} for a lease whose turn and extension have elapsed, also for this replica's
 * own.
 */
final class OverdueDuty implements Duty {
  private final DutyContext context;
  private final LocalBoard board;
  private final MixerExtensions extensions;
  private final TurnTimer timer;

  OverdueDuty(DutyContext context, LocalBoard board, MixerExtensions extensions) {
    this.context = context;
    this.board = board;
    this.extensions = extensions;
    Manifest manifest = board.getManifest();
    timer = new TurnTimer(manifest.getTimeouts(), manifest.getLogIdentity().getFaultCount());
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws InterruptedException {
    extensions.recordView();
    Optional<Lease> lease = snapshot.cascade().flatMap(Cascade::getLease);
    if (lease.isEmpty() || snapshot.manifest().getRules().cascade().expiresByTick()) {
      return;
    }
    timer.recordView(lease.get(), readClockMs());
    if (extensions.trySuspendLease(snapshot)) {
      timer.restartTurn();
      return;
    }
    // The holder of an invalid input cannot answer, and keeps its turn when that is rejected.
    if (snapshot.cascade().flatMap(Cascade::getPendingShuffle).isPresent()) {
      return;
    }
    // The turn can end between two ticks, but only a recent view shows that the quorum is intact.
    long remainingMs = computeRemainingMs(lease.get());
    if (remainingMs > 2 * snapshot.manifest().getTimeouts().tickIntervalMs()
        || (remainingMs > 0
            && context
                .views()
                .awaitNewerView(snapshot.logSize(), Duration.ofMillis(remainingMs)))) {
      return;
    }
    if (computeRemainingMs(lease.get()) <= 0
        && !extensions.tryExtendLease(snapshot.cascade().orElseThrow(), lease.get())) {
      context.publisher().publishMessage(new OverdueMessage(lease.get().number()));
    }
  }

  private long computeRemainingMs(Lease lease) {
    return timer.getOverdueTimeMs(lease, board.hasShuffle(lease)) - readClockMs();
  }

  static long readClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
