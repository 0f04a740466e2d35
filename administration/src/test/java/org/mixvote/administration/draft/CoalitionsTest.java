package org.mixvote.administration.draft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.election.testing.TestElection;

class CoalitionsTest {
  @Test
  void matchesTheTrustModelForFortyMixersAndSevenReplicas() {
    ElectionDraft draft = ElectionDraft.from(new TestElection(7, 40, 10).getManifest());

    assertThat(Coalitions.of(draft)).isEqualTo(new Coalitions(40, 27, 3, 8, 14, 7, 3, 5, null, 2));
  }

  @Test
  void mixersThatMissTheCeremonyLowerNoThresholdWithVerifiableShares() {
    TestElection election =
        new TestElection(
            7, 40, 10, builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
    Coalitions coalitions = Coalitions.of(ElectionDraft.from(election.getManifest()));

    assertThat(coalitions).isEqualTo(new Coalitions(40, 27, 3, 8, 14, 14, 3, 5, 5, 2));
    assertThat(coalitions.formatText()).contains("any 14 of the mixers\n", "cancel the election");
  }
}
