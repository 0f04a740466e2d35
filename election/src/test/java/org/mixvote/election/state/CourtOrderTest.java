package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.time.Cancellation;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

class CourtOrderTest {
  private static final long OPENING_TIME_MS = TestElection.OPENING_TIME.toInstant().toEpochMilli();
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long EMBARGO_TIME_MS = CLOSING_TIME_MS + 3_600_000;
  private static final TestElection ELECTION = createElection(TestElection.VERSION_4_RULE_SETTINGS);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final String REASON = "Order 12/2030 of the Cour d’appel";
  private static final CancellationEntry CANCELLATION = ELECTION.signCancellation(REASON);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @Test
  void delayedPollsOpenAtTheNewTime() {
    driver.completeCeremony();
    driver.appendEntry(signDelay(ELECTION, 5000, 5000));

    driver.appendTick(OPENING_TIME_MS + 4999);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.AWAITING_OPENING);
    driver.appendTick(OPENING_TIME_MS + 5000);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.VOTING);
  }

  @Test
  void delayNeitherShortensThePeriodNorFollowsTheOpening() {
    assertThat(driver.findRejection(signDelay(ELECTION, 5000, 4999))).contains(INVALID_CONTENT);
    assertThat(driver.findRejection(signDelay(ELECTION, -1, 5000))).contains(INVALID_CONTENT);
    driver.appendTick(OPENING_TIME_MS + 1);
    assertThat(driver.findRejection(signDelay(ELECTION, 5000, 5000))).isEmpty();

    driver.openPolls();

    assertThat(driver.findRejection(signDelay(ELECTION, 5000, 5000))).contains(OBSOLETE);
    assertThat(driver.findRejection(signDelay(ELECTION, 0, 5000))).isEmpty();
  }

  @Test
  void embargoImposedWhileMixingHoldsBackTheShares() {
    advanceTo(Phase.MIXING);
    assertThat(driver.findRejection(ELECTION.signEmbargoExtension(CLOSING_TIME_MS)))
        .contains(OBSOLETE);
    driver.appendEntry(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS));
    driver.completeSteps(List.of(MIXER));

    driver.appendTick(EMBARGO_TIME_MS - 1);
    assertThat(driver.findRejection(MIXER, createShare())).contains(PREMATURE);
    driver.appendTick(EMBARGO_TIME_MS);
    assertThat(driver.findRejection(MIXER, createShare())).isEmpty();
    assertOrdersAreObsolete();
  }

  @Test
  void sealWithoutAnEmbargoRefusesEveryOrder() {
    advanceTo(Phase.MIXING);
    driver.completeSteps(List.of(MIXER));

    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.DECRYPTION);
    assertOrdersAreObsolete();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"DECRYPTION", "FINISHED"})
  void cancellationIsFinalInEveryPhaseBeforeDecryption(Phase phase) {
    advanceTo(phase);
    ElectionSnapshot previous = driver.getSnapshot();

    driver.appendEntry(CANCELLATION);
    driver.appendTick(EMBARGO_TIME_MS + 1);

    ElectionSnapshot snapshot = driver.getSnapshot();
    long timeMs = previous.clock().timeMs();
    assertThat(snapshot.getOutcome()).contains(Outcome.CANCELLED);
    assertThat(snapshot.getPhase()).isEqualTo(Phase.FINISHED);
    assertThat(snapshot.getTally()).isEmpty();
    assertThat(snapshot.schedule().cancellation())
        .contains(new Cancellation(previous.logSize(), timeMs, REASON));
    assertThat(snapshot.schedule().closedTimeMs())
        .hasValue(previous.schedule().closedTimeMs().orElse(timeMs));
    assertThat(snapshot.schedule().openedTimeMs()).isEqualTo(previous.schedule().openedTimeMs());
    assertThat(snapshot.cascade()).isEqualTo(previous.cascade());
    assertThat(snapshot.getAllowedUploads(MIXER)).isEmpty();
    assertThat(snapshot.getWaiting().sinceTimeMs()).isEqualTo(timeMs);
    assertThat(driver.findRejection(ELECTION.createReissue(0, 0, 1))).contains(POLLS_CLOSED);
    assertThat(driver.findRejection(signDelay(ELECTION, 0, 86_400_000))).contains(POLLS_CLOSED);
    assertOrdersAreObsolete();
    if (snapshot.cascade().flatMap(Cascade::getSealedListHash).isPresent()) {
      assertThat(driver.findRejection(MIXER, createShare())).contains(OBSOLETE);
    }
  }

  @Test
  void ballotAfterACancellationIsRefusedWithinOneBlock() {
    advanceTo(Phase.VOTING);
    BallotEntry ballot = driver.createBallot(0, 2);
    Speculation speculation = driver.getState().beginSpeculation();

    assertThat(speculation.tryAppend(CANCELLATION.toEntry())).isEmpty();
    assertThat(speculation.tryAppend(ballot.toEntry()).map(Rejection::code)).contains(POLLS_CLOSED);
    assertThat(driver.findRejection(ballot)).isEmpty();
  }

  @Test
  void electionWithTooFewBallotsKeepsItsOutcome() {
    driver.closePolls();

    assertOrdersAreObsolete();
  }

  @Test
  void quorumSignsTheReason() {
    assertThat(driver.findRejection(new CancellationEntry("Other", CANCELLATION.signatures())))
        .contains(INVALID_SIGNATURE);
    assertThat(
            driver.findRejection(
                new CancellationEntry(REASON, CANCELLATION.signatures().subList(0, 2))))
        .contains(INVALID_SIGNATURE);
    assertThat(driver.findRejection(ELECTION.signCancellation("é".repeat(500)))).isEmpty();
    for (String reason : List.of("", "a\nb", "\u0085", "é".repeat(501))) {
      assertThatThrownBy(() -> ELECTION.signCancellation(reason))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void version3HasNoCourtOrders() {
    TestElection election = createElection(TestElection.VERSION_3_RULE_SETTINGS);
    ElectionDriver version3 = new ElectionDriver(election);

    assertThat(version3.findRejection(signDelay(election, 5000, 5000))).contains(INVALID_CONTENT);
    assertThat(version3.findRejection(election.signEmbargoExtension(EMBARGO_TIME_MS)))
        .contains(INVALID_CONTENT);
    assertThat(version3.findRejection(election.signCancellation(REASON))).contains(MALFORMED);
  }

  private void advanceTo(Phase phase) {
    if (phase != Phase.KEY_CEREMONY) {
      driver.completeCeremony();
    }
    if (phase.compareTo(Phase.VOTING) >= 0) {
      driver.openPolls();
      driver.castBallot(0, 1);
    }
    if (phase == Phase.SUSPENDED) {
      driver.appendTick(CLOSING_TIME_MS);
    }
    if (phase.compareTo(Phase.MIXING) >= 0) {
      driver.closePolls();
    }
    if (phase == Phase.EMBARGOED) {
      driver.appendEntry(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS));
      driver.completeSteps(List.of(MIXER));
    }
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(phase);
  }

  private void assertOrdersAreObsolete() {
    assertThat(driver.findRejection(ELECTION.signCancellation("Late"))).contains(OBSOLETE);
    assertThat(driver.findRejection(ELECTION.signEmbargoExtension(EMBARGO_TIME_MS + 86_400_000)))
        .contains(OBSOLETE);
  }

  private DecryptionShareMessage createShare() {
    return new PlaceholderMessages(ELECTION)
        .createShare(
            MIXER, driver.getCascade().getCurrentListHash(), driver.getSnapshot().getShards());
  }

  private static RescheduleEntry signDelay(
      TestElection election, long openingDelayMs, long closingDelayMs) {
    return election.signReschedule(
        new Reschedule(0, OPENING_TIME_MS + openingDelayMs, CLOSING_TIME_MS + closingDelayMs));
  }

  private static TestElection createElection(RuleSettings settings) {
    return new TestElection(
        4, 1, 1, builder -> builder.setMinimumBallotCount(1).setRuleSettings(settings));
  }
}
