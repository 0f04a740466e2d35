package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.TrusteeId;

class SuspendedRelaysTest {
  private static final Set<TrusteeId> FAULTY_RELAYS = Set.of(TrusteeId.ofMixer(1));

  private final SuspendedRelays suspensions = new SuspendedRelays(8);

  @Test
  void suspensionExpiresAlthoughTheRelayStaysSkippedDuringIt() {
    for (int index = 0; index < SuspendedRelays.SUSPENSION_LEASE_COUNT; index++) {
      assertThat(suspensions.advanceLease(FAULTY_RELAYS)).isEqualTo(FAULTY_RELAYS);
    }

    assertThat(suspensions.advanceLease(FAULTY_RELAYS)).isEmpty();
  }

  @Test
  void holderThatStarvesManyRelaysSuspendsNone() {
    suspensions.advanceLease(FAULTY_RELAYS);

    assertThat(suspensions.advanceLease(Set.of(TrusteeId.ofMixer(2), TrusteeId.ofMixer(3))))
        .isEqualTo(FAULTY_RELAYS);
  }
}
