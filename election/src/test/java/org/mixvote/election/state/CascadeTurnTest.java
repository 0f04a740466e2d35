package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.Scenarios.REPLICAS;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.testing.ElectionDriver;

/** Turns, waivers, expiry, the grace and the deadline, with the default times. */
class CascadeTurnTest {
  private final ElectionDriver driver = Scenarios.startClosed();

  @Test
  void onlyAQuorumOfOverdueEntriesEndsALease() {
    MIXERS.subList(0, 3).forEach(driver::postReady);
    ShuffleMessage late = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT);
    OverdueMessage overdue = new OverdueMessage(0);
    driver.advanceUptime(100_000);
    REPLICAS.subList(0, 4).forEach(replica -> driver.postMessage(replica, overdue));
    assertThat(driver.findRejection(ofMixer(0), late)).isEmpty();
    assertThat(driver.findRejection(ofReplica(0), overdue)).contains(DUPLICATE);
    assertThat(driver.findRejection(ofMixer(1), overdue)).contains(UNAUTHORIZED);
    assertThat(driver.findRejection(ofReplica(4), new OverdueMessage(1))).contains(PREMATURE);

    driver.postMessage(ofReplica(4), overdue);
    assertThat(driver.findRejection(ofMixer(0), late)).contains(OBSOLETE);
    assertThat(driver.findRejection(ofReplica(5), overdue)).contains(OBSOLETE);
    driver.postReady(ofMixer(0));
    completeTurn(ofMixer(1), 13_000);
    completeTurn(ofMixer(2), 13_000);
    completeTurn(ofMixer(0), 19_000);
  }

  @Test
  void overdueEntriesCountForOneLeaseAndNotDuringItsReview() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    REPLICAS.subList(0, 4).forEach(replica -> driver.postMessage(replica, new OverdueMessage(0)));
    var review = driver.postShuffle();
    assertThat(driver.findRejection(ofReplica(4), new OverdueMessage(0))).contains(OBSOLETE);
    driver.decideReview(review, true);
    driver.postMessage(ofReplica(4), new OverdueMessage(1));
    completeTurn(ofMixer(1), 13_000);
  }

  @Test
  void onlyAnAdmissibleShuffleDefersOverdue() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    ShuffleMessage valid = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT);
    ShuffleMessage truncated = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT - 1);
    ElectionState state = driver.getState();
    assertThat(state.findLeaseOfShuffle(ELECTION.signEntry(ofMixer(0), truncated))).isEmpty();
    assertThat(state.findLeaseOfShuffle(ELECTION.signEntry(ofMixer(1), valid))).isEmpty();
    assertThat(state.findLeaseOfShuffle(ELECTION.signEntry(ofMixer(0), valid)))
        .contains(driver.getLease());
  }

  @Test
  void waiverAndLateReadyGiveOneLongTurnAfterAllFirstTurns() {
    driver.postReady(ofMixer(2));
    driver.postMessage(ofMixer(1), PLACEHOLDERS.createWaiver(ofMixer(1)));
    driver.advanceUptime(30_000);
    driver.postReady(ofMixer(4));
    driver.advanceUptime(1);
    driver.postReady(ofMixer(0));

    assertThat(MIXERS).filteredOn(driver.getCascade()::hasWaiver).isEqualTo(MIXERS.subList(0, 2));
    completeTurn(ofMixer(2), 13_000);
    completeTurn(ofMixer(4), 13_000);
    completeTurn(ofMixer(1), 32_000);
    assertThat(driver.getLease().durationMs()).isEqualTo(32_000);
    driver.expireLease();
    assertThat(driver.getCascade().getStatus(ofMixer(0))).isEqualTo(CascadeStatus.OUT_OF_ATTEMPTS);
  }

  @Test
  void onlyAMixersFirstReadyHasAWaiver() {
    assertThat(driver.findRejection(ofReplica(0), PLACEHOLDERS.createWaiver(ofReplica(0))))
        .contains(INVALID_CONTENT);
    driver.postReady(ofMixer(0));
    driver.expireLease();
    ReadyMessage second =
        new ReadyMessage(true, 2, PLACEHOLDERS.createWaiver(ofMixer(0)).keepList());
    assertThat(driver.findRejection(ofMixer(0), second)).contains(INVALID_CONTENT);
  }

  @Test
  void graceRunsDuringLeasesAndRestartsAtAnExpiry() {
    driver.postReady(ofReplica(0));
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.postReady(ofMixer(3));
    driver.expireLease();
    assertThat(driver.getCascade().getRemainingGraceMs(ofMixer(4))).isEqualTo(17_000);
    driver.advanceUptime(29_999);
    assertThat(driver.getCascade().getLease()).isEmpty();
    driver.advanceUptime(1);
    completeTurn(ofReplica(0), 13_000);
  }

  @Test
  void noSecondTurnStartsAfterTheDeadline() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.advanceUptime(420_000);
    List.of(ofMixer(3), ofMixer(4), ofReplica(0)).forEach(driver::postReady);
    driver.advanceUptime(1);
    completeTurn(ofMixer(3), 32_000);
    assertThat(driver.getCascade().getStatus(ofMixer(4))).isEqualTo(CascadeStatus.OUT_OF_ATTEMPTS);
    driver.expireLease();
    driver.postReady(ofReplica(0));
    completeTurn(ofReplica(0), 19_000);
  }

  @Test
  void afterTheDeadlineATimelyReadyKeepsItsTurnAndALateOneGetsNone() {
    MIXERS.subList(0, 4).forEach(driver::postReady);
    driver.advanceUptime(420_001);
    MIXERS.subList(0, 4).forEach(mixer -> completeTurn(mixer, 13_000));
    assertThat(driver.findRejection(ofMixer(4), PLACEHOLDERS.createReady(ofMixer(4), 1)))
        .contains(LIMIT_REACHED);
  }

  @Test
  void deadlineDoesNotApplyBelowTheFloor() {
    driver.completeSteps(MIXERS.subList(0, 2));
    driver.advanceUptime(420_001);
    driver.postReady(ofMixer(2));
    driver.expireLease();
    driver.postReady(ofMixer(2));
    completeTurn(ofMixer(2), 64_000);
  }

  private void completeTurn(TrusteeId expectedHolder, long expectedDurationMs) {
    assertThat(driver.getLease().holder()).isEqualTo(expectedHolder);
    assertThat(driver.getLease().durationMs()).isEqualTo(expectedDurationMs);
    driver.decideReview(driver.postShuffle(), true);
  }
}
