package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

class EmbargoTest {
  private static final OffsetDateTime EMBARGO_TIME = TestElection.CLOSING_TIME.plusHours(1);
  private static final long EMBARGO_TIME_MS = EMBARGO_TIME.toInstant().toEpochMilli();
  private static final TestElection ELECTION =
      new TestElection(
          4,
          1,
          1,
          builder ->
              builder
                  .setRehearsal(true)
                  .setMinimumBallotCount(1)
                  .setRuleSettings(TestElection.RULE_SETTINGS.withEmbargoTime(EMBARGO_TIME)));
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @BeforeEach
  void castBallot() {
    driver.openPolls();
    driver.decideCommitment(MIXER, true);
    driver.castBallot(0, 1);
  }

  @Test
  void sealedElectionAdmitsNoShareBeforeTheEmbargoEnds() {
    sealCascade();
    DecryptionShareMessage share =
        new PlaceholderMessages(ELECTION)
            .createShare(
                MIXER, driver.getCascade().getCurrentListHash(), driver.getSnapshot().getShards());

    assertThat(driver.findRejection(MIXER, share)).contains(PREMATURE);
    assertThat(driver.getSnapshot().getAllowedUploads(MIXER)).isEmpty();
    assertEmbargoEndsAt(EMBARGO_TIME_MS);
    assertThat(driver.findRejection(MIXER, share)).isEmpty();
  }

  @Test
  void postponementMovesTheEmbargoButAnEarlyCloseDoesNot() {
    Schedule schedule = driver.getSnapshot().schedule();
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() + 7000)));
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(1, schedule.openingTimeMs(), schedule.openingTimeMs())));
    sealCascade();

    assertEmbargoEndsAt(EMBARGO_TIME_MS + 7000);
  }

  @Test
  void quorumExtendsTheEmbargoUntilItEnds() {
    sealCascade();
    EmbargoExtensionEntry extension = ELECTION.signEmbargoExtension(EMBARGO_TIME_MS + 1000);
    assertThat(
            driver.findRejection(
                new EmbargoExtensionEntry(EMBARGO_TIME_MS + 2000, extension.signatures())))
        .contains(INVALID_SIGNATURE);

    driver.appendEntry(extension);

    assertThat(driver.findRejection(extension)).contains(OBSOLETE);
    assertEmbargoEndsAt(EMBARGO_TIME_MS + 1000);
    assertThat(driver.findRejection(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS + 2000)))
        .contains(OBSOLETE);
  }

  @Test
  void postponementVoidsOnlyAnExtensionWhoseTimeItCovers() {
    Schedule schedule = driver.getSnapshot().schedule();
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() + 7000)));

    assertThat(driver.findRejection(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS + 7000)))
        .contains(OBSOLETE);
    driver.appendEntry(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS + 7001));
    sealCascade();
    assertEmbargoEndsAt(EMBARGO_TIME_MS + 7001);
  }

  @Test
  void quorumCannotImposeAnEmbargo() {
    assertThat(
            new ElectionDriver(Scenarios.ELECTION)
                .findRejection(Scenarios.ELECTION.signEmbargoExtension(EMBARGO_TIME_MS)))
        .contains(INVALID_CONTENT);
  }

  private void sealCascade() {
    driver.closePolls();
    driver.completeSteps(List.of(MIXER));
  }

  private void assertEmbargoEndsAt(long timeMs) {
    driver.appendTick(timeMs - 1);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.EMBARGOED);
    driver.appendTick(timeMs);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.DECRYPTION);
  }
}
