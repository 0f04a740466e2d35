package org.mixvote.node.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.trustee.mixer.LinkProbe;

class AllowanceChecksTest {
  private static final Duration ALLOWANCE = Duration.ofSeconds(90);
  private static final ShuffleScheme SCHEME = new ShuffleScheme.BayerGroth(1);
  private static final AllowanceChecks CHECKS =
      new AllowanceChecks(4_000_000, SCHEME, 2, ALLOWANCE);

  @ParameterizedTest
  @CsvSource({
    "8, 940, 940, PASS",
    "25, 238, 238, PASS",
    "8, 100, 940, PASS",
    "8, 940, 100, FAIL",
    "8, 25, 940, FAIL",
    "70, 940, 940, WARN",
    "80, 940, 940, FAIL"
  })
  void coresAndBothDirectionsShareTheAllowance(
      long computeSeconds, double downloadMbps, double uploadMbps, String expected) {
    assertThat(
            CHECKS.checkStep(
                Duration.ofSeconds(computeSeconds),
                Optional.of(new LinkProbe.Rates(downloadMbps, uploadMbps))))
        .map(finding -> finding.verdict() + " " + finding.check())
        .containsExactly("PASS link", expected + " speed");
  }

  @Test
  void unmeasuredLinkIsAWarningUnlessTheRollIsSmall() {
    Duration computeTime = Duration.ofSeconds(8);

    assertThat(CHECKS.checkStep(computeTime, Optional.empty()))
        .map(finding -> finding.verdict() + " " + finding.check())
        .containsExactly("WARN link", "PASS speed");
    assertThat(
            new AllowanceChecks(10_000, SCHEME, 2, ALLOWANCE)
                .checkStep(computeTime, Optional.empty()))
        .map(Finding::check)
        .containsExactly("speed");
  }
}
