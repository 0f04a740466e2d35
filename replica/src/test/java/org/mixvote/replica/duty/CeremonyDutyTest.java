package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.math.Point;

class CeremonyDutyTest extends TrusteeFixture {
  @Test
  void cheatingDealersAreRemovedAndTheRemainingKeyDecrypts() throws Exception {
    for (TrusteeId dealer : List.of(MIXERS.get(1), REPLICAS.get(2))) {
      replaceDeal(dealer, ELECTION.createCheatingDeal(dealer));
    }
    startTrusteesExcept();
    runVoting();

    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
    assertThat(getMixerCeremony().getRemovedDealers()).containsExactly(1);
    assertThat(board.getSnapshot().replicaCeremony().getRemovedDealers()).containsExactly(2);
  }

  @Test
  void mixerThatReturnsAfterTheOpeningNamesTheDealerAndStillShuffles() throws Exception {
    replaceDeal(MIXERS.get(2), election.createCheatingDeal(MIXERS.get(2), 3));
    startTrusteesExcept(MIXERS.get(3));
    completeCeremonyWithThreeMixers();
    awaitPrecomputation();
    board.updateLog(ElectionDriver::openPolls);

    startTrustee(MIXERS.get(3));
    waitUntil(() -> getMixerCeremony().hasLostShare(3));
    runVoting();

    TranscriptReport report = awaitCorrectResult();
    assertThat(report.acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
    assertThat(report.misconduct()).extracting(Misconduct::trustee).containsExactly(MIXERS.get(2));
  }

  @Test
  void mixerThatReturnsDecryptsInPlaceOfTheDealerThatGaveItAnInvalidShare() throws Exception {
    election =
        new TestElection(
            4,
            4,
            13,
            builder ->
                builder
                    .setTimeouts(MANIFEST.getTimeouts())
                    .setRuleSettings(TestElection.VERSION_3_RULE_SETTINGS));
    board = new InMemoryBoard(election);
    TrusteeId cheater = MIXERS.get(2);
    getInterceptor(cheater).messageFault =
        message ->
            switch (message) {
              case DealMessage _ -> election.createCheatingDeal(cheater, 3);
              case VerifiableShareMessage _ -> election.createCorrectedShare(cheater, 3);
              default -> message;
            };
    getInterceptor(cheater).isWithheld =
        message ->
            message instanceof DecryptionShareMessage || message instanceof AggregateShareMessage;
    startTrusteesExcept(MIXERS.get(3));
    completeCeremonyWithThreeMixers();
    awaitPrecomputation();
    board.updateLog(ElectionDriver::openPolls);

    startTrustee(MIXERS.get(3));
    waitUntil(() -> getMixerCeremony().getInvalidDeals().containsKey(cheater.index()));
    assertThat(getMixerCeremony().hasLostShare(3)).isFalse();
    runVoting();

    assertThat(awaitCorrectResult().misconduct())
        .extracting(Misconduct::trustee)
        .containsExactly(cheater);
  }

  @Test
  void factorsAreRecomputedAfterALateComplaintChangesAVersion1Key() throws Exception {
    election =
        new TestElection(
            4, 4, 13, builder -> builder.setTimeouts(MANIFEST.getTimeouts()).setRuleSettings(null));
    board = new InMemoryBoard(election);
    replaceDeal(MIXERS.get(2), election.createCheatingDeal(MIXERS.get(2), 3));
    startTrusteesExcept(MIXERS.get(3));
    completeCeremonyWithThreeMixers();
    awaitPrecomputation();
    Optional<Point> firstKey = board.getSnapshot().getElectionKey();

    startTrustee(MIXERS.get(3));
    waitUntil(() -> getMixerCeremony().getRemovedDealers().contains(2));
    runVoting();

    assertThat(board.getSnapshot().getElectionKey()).isNotEqualTo(firstKey);
    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
  }

  @Test
  void tallyWaitsBelowTheThresholdUntilAMixerThatMissedTheCeremonyDecrypts() throws Exception {
    getInterceptor(MIXERS.get(2)).isWithheld = DecryptionShareMessage.class::isInstance;
    startTrusteesExcept(MIXERS.get(3));
    completeCeremonyWithThreeMixers();
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    expireTimeout();
    waitUntil(() -> board.getSnapshot().count().shares().size() == 2 + REPLICAS.size());
    awaitNextViews();
    assertThat(board.getSnapshot().count().results()).isEmpty();
    assertThat(board.getSnapshot().getWaiting().trustees())
        .containsExactly(MIXERS.get(2), MIXERS.get(3));

    startTrustee(MIXERS.get(3));

    assertThat(awaitCorrectResult().misconduct()).isEmpty();
  }

  private void replaceDeal(TrusteeId dealer, DealMessage replacement) {
    getInterceptor(dealer).messageFault =
        message -> message instanceof DealMessage ? replacement : message;
  }
}
