package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SuspendedRelaysTest {
  private final SuspendedRelays suspensions = new SuspendedRelays(2);

  @Test
  void relayWithOneFaultIsNeverSkippedInAdvanceAndReturnsAfterFourLeases() {
    suspensions.recordLease(Set.of(ofMixer(1)));
    for (int leaseIndex = 0; leaseIndex < 4; leaseIndex++) {
      assertThat(suspensions.listSuspendedRelays()).containsExactly(ofMixer(1));
      assertThat(suspensions.getRepeatedlyFaultyRelays()).isEmpty();
      suspensions.recordLease(Set.of());
    }

    assertThat(suspensions.listSuspendedRelays()).isEmpty();
  }

  @Test
  void relayThatAlwaysFailsIsTriedInThreeOfFortyLeases() {
    List<Integer> triedLeaseIndexes = new ArrayList<>();
    for (int leaseIndex = 0; leaseIndex < 40; leaseIndex++) {
      if (suspensions.listSuspendedRelays().isEmpty()) {
        triedLeaseIndexes.add(leaseIndex);
      }
      suspensions.recordLease(Set.of(ofMixer(1)));
    }

    assertThat(triedLeaseIndexes).containsExactly(0, 5, 22);
    assertThat(suspensions.getRepeatedlyFaultyRelays()).containsExactly(ofMixer(1));
  }

  @Test
  void relaysWithMoreFaultsTakeTheSlots() {
    for (int leaseIndex = 0; leaseIndex < 6; leaseIndex++) {
      suspensions.recordLease(Set.of(ofMixer(3)));
    }
    suspensions.recordLease(Set.of(ofMixer(1), ofMixer(2)));

    assertThat(suspensions.listSuspendedRelays()).containsExactly(ofMixer(3), ofMixer(1));
  }

  @Test
  void holderThatStarvesManyRelaysSuspendsNone() {
    suspensions.recordLease(Set.of(ofMixer(1)));
    suspensions.recordLease(Set.of(ofMixer(2), ofMixer(3), ofMixer(4)));

    assertThat(suspensions.listSuspendedRelays()).containsExactly(ofMixer(1));
  }
}
