package org.mixvote.replica.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.Forecast;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

/** Forecasts for 4 replicas and 20 mixers, whose steps take the board time that the test sets. */
class ForecasterTest {
  private static final long STEP_MS = 4000;
  private static final long WAIT_MS = 300_000;
  private static final List<TrusteeId> MIXERS = Committee.ofMixers(20).getMembers();
  private static final TestElection ELECTION =
      new TestElection(
          4,
          MIXERS.size(),
          1,
          builder ->
              builder
                  .setMinimumBallotCount(1)
                  .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  private static final List<byte[]> CLOSED_LOG = ElectionDriver.createClosedLog(ELECTION);

  private final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);
  private final long closeTimeMs = getTimeMs();
  private final Set<TrusteeId> failedTrustees = new HashSet<>();
  private final List<Health.Margin> margins = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4000, 4000", "1000, 7000", "7000, 1000"})
  void everyForecastFromTheThirdStepOnIsCloseToTheTruth(long evenStepMs, long oddStepMs) {
    MIXERS.forEach(driver::postReady);
    runStep(2 * STEP_MS);
    runStep(evenStepMs);
    List<Long> forecastsMs = new ArrayList<>();
    for (int step = 3; step <= MIXERS.size(); step++) {
      runStep(step % 2 == 0 ? evenStepMs : oddStepMs);
      forecastsMs.add(predictResultTimeMs() - closeTimeMs);
    }

    long truthMs = getTimeMs() + 10_000 - closeTimeMs;
    assertThat(forecastsMs)
        .hasSize(18)
        .allSatisfy(forecastMs -> assertThat(forecastMs).isCloseTo(truthMs, withinPercentage(10)));
  }

  @Test
  void oneStalledStepDelaysTheResultOnlyByItself() {
    startCascade();
    long resultTimeMs = predictResultTimeMs();
    runStep(STEP_MS + 60_000);
    runStep(STEP_MS);

    assertThat(predictResultTimeMs()).isEqualTo(resultTimeMs + 60_000);
  }

  @Test
  void failedHolderAddsItsTurnAndTheReplicasShuffles() {
    startCascade();
    long resultTimeMs = predictResultTimeMs();
    TrusteeId holder = driver.getLease().holder();
    failedTrustees.add(holder);

    int replicaStepCount = ELECTION.getManifest().getCommittee(Role.REPLICA).shuffleFloor();
    assertThat(predictResultTimeMs())
        .isEqualTo(
            resultTimeMs + driver.getLease().durationMs() + (replicaStepCount - 1) * STEP_MS);
    assertThat(buildForecast(true).deadlines())
        .containsExactly(new Forecast.Deadline(Node.of(holder), getTimeMs() + WAIT_MS));
  }

  @Test
  void failedAbsentMixerIsExpectedToCostItsGraceUntilThatHasPassed() {
    failedTrustees.add(MIXERS.getLast());
    driver.completeSteps(MIXERS.subList(0, MIXERS.size() - 1));
    long graceMs = ELECTION.getManifest().getTimeouts().graceMs();
    long resultTimeMs = predictResultTimeMs();
    assertThat(resultTimeMs - closeTimeMs).isBetween(graceMs, graceMs + STEP_MS);

    driver.advanceUptime(graceMs);
    assertThat(predictResultTimeMs()).isEqualTo(resultTimeMs + WAIT_MS);
  }

  @Test
  void holderThatTheFloorNeedsHasNoDeadline() {
    startCascade();
    failedTrustees.addAll(MIXERS);

    assertThat(buildForecast(true).deadlines()).isEmpty();
  }

  @Test
  void lateStepsNeverPutTheResultInThePast() {
    startCascade();
    while (driver.getCascade().getLease().isPresent()) {
      driver.advanceUptime(50_000);
      assertThat(predictResultTimeMs()).isGreaterThan(getTimeMs());
      runStep(STEP_MS);
    }
    driver.advanceUptime(1_000_000);

    assertThat(predictResultTimeMs()).isGreaterThan(getTimeMs());
  }

  @Test
  void blockedCountAndOutdatedViewHaveNoTime() {
    startCascade();
    assertThat(buildForecast(false)).isEqualTo(new Forecast(null, 5, false, List.of()));

    margins.add(new Health.Margin(Health.Threshold.DECRYPTION, Role.MIXER, 13, 14, 20));
    assertThat(buildForecast(true).blocked()).isTrue();
    assertThat(buildForecast(true).resultTimeMs()).isNull();
  }

  private void startCascade() {
    MIXERS.forEach(driver::postReady);
    for (int step = 0; step < 5; step++) {
      runStep(STEP_MS);
    }
  }

  private void runStep(long durationMs) {
    driver.advanceUptime(durationMs);
    driver.decideReview(driver.postShuffle(), true);
  }

  private long getTimeMs() {
    return driver.getSnapshot().clock().timeMs();
  }

  private long predictResultTimeMs() {
    return Objects.requireNonNull(buildForecast(true).resultTimeMs());
  }

  private Forecast buildForecast(boolean isViewRecent) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    List<Health.NodeHealth> nodes =
        snapshot.manifest().getTrustees().stream().map(this::describeNode).toList();
    return new Forecaster(snapshot, new Health("", nodes, margins), _ -> OptionalLong.of(WAIT_MS))
        .buildForecast(snapshot.getWaiting().trustees(), isViewRecent);
  }

  private Health.NodeHealth describeNode(TrusteeId trustee) {
    Health.State state =
        failedTrustees.contains(trustee) ? Health.State.UNREACHABLE : Health.State.READY;
    return new Health.NodeHealth(
        Node.of(trustee), state, 0, null, null, false, null, null, null, null);
  }
}
