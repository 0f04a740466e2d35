package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.MIXERS;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

class CommitmentCutOffTest {
  private static final TestElection ELECTION =
      Scenarios.createElection(
          builder ->
              builder.setRuleSettings(
                  TestElection.RULE_SETTINGS.withCascade(
                      new CascadeSettings(13_000, 19_000, 420_000, Scenarios.ROLL_SIZE))));

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @BeforeEach
  void acceptCommitmentsUpToTheFloor() {
    driver.openPolls();
    MIXERS.subList(0, 3).forEach(mixer -> driver.decideCommitment(mixer, true));
  }

  @Test
  void commitmentsEndBeforeTheClosingTimeAndResumeWithAPostponement() {
    Schedule schedule = driver.getSnapshot().schedule();
    driver.appendTick(schedule.closingTimeMs() - Scenarios.ROLL_SIZE - 1);
    assertAdmission(ofMixer(4), true);
    driver.advanceUptime(1);
    assertAdmission(ofMixer(4), false);
    assertAdmission(ofReplica(0), true);
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() + 1)));
    assertAdmission(ofMixer(4), true);
  }

  @Test
  void excludedMixerDoesNotCountForTheFloor() {
    Scenarios.castAndClose(driver);
    driver.completeSteps(MIXERS.subList(0, 2));
    driver.postReady(ofMixer(2));
    assertAdmission(ofMixer(4), false);
    driver.decideReview(driver.postShuffle(), false);
    assertAdmission(ofMixer(4), true);
  }

  @Test
  void mixerThatIsNoLongerAwaitedDoesNotCountForTheFloor() {
    Scenarios.castAndClose(driver);
    driver.advanceUptime(29_999);
    assertAdmission(ofMixer(4), false);
    driver.advanceUptime(1);
    assertAdmission(ofMixer(4), true);
  }

  @Test
  void stallerCannotBlockCommitmentsWithTheTurnsBelowTheFloor() {
    Scenarios.castAndClose(driver);
    for (int turn = 1; turn <= 3; turn++) {
      driver.postReady(ofMixer(0));
      assertAdmission(ofMixer(4), turn == 3);
      driver.expireLease();
    }
  }

  private void assertAdmission(TrusteeId author, boolean isExpected) {
    assertThat(
            driver.findRejection(
                author, new PlaceholderMessages(ELECTION).createCommitment(author)))
        .isEqualTo(isExpected ? Optional.empty() : Optional.of(RejectionCode.PREMATURE));
    assertThat(driver.getSnapshot().getAllowedUploads(author)).hasSize(isExpected ? 2 : 0);
  }
}
