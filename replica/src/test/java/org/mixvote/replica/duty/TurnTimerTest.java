package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;

class TurnTimerTest {
  private final TurnTimer timer = new TurnTimer(Timeouts.DEFAULT, 2, 0);

  @Test
  void turnStartsWithTheFirstViewOfEachLease() {
    assertThat(recordViews(0, 500, 1500, 6500)).isEqualTo(13_500);
    assertThat(recordViews(1, 7000)).isEqualTo(20_000);
  }

  @Test
  void everyOutageRestartsTheTurn() {
    assertThat(recordViews(0, 0, 14_000, 28_000, 42_000)).isEqualTo(55_000);
  }

  @Test
  void stallingLeadersRestartATurnOnlyOnce() {
    assertThat(recordViews(0, 0, 6000, 19_000, 32_000)).isEqualTo(19_000);
    assertThat(recordViews(1, 33_000, 39_000)).isEqualTo(52_000);
  }

  @Test
  void receivedShuffleExtendsTheTurnByTheCensorshipBound() {
    recordViews(0, 0);
    assertThat(timer.getOverdueTimeMs(createLease(0), true)).isEqualTo(26_000);
  }

  /** Returns when the lease is overdue, after views at {@code timesMs}. */
  private long recordViews(int leaseNumber, long... timesMs) {
    Lease lease = createLease(leaseNumber);
    for (long timeMs : timesMs) {
      timer.recordView(lease, timeMs);
    }
    return timer.getOverdueTimeMs(lease, false);
  }

  private static Lease createLease(int number) {
    return new Lease(number, TrusteeId.ofMixer(number), 1, Hash.compute(), 0, 0, 13_000, 0);
  }
}
