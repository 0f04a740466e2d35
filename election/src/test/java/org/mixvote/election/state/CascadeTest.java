package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.Scenarios.REPLICAS;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;

class CascadeTest {
  private static final long GRACE_MS = MANIFEST.getTimeouts().graceMs();
  private static final long LEASE_MS = MANIFEST.computeLeaseDurationMs(BALLOT_COUNT);

  private final ElectionDriver driver = Scenarios.startClosed();

  @Test
  void allMixersSealWithoutAnyReplicaEvenIfReplicasAreReadyFirst() {
    REPLICAS.forEach(driver::postReady);
    assertThat(driver.getCascade().getLease()).isEmpty();
    MIXERS.reversed().forEach(driver::postReady);
    Hash listHash = driver.getCascade().getInput().getHash();
    for (int index : List.of(4, 0, 1, 2, 3)) {
      assertThat(driver.getLease().holder()).isEqualTo(ofMixer(index));
      assertThat(driver.getLease().inputHash()).isEqualTo(listHash);
      Review<ShuffleMessage> review = driver.postShuffle();
      driver.decideReview(review, true);
      listHash = review.getMessage().getOutputHash();
    }
    assertThat(driver.getSnapshot().getSealedListHash()).contains(listHash);
    assertThat(driver.getCascade().getLease()).isEmpty();
  }

  @Test
  void onlyTheHolderShufflesOnceAndOnlyTheLeasedList() {
    driver.postReady(ofMixer(0));
    driver.postReady(ofMixer(1));
    ShuffleMessage shuffle = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT);
    ShuffleMessage otherInput =
        new ShuffleMessage(1, Hash.compute(), shuffle.output(), shuffle.reply(), shuffle.proof());
    assertThat(driver.findRejection(ofMixer(1), shuffle)).contains(PREMATURE);
    assertThat(driver.findRejection(ofReplica(0), shuffle)).contains(PREMATURE);
    assertThat(driver.findRejection(ofMixer(0), otherInput)).contains(INVALID_CONTENT);
    assertThat(
            driver.findRejection(
                ofMixer(0), PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT - 1)))
        .contains(INVALID_CONTENT);
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(0)))
        .containsExactly(new BlobShape(33, 2 * BALLOT_COUNT), new BlobShape(32, BALLOT_COUNT));
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(1))).isEmpty();
    ShuffleMessage equivocation =
        PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT, Hash.compute());
    driver.postMessage(ofMixer(0), shuffle);
    assertThat(driver.findRejection(ofMixer(0), equivocation)).contains(DUPLICATE);
    assertThat(driver.findRejection(ofMixer(0), PLACEHOLDERS.createReady(ofMixer(0), 2)))
        .contains(DUPLICATE);
  }

  @Test
  void loggedShuffleNeverExpiresBeforeItsVerdict() {
    driver.postReady(ofMixer(0));
    Review<ShuffleMessage> review = driver.postShuffle();
    driver.advanceUptime(10 * LEASE_MS);
    assertThat(driver.getCascade().getLease()).isEmpty();
    assertThat(driver.getSnapshot().getWaiting().trustees()).isEqualTo(REPLICAS);
    assertThat(driver.getSnapshot().getWaiting().sinceTimeMs()).isEqualTo(review.entry().timeMs());
    driver.decideReview(review, true);
    driver.postReady(ofMixer(1));
    assertThat(driver.getLease().inputHash()).isEqualTo(review.getMessage().getOutputHash());
  }

  @Test
  void rejectedShuffleExcludesItsAuthorAndRequiresReplicas() {
    driver.postReady(ofMixer(0));
    driver.decideReview(driver.postShuffle(), false);
    assertThat(driver.getCascade().getStatus(ofMixer(0))).isEqualTo(CascadeStatus.EXCLUDED);
    assertThat(driver.getCascade().getCurrentListHash())
        .isEqualTo(driver.getCascade().getInput().getHash());
    driver.completeSteps(MIXERS.subList(1, 5));
    assertSealedByThirdReplica();
  }

  @Test
  void colludersWhoCutOffTheHonestMixerStillNeedThreeReplicaShuffles() {
    driver.completeSteps(MIXERS.subList(0, 4));
    driver.advanceUptime(100 * GRACE_MS);
    assertSealedByThirdReplica();
  }

  @Test
  void readyIsValidOncePerAttemptWithOneKeepList() {
    TrusteeId mixer = ofMixer(0);
    assertThat(driver.findRejection(mixer, PLACEHOLDERS.createReady(mixer, 2))).contains(PREMATURE);
    driver.postReady(mixer);
    assertThat(driver.findRejection(mixer, PLACEHOLDERS.createReady(mixer, 1))).contains(DUPLICATE);
    driver.expireLease();
    assertThat(driver.findRejection(mixer, PLACEHOLDERS.createReady(mixer, 1))).contains(OBSOLETE);
    assertThat(driver.findRejection(mixer, PLACEHOLDERS.createReady(ofMixer(1), 2)))
        .contains(INVALID_CONTENT);
    assertThat(driver.findRejection(mixer, PLACEHOLDERS.createReady(mixer, 2))).isEmpty();
  }

  @Test
  void belowTheFloorAttemptsContinueWithCappedDurationAndCount() {
    List<Long> durationsSeconds = new ArrayList<>();
    while (driver.getSnapshot().findReadyAttempt(ofMixer(0)).isPresent()) {
      driver.postReady(ofMixer(0));
      durationsSeconds.add(driver.getLease().durationMs() / 1000);
      driver.expireLease();
    }
    assertThat(durationsSeconds)
        .hasSize(100)
        .startsWith(13L, 19L, 38L, 76L, 152L, 304L, 608L, 608L)
        .endsWith(608L);
  }

  @Test
  void twoStallersCannotPreventTheSeal() {
    driver.completeSteps(MIXERS.subList(0, 3));
    for (int index : List.of(3, 4, 3, 4)) {
      driver.postReady(ofMixer(index));
      driver.expireLease();
    }
    assertThat(driver.findRejection(ofMixer(3), PLACEHOLDERS.createReady(ofMixer(3), 3)))
        .contains(LIMIT_REACHED);
    assertSealedByThirdReplica();
  }

  @Test
  void requestedThirdAttemptIsCancelledWhenTheFloorIsReached() {
    driver.completeSteps(MIXERS.subList(0, 2));
    for (int attempt = 1; attempt <= 2; attempt++) {
      driver.postReady(ofMixer(4));
      driver.expireLease();
    }
    driver.postReady(ofMixer(2));
    driver.postReady(ofMixer(4));
    driver.decideReview(driver.postShuffle(), true);
    assertThat(driver.getCascade().getStatus(ofMixer(4))).isEqualTo(CascadeStatus.OUT_OF_ATTEMPTS);
    assertThat(driver.getCascade().getLease()).isEmpty();
  }

  @Test
  void inputThatComesBackGetsItsOriginalGeneration() {
    Hash inputHash = driver.getCascade().getInput().getHash();
    List<Integer> generations = new ArrayList<>();
    List<Hash> colluderOutputs = List.of(Hash.compute(), inputHash);
    for (int index = 0; index < colluderOutputs.size(); index++) {
      driver.postReady(ofMixer(4));
      generations.add(driver.getLease().generation());
      driver.expireLease();
      driver.postReady(ofMixer(index));
      driver.postMessage(
          ofMixer(index),
          PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT, colluderOutputs.get(index)));
      driver.decideReview(driver.getCascade().getPendingShuffle().orElseThrow(), true);
    }
    driver.postReady(ofMixer(4));
    generations.add(driver.getLease().generation());
    assertThat(generations).containsExactly(0, 1, 0);
    assertThat(
            driver
                .getCascade()
                .getGeneration(ofMixer(4), PlaceholderMessages.hashName("third list")))
        .isEqualTo(2);
  }

  @Test
  void mixerThatReturnsBeforeTheSealStillShuffles() {
    driver.completeSteps(MIXERS.subList(0, 4));
    driver.advanceUptime(GRACE_MS);
    driver.completeSteps(REPLICAS.subList(0, 2));
    driver.postReady(ofReplica(2));
    driver.postReady(ofMixer(4));
    driver.decideReview(driver.postShuffle(), true);
    assertThat(driver.getSnapshot().getSealedListHash()).isEmpty();
    assertThat(driver.getLease().holder()).isEqualTo(ofMixer(4));
  }

  @Test
  void belowTheMixerFloorItWaitsAndLeasesNoFourthReplica() {
    driver.completeSteps(MIXERS.subList(0, 2));
    driver.advanceUptime(GRACE_MS);
    driver.completeSteps(REPLICAS.subList(0, 3));
    driver.postReady(ofReplica(3));
    assertThat(driver.getCascade().getLease()).isEmpty();
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.MIXING);
    assertThat(driver.getSnapshot().getWaiting().trustees()).isEqualTo(MIXERS.subList(2, 5));
    driver.completeSteps(List.of(ofMixer(4)));
    assertThat(driver.getSnapshot().getPhase()).isEqualTo(Phase.DECRYPTION);
  }

  @Test
  void sealIsPermanent() {
    driver.completeSteps(MIXERS.subList(0, 4));
    driver.advanceUptime(GRACE_MS);
    ReadyMessage ready = PLACEHOLDERS.createReady(ofMixer(4), 1);
    assertThat(driver.findRejection(ofMixer(4), ready)).isEmpty();
    assertSealedByThirdReplica();
    assertThat(driver.findRejection(ofMixer(4), ready)).contains(OBSOLETE);
    assertThat(driver.getSnapshot().findReadyAttempt(ofMixer(4))).isEmpty();
  }

  private void assertSealedByThirdReplica() {
    driver.completeSteps(REPLICAS.subList(0, 2));
    assertThat(driver.getSnapshot().getSealedListHash()).isEmpty();
    driver.completeSteps(List.of(ofReplica(2)));
    assertThat(driver.getSnapshot().getSealedListHash())
        .contains(
            driver
                .getCascade()
                .findShuffle(ofReplica(2))
                .orElseThrow()
                .getMessage()
                .getOutputHash());
  }
}
