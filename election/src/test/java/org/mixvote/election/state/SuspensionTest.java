package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_SUSPENDED;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

class SuspensionTest {
  private static final long THRESHOLD_MS = 40_000;
  private static final long WINDOW_MS = RuleSettings.DEFAULT_SUSPENSION_WINDOW_MS;
  private static final long HOUR_MS = 3_600_000;
  private static final long OPENING_TIME_MS = TestElection.OPENING_TIME.toInstant().toEpochMilli();
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long RETURN_TIME_MS = CLOSING_TIME_MS + 60_000;
  private static final TestElection ELECTION = createElection(/* isRehearsal= */ false);
  private static final TestElection REHEARSAL = createElection(/* isRehearsal= */ true);

  private final ElectionDriver driver = startVoting(ELECTION);

  @Test
  void postponementTakesEffectAfterAnOutageAcrossTheClose() {
    BallotEntry pendingBallot = driver.createBallot(1, 1);
    driver.appendTick(RETURN_TIME_MS);

    assertThat(driver.getSnapshot().cascade()).isEmpty();
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.SUSPENDED);
    assertThat(driver.findRejection(pendingBallot)).contains(POLLS_SUSPENDED);

    driver.appendEntry(signReschedule(ELECTION, CLOSING_TIME_MS + HOUR_MS));
    driver.appendEntry(pendingBallot);
    driver.advanceUptime(CLOSING_TIME_MS + HOUR_MS - RETURN_TIME_MS);

    assertThat(driver.getCascade().getInput().getBallotCount()).isEqualTo(2);
  }

  @Test
  void suspensionRefusesNoBallotFinallyAndAdmitsReissues() {
    BallotEntry staleBallot = driver.createBallot(0, 2);
    driver.castBallot(0, 1);
    driver.appendTick(RETURN_TIME_MS);

    assertThat(driver.getState().precheckBallot(staleBallot.toEntry()).map(Rejection::isPermanent))
        .contains(false);
    assertThat(driver.findRejection(ELECTION.createReissue(1, 0, 1))).isEmpty();
  }

  @Test
  void onlyAGapAboveTheThresholdIsAnOutage() {
    advanceWithoutOutage(driver, CLOSING_TIME_MS - THRESHOLD_MS);
    ElectionDriver delayed = new ElectionDriver(ELECTION, driver.getLog());

    driver.appendTick(CLOSING_TIME_MS);
    delayed.appendTick(CLOSING_TIME_MS + 1);

    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.MIXING);
    assertThat(delayed.getSnapshot().getPhase()).isEqualTo(Phase.SUSPENDED);
  }

  @Test
  void closingTimeInsideTheWindowSuspendsUntilItsEnd() {
    driver.appendTick(CLOSING_TIME_MS - WINDOW_MS + 1);
    driver.advanceUptime(WINDOW_MS - 2);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.VOTING);

    driver.advanceUptime(1);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.SUSPENDED);
    assertThat(driver.getSnapshot().getWaiting().sinceTimeMs()).isEqualTo(CLOSING_TIME_MS);

    driver.advanceUptime(1);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.MIXING);
  }

  @Test
  void outageDuringASuspensionNeitherEndsNorRestartsTheWindow() {
    driver.appendTick(RETURN_TIME_MS);
    driver.appendTick(RETURN_TIME_MS + HOUR_MS);
    driver.advanceUptime(WINDOW_MS - ELECTION.getManifest().getTimeouts().maximumTickGapMs() - 1);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.SUSPENDED);

    driver.advanceUptime(1);

    assertThat(driver.findRejection(signReschedule(ELECTION, CLOSING_TIME_MS + 2 * HOUR_MS)))
        .contains(POLLS_CLOSED);
  }

  @Test
  void postponementMustNameATimeThatIsAhead() {
    driver.appendTick(RETURN_TIME_MS);

    assertThat(driver.findRejection(signReschedule(ELECTION, RETURN_TIME_MS))).contains(OBSOLETE);
    assertThat(driver.findRejection(signReschedule(ELECTION, RETURN_TIME_MS + 1))).isEmpty();
  }

  @Test
  void quorumConfirmsTheCloseOfOneSuspensionOnly() {
    CloseConfirmationEntry first = ELECTION.signCloseConfirmation(RETURN_TIME_MS);
    assertThat(driver.findRejection(first)).contains(PREMATURE);

    driver.appendTick(RETURN_TIME_MS);
    assertThat(driver.findRejection(first)).isEmpty();
    assertThat(
            driver.findRejection(
                new CloseConfirmationEntry(RETURN_TIME_MS, first.signatures().subList(0, 2))))
        .contains(INVALID_SIGNATURE);

    driver.appendEntry(signReschedule(ELECTION, RETURN_TIME_MS + 1000));
    assertThat(driver.findRejection(first)).contains(OBSOLETE);
    driver.advanceUptime(1000);
    assertThat(driver.findRejection(first)).contains(OBSOLETE);

    driver.appendEntry(ELECTION.signCloseConfirmation(RETURN_TIME_MS + 1000));
    assertThat(driver.getCascade().getInput().getBallotCount()).isEqualTo(1);
  }

  @Test
  void earlyCloseOfARehearsalEndsASuspension() {
    ElectionDriver rehearsal = startVoting(REHEARSAL);
    rehearsal.appendTick(RETURN_TIME_MS);

    rehearsal.appendEntry(signReschedule(REHEARSAL, RETURN_TIME_MS));

    assertThat(rehearsal.getSnapshot().getPhase()).isEqualTo(Phase.MIXING);
  }

  @Test
  void earlyCloseOfARehearsalIsNotSuspendedByAnOutage() {
    ElectionDriver rehearsal = startVoting(REHEARSAL);
    rehearsal.appendEntry(signReschedule(REHEARSAL, OPENING_TIME_MS));

    rehearsal.appendTick(OPENING_TIME_MS + HOUR_MS);

    assertThat(rehearsal.getSnapshot().getPhase()).isEqualTo(Phase.MIXING);
  }

  @Test
  void postponementOpensPollsAfterAnOutageOfTheWholeDay() {
    ElectionDriver unopened = new ElectionDriver(ELECTION);
    unopened.appendTick(RETURN_TIME_MS);
    unopened.completeCeremony();
    unopened.advanceUptime(1);
    assertThat(unopened.findRejection(driver.createBallot(1, 1))).contains(POLLS_SUSPENDED);

    unopened.appendEntry(signReschedule(ELECTION, CLOSING_TIME_MS + HOUR_MS));
    unopened.advanceUptime(1);

    assertThat(unopened.findRejection(driver.createBallot(1, 1))).isEmpty();
  }

  @Test
  void version1ClosesAtTheFirstTickAfterAnOutage() {
    ElectionDriver stored =
        startVoting(new TestElection(1, 1, 1, builder -> builder.setRuleSettings(null)));

    stored.appendTick(RETURN_TIME_MS);

    assertThat(stored.getSnapshot().schedule().closedTimeMs()).hasValue(RETURN_TIME_MS);
  }

  private static TestElection createElection(boolean isRehearsal) {
    return new TestElection(
        4,
        1,
        2,
        builder ->
            builder
                .setRehearsal(isRehearsal)
                .setMinimumBallotCount(1)
                .setRuleSettings(RuleSettings.createDefault(TestElection.OPENING_TIME)));
  }

  private static ElectionDriver startVoting(TestElection election) {
    ElectionDriver voting = new ElectionDriver(election);
    voting.openPolls();
    voting.castBallot(0, 1);
    return voting;
  }

  private static void advanceWithoutOutage(ElectionDriver voting, long timeMs) {
    voting.advanceUptime(timeMs - voting.getSnapshot().clock().timeMs());
  }

  private static RescheduleEntry signReschedule(TestElection election, long closingTimeMs) {
    return election.signReschedule(new Reschedule(0, OPENING_TIME_MS, closingTimeMs));
  }
}
