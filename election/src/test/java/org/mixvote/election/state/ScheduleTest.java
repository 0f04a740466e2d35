package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_NOT_OPEN;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.merkle.MerkleHash;

class ScheduleTest {
  private final ElectionDriver driver = Scenarios.startOpen();
  private final long openingTimeMs = driver.getSnapshot().schedule().openingTimeMs();
  private final long closingTimeMs = driver.getSnapshot().schedule().closingTimeMs();

  @Test
  void everyBallotLoggedBeforeTheClosingTickIsInTheInput() {
    driver.appendTick(closingTimeMs - 1);
    BallotEntry late = driver.createBallot(5, 1);
    assertThat(driver.findRejection(late)).isEmpty();
    Scenarios.castAndClose(driver);
    assertThat(driver.getCascade().getInput().getBallotCount()).isEqualTo(BALLOT_COUNT);
    assertThat(driver.findRejection(late)).contains(POLLS_CLOSED);
  }

  @Test
  void ballotWaitsUntilTheOpeningTick() {
    BallotEntry ballot = driver.createBallot(0, 1);
    ElectionDriver early =
        new ElectionDriver(ELECTION, driver.getLog().subList(0, driver.getLog().size() - 1));
    early.appendTick(openingTimeMs - 1);
    assertThat(early.findRejection(ballot)).contains(POLLS_NOT_OPEN);
    early.appendTick(openingTimeMs);
    assertThat(early.findRejection(ballot)).isEmpty();
  }

  @Test
  void revotesDoNotCountTowardsTheMinimum() {
    List.of(0, 1, 1, 1).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    assertThat(driver.getSnapshot().getOutcome()).contains(Outcome.TOO_FEW_BALLOTS);
    assertThat(driver.getSnapshot().getSealedListHash()).isEmpty();
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(0))).isEmpty();
    assertThat(
            driver.findRejection(
                ofMixer(0), PLACEHOLDERS.createShare(ofMixer(0), Hash.compute(), List.of())))
        .contains(OBSOLETE);
  }

  @Test
  void electionWithoutAKeyEndsAtTheClosingTime() {
    ElectionDriver unprepared = new ElectionDriver(ELECTION);
    unprepared.closePolls();
    assertThat(unprepared.getSnapshot().getOutcome()).contains(Outcome.TOO_FEW_BALLOTS);
    assertThat(unprepared.getSnapshot().getWaiting().sinceTimeMs()).isEqualTo(closingTimeMs);
    assertThat(unprepared.findRejection(driver.createBallot(0, 1))).contains(POLLS_CLOSED);
  }

  @Test
  void uptimeCapsEachGapAndTimeNeverDecreases() {
    long uptimeMs = driver.getSnapshot().clock().uptimeMs();
    driver.appendTick(openingTimeMs + 10);
    driver.appendTick(openingTimeMs + 3_600_000);
    assertThat(driver.getSnapshot().clock().uptimeMs())
        .isEqualTo(uptimeMs + 10 + MANIFEST.getTimeouts().maximumTickGapMs());
    assertThat(driver.getSnapshot().clock().firstEntryHash())
        .contains(MerkleHash.hashLeaf(driver.getLog().getFirst()));
    assertThatThrownBy(() -> driver.appendTick(openingTimeMs))
        .hasMessageContaining("before the board time");
  }

  /**
   * The leader jumps to the upper bound of the skew, and then adds 1 ms until it is at the lower.
   */
  @ParameterizedTest
  @ValueSource(longs = {25, 1000, 2499, 3000})
  void leaderCannotSlowTheUptime(long blockIntervalMs) {
    long skewMs = MANIFEST.getTimeouts().clockSkewMs();
    long startUptimeMs = driver.getSnapshot().clock().uptimeMs();
    long trueTimeMs = openingTimeMs;

    while (trueTimeMs < openingTimeMs + 600_000) {
      trueTimeMs += blockIntervalMs;
      long earliestTimeMs = driver.getSnapshot().clock().timeMs() + 1;
      driver.appendTick(
          earliestTimeMs >= trueTimeMs - skewMs ? earliestTimeMs : trueTimeMs + skewMs);
    }

    assertThat(driver.getSnapshot().clock().uptimeMs() - startUptimeMs)
        .isCloseTo(trueTimeMs - openingTimeMs, within(skewMs));
  }

  @Test
  void quorumPostponesTheClose() {
    RescheduleEntry entry =
        ELECTION.signReschedule(new Reschedule(0, openingTimeMs, closingTimeMs + 1000));
    assertThat(
            driver.findRejection(
                new RescheduleEntry(entry.reschedule(), entry.signatures().subList(0, 4))))
        .contains(INVALID_SIGNATURE);
    driver.appendEntry(entry);
    assertThat(driver.findRejection(entry)).contains(OBSOLETE);
    driver.appendTick(closingTimeMs - MANIFEST.getRules().suspensionWindowMs());
    driver.appendTick(closingTimeMs + 999);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.VOTING);
    driver.appendTick(closingTimeMs + 1000);
    assertThat(
            driver.findRejection(
                ELECTION.signReschedule(new Reschedule(1, openingTimeMs, closingTimeMs + 9000))))
        .contains(POLLS_CLOSED);
  }

  @Test
  void realElectionAllowsNothingButAPostponement() {
    assertThat(
            driver.findRejection(
                ELECTION.signReschedule(new Reschedule(0, openingTimeMs, closingTimeMs - 1))))
        .contains(INVALID_CONTENT);
    assertThat(
            driver.findRejection(ELECTION.signReschedule(new Reschedule(0, 0, closingTimeMs + 1))))
        .contains(INVALID_CONTENT);
    assertThat(
            driver.findRejection(
                ELECTION.signReschedule(new Reschedule(1, openingTimeMs, closingTimeMs + 1))))
        .contains(PREMATURE);
  }

  @Test
  void rehearsalOpensAndClosesEarlyAtTheNextTick() {
    TestElection election = new TestElection(1, 1, 1, builder -> builder.setRehearsal(true));
    ElectionDriver rehearsal = new ElectionDriver(election);
    rehearsal.completeCeremony();
    rehearsal.appendEntry(election.signReschedule(new Reschedule(0, 0, closingTimeMs)));
    rehearsal.advanceUptime(1);
    rehearsal.appendEntry(election.signReschedule(new Reschedule(1, 0, 0)));
    assertThat(rehearsal.getSnapshot().schedule().isOpen()).isTrue();
    rehearsal.advanceUptime(1);
    assertThat(rehearsal.getSnapshot().schedule().hasClosed()).isTrue();
  }
}
