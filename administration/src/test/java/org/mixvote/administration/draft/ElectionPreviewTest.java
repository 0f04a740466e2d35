package org.mixvote.administration.draft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.testing.TestElection;

class ElectionPreviewTest {
  private static final RuleSettings DEFAULTS =
      RuleSettings.createDefault(TestElection.OPENING_TIME);

  @Test
  void statesTheLongestDelayForTheChosenAllowance() {
    assertThat(formatPreview(7, 40, DEFAULTS.withAllowanceMs(300_000)))
        .contains(
            """
            Allowance:   a running mixer may take 5 minutes to shuffle
            Stalling:    13 mixers and 2 replicas can delay the count by 1 hour 16 minutes, or by 1 hour 34 minutes if every block is late too
            """);
  }

  @Test
  void statesNoBoundIfTheCountNeedsEveryMixer() {
    assertThat(formatPreview(1, 3, DEFAULTS))
        .contains("Stalling:    one mixer can delay the count without limit\n");
  }

  @Test
  void statesNothingForAVersionWithoutAnAllowance() {
    assertThat(formatPreview(4, 4, DEFAULTS.withShuffle(null)))
        .doesNotContain("Allowance:", "Stalling:");
  }

  private static String formatPreview(int replicaCount, int mixerCount, RuleSettings settings) {
    return ElectionPreview.formatManifest(
        new TestElection(replicaCount, mixerCount, 10, builder -> builder.setRuleSettings(settings))
            .getManifest());
  }
}
