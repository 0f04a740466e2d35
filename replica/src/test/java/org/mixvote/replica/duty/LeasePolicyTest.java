package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

/**
 * The allowances of manifest version 4, for 7 replicas and 4 mixers, on a clock that the test sets.
 */
class LeasePolicyTest {
  private static final long ALLOWANCE_MS = 100_000;
  private static final long TICK_MS = 1000;
  private static final long GRACE_MS = Timeouts.DEFAULT.graceMs();
  private static final long MAXIMUM_GAP_MS = Timeouts.DEFAULT.computeBlockGapMs(2);
  private static final List<TrusteeId> MIXERS = Committee.ofMixers(4).getMembers();
  private static final TrusteeId SLOW_MIXER = MIXERS.getLast();
  private static final TestElection ELECTION =
      new TestElection(
          7,
          MIXERS.size(),
          1,
          builder ->
              builder
                  .setMinimumBallotCount(1)
                  .setRuleSettings(
                      TestElection.VERSION_4_RULE_SETTINGS
                          .withCascade(CascadeSettings.BASE)
                          .withAllowanceMs(ALLOWANCE_MS)));
  private static final List<byte[]> CLOSED_LOG = ElectionDriver.createClosedLog(ELECTION);

  private final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);
  private final Set<TrusteeId> runningMixers = new HashSet<>(MIXERS);
  private long timeMs;
  private final MixerExtensions heartbeats =
      new MixerExtensions(ELECTION.getManifest(), () -> timeMs);
  private final LeasePolicy policy =
      new LeasePolicy(ELECTION.getManifest(), heartbeats, () -> timeMs);

  @Test
  void bothTurnsOfARunningMixerShareOneAllowance() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.postReady(SLOW_MIXER);
    assertThat(measureMs(this::isOverdue)).isEqualTo(ALLOWANCE_MS);

    driver.expireLease();
    driver.postReady(SLOW_MIXER);
    assertThat(measureMs(this::isOverdue)).isZero();
  }

  @Test
  void silentMixerLosesItsTurnAndKeepsTheRestOfItsAllowance() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.postReady(SLOW_MIXER);
    recordView();
    runningMixers.remove(SLOW_MIXER);
    assertThat(measureMs(this::isOverdue)).isEqualTo(CascadeSettings.BASE.firstTurnMs());

    driver.expireLease();
    runningMixers.add(SLOW_MIXER);
    driver.postReady(SLOW_MIXER);
    assertThat(measureMs(this::isOverdue))
        .isEqualTo(ALLOWANCE_MS - CascadeSettings.BASE.firstTurnMs());
  }

  @Test
  void announcedWaitIsTheTimeUntilOverdue() {
    driver.postReady(SLOW_MIXER);
    measureMs(() -> timeMs >= ALLOWANCE_MS / 4);

    assertThat(policy.findRemainingWaitMs(driver.getSnapshot(), SLOW_MIXER))
        .hasValue(measureMs(this::isOverdue));
  }

  @Test
  void announcedWaitOfASilentMixerIsItsTurnOrItsGrace() {
    runningMixers.clear();
    driver.postReady(SLOW_MIXER);
    recordView();

    assertThat(policy.findRemainingWaitMs(driver.getSnapshot(), MIXERS.getFirst()))
        .hasValue(GRACE_MS);
    assertThat(policy.findRemainingWaitMs(driver.getSnapshot(), TrusteeId.ofReplica(0))).isEmpty();
    assertThat(policy.findRemainingWaitMs(driver.getSnapshot(), SLOW_MIXER))
        .hasValue(measureMs(this::isOverdue));
  }

  @Test
  void anotherMixersTurnsReduceNoAllowance() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    measureMs(this::isOverdue);
    driver.expireLease();

    assertThat(measureMs(this::isOverdue)).isEqualTo(ALLOWANCE_MS);
  }

  @Test
  void voidedLeaseIsRefundedAndNeverOverdue() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    Review<ShuffleMessage> invalid = driver.postShuffle();
    assertThat(measureMs(() -> isOverdue() || timeMs >= 2 * ALLOWANCE_MS))
        .isEqualTo(2 * ALLOWANCE_MS);

    driver.decideReview(invalid, false);
    assertThat(measureMs(this::isOverdue)).isEqualTo(ALLOWANCE_MS);
  }

  @Test
  void gapBetweenViewsCostsAtMostOneBlockGapAndRestartsNoAllowance() {
    driver.postReady(SLOW_MIXER);
    measureMs(() -> timeMs >= ALLOWANCE_MS / 2);
    timeMs += 10 * ALLOWANCE_MS;

    assertThat(measureMs(this::isOverdue)).isEqualTo(ALLOWANCE_MS / 2 - MAXIMUM_GAP_MS);
  }

  @Test
  void allowanceEndsBetweenViewsOnlyWithinOneBlockGap() {
    driver.postReady(SLOW_MIXER);
    measureMs(() -> timeMs >= ALLOWANCE_MS - MAXIMUM_GAP_MS - TICK_MS);
    assertThat(policy.findRecheckDelayMs(driver.getSnapshot(), false)).isEmpty();
    timeMs += TICK_MS;
    recordView();
    assertThat(policy.findRecheckDelayMs(driver.getSnapshot(), false)).hasValue(MAXIMUM_GAP_MS);

    timeMs += MAXIMUM_GAP_MS - 1;
    assertThat(isOverdue()).isFalse();
    timeMs += 1;
    assertThat(isOverdue()).isTrue();
    timeMs += 10 * ALLOWANCE_MS;
    assertThat(policy.isOverdue(driver.getSnapshot(), /* hasShuffle= */ true)).isFalse();
  }

  @Test
  void censoredShuffleAddsOneBlockGap() {
    driver.postReady(SLOW_MIXER);

    assertThat(measureMs(() -> policy.isOverdue(driver.getSnapshot(), true)))
        .isEqualTo(ALLOWANCE_MS + MAXIMUM_GAP_MS);
  }

  @Test
  void turnBelowTheFloorHasANewAllowance() {
    for (int turn = 1; turn <= 2; turn++) {
      driver.postReady(SLOW_MIXER);
      measureMs(this::isOverdue);
      driver.expireLease();
    }
    driver.postReady(SLOW_MIXER);

    assertThat(measureMs(this::isOverdue))
        .isEqualTo(ALLOWANCE_MS + 2 * CascadeSettings.BASE.secondTurnMs());
  }

  @Test
  void absentMixersShareOneAllowanceFromWhenNobodyElseIsAwaited() {
    driver.completeSteps(MIXERS.subList(0, 2));
    driver.postReady(MIXERS.get(2));
    driver.advanceUptime(GRACE_MS);
    measureMs(() -> timeMs >= ALLOWANCE_MS / 2);
    driver.decideReview(driver.postShuffle(), true);

    assertThat(measureMs(this::mayReplaceMixers)).isEqualTo(ALLOWANCE_MS);
    assertThat(policy.isAwaitedWhileAbsent(SLOW_MIXER)).isFalse();
    driver.postReady(SLOW_MIXER);
    assertThat(measureMs(this::isOverdue))
        .as("the late mixer's own allowance")
        .isEqualTo(ALLOWANCE_MS);
  }

  @Test
  void returningMixerSuspendsAReplicasLeaseForTheSameAllowance() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.advanceUptime(GRACE_MS);
    recordView();
    runningMixers.remove(SLOW_MIXER);
    assertThat(measureMs(this::mayReplaceMixers)).isEqualTo(GRACE_MS);
    driver.postReady(TrusteeId.ofReplica(0));
    runningMixers.add(SLOW_MIXER);

    long suspensionMs = measureMs(() -> !policy.isLeaseSuspended(driver.getSnapshot()));

    assertThat(suspensionMs).isBetween(ALLOWANCE_MS - GRACE_MS, ALLOWANCE_MS - GRACE_MS + TICK_MS);
    assertThat(measureMs(this::isOverdue))
        .as("a replica's turn")
        .isEqualTo(CascadeSettings.BASE.firstTurnMs() + CascadeSettings.BASE.secondTurnMs());
  }

  /** Otherwise heartbeats to one lease holder at a time would use each replica's allowance. */
  @Test
  void absenceAllowanceRunsWhileHeartbeatsReachOnlyOtherReplicas() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.advanceUptime(GRACE_MS);
    runningMixers.remove(SLOW_MIXER);
    driver.postReady(TrusteeId.ofReplica(0));
    measureMs(() -> timeMs >= ALLOWANCE_MS);

    runningMixers.add(SLOW_MIXER);

    assertThat(measureMs(() -> !policy.isLeaseSuspended(driver.getSnapshot()))).isZero();
  }

  /** Returns the time until {@code condition} holds, with a view after each tick. */
  private long measureMs(BooleanSupplier condition) {
    long startTimeMs = timeMs;
    for (recordView(); !condition.getAsBoolean(); recordView()) {
      assertThat(timeMs - startTimeMs).isLessThan(10 * ALLOWANCE_MS);
      timeMs += TICK_MS;
    }
    return timeMs - startTimeMs;
  }

  private void recordView() {
    runningMixers.forEach(heartbeats::recordHeartbeat);
    for (int index = 1; index < 7; index++) {
      heartbeats.recordPeerReport(
          TrusteeId.ofReplica(index), timeMs, heartbeats.computeHeartbeatAgesMs());
    }
    policy.recordView(driver.getSnapshot());
  }

  private boolean isOverdue() {
    return policy.isOverdue(driver.getSnapshot(), false);
  }

  private boolean mayReplaceMixers() {
    return policy.mayReplaceMixers(driver.getSnapshot());
  }
}
