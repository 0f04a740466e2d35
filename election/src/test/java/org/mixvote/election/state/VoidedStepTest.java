package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.Scenarios.REPLICAS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;

/** Leases that follow undecided shuffles, and what a rejection does to them. */
class VoidedStepTest {
  private final ElectionDriver driver = Scenarios.startClosed();

  @Test
  void atMostFourStepsAreUndecidedAndVerdictsDecideInChainOrder() {
    MIXERS.forEach(driver::postReady);
    List<Review<ShuffleMessage>> reviews = postShuffles(4);
    reviews.subList(1, 4).forEach(review -> driver.decideReview(review, true));
    assertThat(driver.getCascade().getLease()).isEmpty();
    assertThat(driver.getCascade().getAcceptedShuffles()).isEmpty();

    driver.decideReview(reviews.getFirst(), true);
    assertThat(driver.getCascade().getAcceptedShuffles()).hasSize(4);
    driver.postShuffle();
    assertThat(driver.getSnapshot().getSealedListHash()).isEmpty();
  }

  @Test
  void rejectionVoidsLaterStepsWhateverTheirVerdictsAndKeepsTurnsAndGenerations() {
    MIXERS.forEach(driver::postReady);
    List<Review<ShuffleMessage>> reviews = postShuffles(3);
    ShuffleMessage late = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT);
    driver.decideReview(reviews.get(2), true);
    driver.decideReview(reviews.get(1), false);
    driver.decideReview(reviews.get(0), false);

    assertThat(driver.getCascade().getVoidedShuffles())
        .containsExactly(reviews.get(1).entry(), reviews.get(2).entry());
    assertThat(driver.findRejection(ofMixer(3), late)).contains(OBSOLETE);
    assertThat(driver.findRejection(ofReplica(6), reviews.get(1).createVerdict(Optional.empty())))
        .contains(OBSOLETE);
    assertThat(driver.getLease().inputHash()).isEqualTo(driver.getCascade().getInput().getHash());
    for (int index : List.of(4, 1, 2, 3)) {
      assertThat(driver.getLease().holder()).isEqualTo(ofMixer(index));
      assertThat(driver.getLease().durationMs()).isEqualTo(13_000);
      assertThat(driver.getLease().generation()).isEqualTo(index == 4 ? 0 : 1);
      driver.decideReview(driver.postShuffle(), true);
    }
  }

  @Test
  void voidedMixerRepeatsExactlyItsBytesWhenAColluderProvesTheRejectedList() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    List<Review<ShuffleMessage>> reviews = postShuffles(2);
    List.of(ofMixer(3), ofMixer(2)).forEach(driver::postReady);
    driver.decideReview(reviews.getFirst(), false);
    ShuffleMessage voided = reviews.getLast().getMessage();
    driver.postMessage(
        ofMixer(2),
        PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT, voided.inputHash()));

    assertThat(driver.getLease().generation()).isZero();
    assertThat(driver.findRejection(ofMixer(1), voided)).contains(OBSOLETE);
    ShuffleMessage other =
        PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT, Hash.compute());
    assertThat(driver.findRejection(ofMixer(1), other)).contains(INVALID_CONTENT);
    assertThat(driver.postShuffle().getMessage().getOutputHash()).isEqualTo(voided.getOutputHash());
  }

  @Test
  void voidedFirstTurnStillPrecedesSecondTurns() {
    MIXERS.subList(0, 2).forEach(driver::postReady);
    driver.postMessage(ofMixer(2), PLACEHOLDERS.createWaiver(ofMixer(2)));
    driver.decideReview(driver.postShuffle(), false);
    assertThat(driver.getLease().holder()).isEqualTo(ofMixer(1));
  }

  @Test
  void deadlineCountsUndecidedShufflesButNotVoidedOnes() {
    MIXERS.subList(0, 3).forEach(driver::postReady);
    List<Review<ShuffleMessage>> reviews = postShuffles(3);
    driver.advanceUptime(420_001);
    ReadyMessage ready = PLACEHOLDERS.createReady(ofMixer(4), 1);
    assertThat(driver.findRejection(ofMixer(4), ready)).contains(PREMATURE);
    driver.decideReview(reviews.getFirst(), false);
    assertThat(driver.findRejection(ofMixer(4), ready)).isEmpty();
  }

  @Test
  void voidedReplicaShufflesDoNotCountForTheSeal() {
    driver.completeSteps(MIXERS.subList(0, 4));
    driver.advanceUptime(30_000);
    REPLICAS.forEach(driver::postReady);
    List<Review<ShuffleMessage>> reviews = postShuffles(3);
    assertThat(driver.getCascade().getLease()).isEmpty();
    reviews
        .reversed()
        .forEach(review -> driver.decideReview(review, review.getAuthor().index() > 0));
    postShuffles(2).forEach(review -> driver.decideReview(review, true));
    assertThat(driver.getSnapshot().getSealedListHash()).isEmpty();
    driver.decideReview(driver.postShuffle(), true);
    assertThat(driver.getSnapshot().getSealedListHash()).isPresent();
  }

  private List<Review<ShuffleMessage>> postShuffles(int count) {
    return Stream.generate(driver::postShuffle).limit(count).toList();
  }
}
