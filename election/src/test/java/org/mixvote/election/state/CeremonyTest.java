package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_PROOF;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.time.OffsetDateTime;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.ceremony.CeremonyPhase;
import org.mixvote.election.state.ceremony.InvalidDeal;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;

class CeremonyTest {
  private static final long TIMEOUT_MS = MANIFEST.getTimeouts().ceremonyTimeoutMs();

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @Test
  void fullParticipationConfirmsTheSumOfBothKeysWithoutATimeout() {
    driver.completeCeremony();
    Point expectedKey =
        MANIFEST.getTrustees().stream()
            .map(
                trustee ->
                    driver
                        .getSnapshot()
                        .getCeremony(trustee.role())
                        .getDeals()
                        .get(trustee.index()))
            .map(deal -> deal.commitments().getFirst())
            .reduce(Point.IDENTITY, Point::add);
    assertThat(driver.getSnapshot().getElectionKey()).contains(expectedKey);
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.AWAITING_OPENING);
    assertThat(driver.getSnapshot().getBallotContext()).isEmpty();
  }

  @Test
  void dealingWaitsBelowTheFloorAndTimesOutFromTheFloor() {
    postDeals(0, 1, 2, 3);
    driver.advanceUptime(2 * TIMEOUT_MS);
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.DEALING);
    assertThat(driver.getSnapshot().getWaiting().trustees())
        .contains(ofReplica(4), ofMixer(0))
        .doesNotContain(ofReplica(3));
    postDeals(4);
    driver.advanceUptime(TIMEOUT_MS - 1);
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.DEALING);
    driver.advanceUptime(1);
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.CONFIRMING);
  }

  @Test
  void confirmationNeedsTheFloorAndThenTheTimeout() {
    postDeals(0, 1, 2, 3, 4, 5, 6);
    postConfirmations(0, 1, 2, 3);
    driver.advanceUptime(2 * TIMEOUT_MS);
    postConfirmations(4);
    assertThat(getCeremony().getKey()).isEmpty();
    driver.advanceUptime(TIMEOUT_MS);
    assertThat(getCeremony().getKey()).isPresent();
    assertThat(driver.findRejection(ofReplica(5), getCeremony().createConfirmation()))
        .contains(OBSOLETE);
  }

  @Test
  void lateDealsCompleteADealerSetWhoseByzantineMembersNeverConfirm() {
    postDeals(0, 1, 2, 3, 4);
    driver.advanceUptime(TIMEOUT_MS);
    postConfirmations(2, 3, 4);
    assertThat(driver.findRejection(ofReplica(5), getCeremony().createConfirmation()))
        .contains(UNAUTHORIZED);
    postDeals(5, 6);
    assertThat(getCeremony().getConfirmers()).isEmpty();
    postConfirmations(2, 3, 4, 5, 6);
    driver.advanceUptime(TIMEOUT_MS);
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.CONFIRMED);
  }

  @Test
  void lateDealCannotChangeAConfirmedKey() {
    postDeals(0, 1, 2, 3, 4);
    driver.advanceUptime(TIMEOUT_MS);
    postConfirmations(0, 1, 2, 3, 4);
    assertThat(driver.findRejection(ofReplica(5), ELECTION.createDeal(ofReplica(5))))
        .contains(OBSOLETE);
  }

  @Test
  void confirmationIsNotValidAgainWhenItsDealerSetRecurs() {
    postDeals(0, 1, 2, 3, 4);
    driver.advanceUptime(TIMEOUT_MS);
    ConfirmationMessage first = getCeremony().createConfirmation();
    assertThat(driver.findRejection(ofReplica(0), new ConfirmationMessage(1, Hash.compute())))
        .contains(INVALID_CONTENT);
    assertThat(
            driver.findRejection(ofReplica(0), new ConfirmationMessage(2, first.dealerSetHash())))
        .contains(PREMATURE);
    postConfirmations(0);
    assertThat(driver.findRejection(ofReplica(0), first)).contains(DUPLICATE);
    postCheatingDeal(5);
    driver.postMessage(ofReplica(0), createComplaint(5));
    assertThat(getCeremony().createConfirmation().dealerSetHash()).isEqualTo(first.dealerSetHash());
    assertThat(driver.findRejection(ofReplica(0), first)).contains(OBSOLETE);
  }

  @Test
  void refusesACopiedDealAndASecondDeal() {
    DealMessage deal = ELECTION.createDeal(ofReplica(0));
    assertThat(driver.findRejection(ofReplica(1), deal)).contains(INVALID_PROOF);
    driver.postMessage(ofReplica(0), deal);
    assertThat(driver.findRejection(ofReplica(0), ELECTION.createCheatingDeal(ofReplica(0))))
        .contains(DUPLICATE);
  }

  @Test
  void falseComplaintRemovesNobody() {
    postDeals(1);
    postCheatingDeal(2);
    assertThat(driver.findRejection(ofReplica(0), createComplaint(1))).contains(INVALID_PROOF);
    assertThat(driver.findRejection(ofReplica(3), createComplaint(2))).contains(INVALID_PROOF);
    assertThat(driver.findRejection(ofReplica(0), createComplaint(2))).isEmpty();
  }

  @Test
  void complaintAgainstAConfirmedKeyOnlyNamesTheDealer() {
    postCheatingDeal(6);
    driver.completeCeremony();
    Point confirmedKey = driver.getSnapshot().getElectionKey().orElseThrow();
    ComplaintMessage complaint = createComplaint(6);

    driver.postMessage(ofReplica(0), complaint);
    driver.appendTick(driver.getSnapshot().schedule().openingTimeMs());

    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.VOTING);
    assertThat(driver.getSnapshot().getElectionKey()).contains(confirmedKey);
    assertThat(getCeremony().getRemovedDealers()).isEmpty();
    assertThat(getCeremony().getInvalidDeals().values())
        .containsExactly(new InvalidDeal(ofReplica(6), 1, new TreeSet<>(List.of(0))));
    assertThat(driver.findRejection(ofReplica(0), complaint)).contains(DUPLICATE);
  }

  @Test
  void complaintBeforeConfirmationRemovesTheDealerForGood() {
    postCheatingDeal(6);
    ComplaintMessage complaint = createComplaint(6);

    driver.postMessage(ofReplica(0), complaint);

    assertThat(getCeremony().getRemovedDealers()).containsExactly(6);
    assertThat(getCeremony().hasLostShare(0)).isFalse();
    assertThat(driver.findRejection(ofReplica(0), complaint)).contains(OBSOLETE);
    assertThat(driver.findRejection(ofReplica(6), ELECTION.createDeal(ofReplica(6))))
        .contains(DUPLICATE);
  }

  @Test
  void noStepTimesOutBeforeTheKeyDeadline() {
    OffsetDateTime deadline = TestElection.OPENING_TIME.minusHours(1);
    TestElection election =
        Scenarios.createElection(
            builder ->
                builder.setRuleSettings(TestElection.RULE_SETTINGS.withKeyDeadline(deadline)));
    ElectionDriver early = new ElectionDriver(election);
    Stream.concat(Scenarios.MIXERS.stream(), Scenarios.REPLICAS.stream().limit(5))
        .forEach(dealer -> early.postMessage(dealer, election.createDeal(dealer)));

    early.advanceUptime(2 * TIMEOUT_MS);
    early.appendTick(deadline.toInstant().toEpochMilli() - 1);
    assertThat(early.getSnapshot().mixerCeremony().getPhase()).isEqualTo(CeremonyPhase.CONFIRMING);
    assertThat(early.getSnapshot().replicaCeremony().getPhase()).isEqualTo(CeremonyPhase.DEALING);

    early.advanceUptime(1);
    assertThat(early.getSnapshot().replicaCeremony().getPhase())
        .isEqualTo(CeremonyPhase.CONFIRMING);
  }

  @Test
  void version1ComplaintUndoesAConfirmedKeyUntilPollsOpen() {
    TestElection election = new TestElection(4, 1, 1, builder -> builder.setRuleSettings(null));
    DealMessage deal = election.createCheatingDeal(ofReplica(3));
    ComplaintMessage complaint = election.createComplaint(ofReplica(0), 3, deal.deal());
    ElectionDriver stored = new ElectionDriver(election);
    stored.postMessage(ofReplica(3), deal);
    stored.completeCeremony();
    ElectionDriver opened = new ElectionDriver(election, stored.getLog());
    opened.openPolls();

    stored.postMessage(ofReplica(0), complaint);

    assertThat(stored.getSnapshot().getPhase()).isEqualTo(Phase.KEY_CEREMONY);
    assertThat(opened.findRejection(ofReplica(0), complaint)).contains(OBSOLETE);
  }

  @Test
  void complaintBelowTheFloorReopensDealing() {
    postDeals(0, 1, 2, 3);
    postCheatingDeal(4);
    driver.advanceUptime(TIMEOUT_MS);
    driver.postMessage(ofReplica(0), createComplaint(4));
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.DEALING);
    postDeals(5, 6);
    assertThat(getCeremony().getPhase()).isEqualTo(CeremonyPhase.CONFIRMING);
  }

  @Test
  void complaintAfterTheOpeningShowsTheLostShare() {
    postCheatingDeal(6);
    driver.openPolls();
    driver.postMessage(ofReplica(0), createComplaint(6));

    assertThat(getCeremony().hasLostShare(0)).isTrue();
    assertThat(getCeremony().hasLostShare(1)).isFalse();
  }

  @Test
  void preverificationRefusesAFalseComplaint() {
    driver.openPolls();
    byte[] entry = ELECTION.signEntry(ofReplica(0), createComplaint(1));

    assertThat(driver.getState().preverify(List.of(entry)).values())
        .extracting(Rejection::code)
        .containsExactly(INVALID_PROOF);
  }

  private Ceremony getCeremony() {
    return driver.getSnapshot().replicaCeremony();
  }

  private ComplaintMessage createComplaint(int dealerIndex) {
    return ELECTION.createComplaint(
        ofReplica(0), dealerIndex, getCeremony().getDeals().get(dealerIndex));
  }

  private void postCheatingDeal(int index) {
    driver.postMessage(ofReplica(index), ELECTION.createCheatingDeal(ofReplica(index)));
  }

  private void postDeals(int... indexes) {
    for (int index : indexes) {
      driver.postMessage(ofReplica(index), ELECTION.createDeal(ofReplica(index)));
    }
  }

  private void postConfirmations(int... indexes) {
    for (int index : indexes) {
      driver.postMessage(ofReplica(index), getCeremony().createConfirmation());
    }
  }
}
