package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.trustee.relay.RelayFault.FAILED;
import static org.mixvote.trustee.relay.RelayFault.LAGGING;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.TrusteeId;

class SuspendedRelaysTest {
  private final SuspendedRelays suspensions = new SuspendedRelays(2);

  @Test
  void suspensionsLastForTheWholeCascade() {
    Map<TrusteeId, RelayFault> skippedRelays = Map.of(ofMixer(1), FAILED, ofMixer(2), LAGGING);
    for (int leaseIndex = 0; leaseIndex < 100; leaseIndex++) {
      assertThat(suspensions.advanceLease(skippedRelays)).isEqualTo(skippedRelays);
    }
  }

  @Test
  void onlyAFailedRelayTakesASlotAndPrefersThatOfALaggingOne() {
    suspensions.advanceLease(Map.of(ofMixer(1), FAILED));
    suspensions.advanceLease(Map.of(ofMixer(2), LAGGING));

    assertThat(suspensions.advanceLease(Map.of(ofMixer(3), LAGGING)))
        .containsOnlyKeys(ofMixer(1), ofMixer(2));
    assertThat(suspensions.advanceLease(Map.of(ofMixer(4), FAILED)))
        .containsOnlyKeys(ofMixer(1), ofMixer(4));
    assertThat(suspensions.advanceLease(Map.of(ofMixer(5), FAILED)))
        .containsOnlyKeys(ofMixer(4), ofMixer(5));
  }

  @Test
  void holderThatStarvesManyRelaysSuspendsNone() {
    suspensions.advanceLease(Map.of(ofMixer(1), FAILED));

    assertThat(
            suspensions.advanceLease(
                Map.of(ofMixer(2), FAILED, ofMixer(3), FAILED, ofMixer(4), FAILED)))
        .containsOnlyKeys(ofMixer(1));
  }
}
