package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** How a trustee merges Bayer-Groth steps, and whom it blames when a run fails. */
class MergedRunTest extends RunFixture {
  private final CascadePipeline mixer = createPipeline(ofMixer(0));

  @Test
  void mixerReadsEachBlobOnceAndClosesItsRunsAtTheLimitAndAtTheEnd() {
    List<StepStatus> statuses = new ArrayList<>();
    for (int index = 0; index < MIXER_COUNT; index++) {
      Review<ShuffleMessage> review = postValidShuffle();
      statuses.add(processShuffle(mixer, review));
      driver.decideReview(review, true);
    }
    mixer.verifySealedList(driver.getSnapshot());

    assertLongestRunsAndSingleReads(statuses);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void replicaClosesItsRunAtOnceAfterALeaseThatOutlastedItsTurn(long excessMs, boolean isDue) {
    driver.advanceUptime(driver.getLease().durationMs() + excessMs);
    Review<ShuffleMessage> review = postValidShuffle();
    postValidShuffle();

    assertThat(new RunPolicy(TrusteeId.ofReplica(1)).isRunDue(driver.getSnapshot(), review, 1))
        .isEqualTo(isDue);
    assertThat(new RunPolicy(ofMixer(1)).isRunDue(driver.getSnapshot(), review, 1)).isFalse();
  }

  @Test
  void replicaClosesItsRunOnceAnotherHasRejectedOneOfItsSteps() {
    CascadePipeline replica = createPipeline(ofReplica(1));
    Review<ShuffleMessage> invalid = postShuffle(ProvingTrustees::dropFirstBallot);
    postValidShuffle();
    assertThat(processShuffle(replica, invalid)).isEqualTo(StepStatus.DEFERRED);

    driver.postMessage(ofReplica(0), invalid.createVerdict(Optional.of("list.sum")));

    assertThat(processShuffle(replica, invalid)).isEqualTo(StepStatus.CHECKED);
    assertThat(findFailedCheck(replica, invalid)).contains("list.sum");
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void rejectionClosesNoRunIfItsAuthorHasRejectedAnAcceptedShuffle(int authorIndex, boolean isDue) {
    Review<ShuffleMessage> first = postValidShuffle();
    driver.postMessage(ofReplica(3), first.createVerdict(Optional.of("list.sum")));
    driver.decideReview(first, true);
    postValidShuffle();
    postValidShuffle();
    driver.postMessage(
        ofReplica(authorIndex),
        driver.getCascade().getShuffles().get(1).createVerdict(Optional.of("list.sum")));
    Review<ShuffleMessage> second = driver.getCascade().getShuffles().get(1);

    assertThat(new RunPolicy(ofReplica(1)).isRunDue(driver.getSnapshot(), second, 1))
        .isEqualTo(isDue);
  }

  @Test
  void rejectedStepCostsTheEarlierStepsOfItsRunNoSecondPass() {
    List<Review<ShuffleMessage>> earlier = acceptShuffles(3);
    Review<ShuffleMessage> invalid = postShuffle(ProvingTrustees::dropFirstBallot);
    Review<ShuffleMessage> voided = postValidShuffle();
    assertThat(processShuffle(mixer, voided)).isEqualTo(StepStatus.DEFERRED);

    driver.decideReview(invalid, false);
    mixer.verifyDueShuffles(driver.getSnapshot());
    Review<ShuffleMessage> next = postValidShuffle();
    processShuffle(mixer, next);

    assertThat(findFailedCheck(mixer, invalid)).contains("list.sum");
    assertThat(findFailedCheck(mixer, next)).isEmpty();
    assertThat(processShuffle(mixer, earlier.getFirst())).isEqualTo(StepStatus.CHECKED);
    assertThat(openedBlobs)
        .containsOnlyOnceElementsOf(earlier.stream().map(MergedRunTest::getProof).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void failedRunBlamesOnlyTheCheater(int cheaterIndex) {
    List<Review<ShuffleMessage>> reviews =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    index == cheaterIndex
                        ? postShuffle(ProvingTrustees::dropFirstBallot)
                        : postValidShuffle())
            .toList();
    assertThat(processShuffle(mixer, reviews.getLast())).isEqualTo(StepStatus.DEFERRED);

    for (int index = 2; index >= 0; index--) {
      assertThat(findFailedCheck(mixer, reviews.get(index)))
          .isEqualTo(index == cheaterIndex ? Optional.of("list.sum") : Optional.empty());
    }
  }

  @Test
  void acceptedInvalidStepIsAnAlarmBeforeAnythingIsDecrypted() {
    acceptShuffles(MIXER_COUNT - 2);
    driver.decideReview(postShuffle(ProvingTrustees::dropFirstBallot), true);
    acceptShuffles(1);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> mixer.verifySealedList(driver.getSnapshot()))
          .hasMessageStartingWith(
              "verdict.disagreement: the board accepted the shuffle of mixer 8");
    }
  }

  @Test
  void rejectedValidStepIsAnAlarm() {
    Review<ShuffleMessage> review = postValidShuffle();
    assertThat(processShuffle(mixer, review)).isEqualTo(StepStatus.DEFERRED);
    driver.decideReview(review, false);

    assertThatThrownBy(() -> mixer.verifyDueShuffles(driver.getSnapshot()))
        .hasMessageStartingWith("verdict.disagreement: the board rejected");
  }

  @Test
  void malformedListBlamesItsProducerAndGivesItsSuccessorNoFinding() {
    ShuffleMessage valid = trustees.createShuffle(UnaryOperator.identity());
    StoredBlob malformed = fillBlob(valid.output(), 0xff);
    Review<ShuffleMessage> producer =
        postShuffle(
            new ShuffleMessage(1, valid.inputHash(), malformed, valid.reply(), valid.proof()));
    Review<ShuffleMessage> successor =
        postShuffle(
            new ShuffleMessage(
                1, malformed.reference().id(), valid.output(), valid.reply(), valid.proof()));

    assertThat(processShuffle(mixer, successor)).isEqualTo(StepStatus.CANCELLED);
    assertThat(findFailedCheck(mixer, producer)).isPresent();
  }

  @Test
  void unreadableBlobGivesNoFindingAndIsRetried() {
    Review<ShuffleMessage> review = postValidShuffle();
    blobs =
        _ -> {
          throw new IOException("unavailable");
        };
    assertThatThrownBy(() -> findFailedCheck(mixer, review))
        .isInstanceOf(UncheckedIOException.class);

    blobs = trustees;
    assertThat(findFailedCheck(mixer, review)).isEmpty();
  }

  /** The first read of a valid list returns another one, as a memory fault might. */
  @Test
  void runThatFailsForValidStepsIsAnAlarm() {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(4);
    BlobReference first = reviews.getFirst().getMessage().output().reference();
    BlobReference other = reviews.getLast().getMessage().output().reference();
    blobs =
        reference ->
            trustees.openBlob(
                reference.equals(first) && Collections.frequency(openedBlobs, first) == 1
                    ? other
                    : reference);
    processShuffle(mixer, reviews.getLast());

    assertThatThrownBy(() -> findFailedCheck(mixer, reviews.getFirst()))
        .hasMessageStartingWith("batch.disagreement");
  }

  @Test
  void replicaThatIsBehindClosesItsRunAtItsOwnSteps() {
    CascadePipeline replica = createPipeline(ofReplica(1));
    List<Review<ShuffleMessage>> reviews =
        Stream.generate(this::postValidShuffle).limit(4).toList();

    assertThat(reviews.stream().map(review -> processShuffle(replica, review)))
        .containsExactly(
            StepStatus.DEFERRED, StepStatus.DEFERRED, StepStatus.CHECKED, StepStatus.CHECKED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void staggeredRunsGiveEachStepEnoughVerdictsByItsSuccessor(int acceptedCount) {
    acceptShuffles(acceptedCount);
    List<Review<ShuffleMessage>> pending =
        Stream.generate(this::postValidShuffle).limit(3).toList();

    long verdictCount =
        IntStream.range(0, MANIFEST.getReplicas().size())
            .mapToObj(index -> createPipeline(ofReplica(index)))
            .filter(
                replica -> {
                  processShuffle(replica, pending.get(1));
                  return processShuffle(replica, pending.getFirst()) == StepStatus.CHECKED;
                })
            .count();

    assertThat(verdictCount)
        .isBetween(
            (long) MANIFEST.getLogIdentity().getWeakQuorumSize(),
            MANIFEST.getReplicas().size() - 1L);
  }

  @Test
  void stalledSuccessorCannotBlockAVerdict() {
    Review<ShuffleMessage> review = postValidShuffle();

    assertThat(driver.getCascade().getLease()).isPresent();
    assertThat(processShuffle(createPipeline(ofReplica(1)), review)).isEqualTo(StepStatus.CHECKED);
  }

  @Test
  void unreadableSuccessorCannotBlockAVerdict() {
    CascadePipeline replica = createPipeline(ofReplica(1));
    Review<ShuffleMessage> invalid = postShuffle(ProvingTrustees::dropFirstBallot);
    Review<ShuffleMessage> successor = postValidShuffle();
    blobs =
        reference -> {
          if (reference.equals(getProof(successor))) {
            throw new IOException("unavailable");
          }
          return trustees.openBlob(reference);
        };

    assertThat(processShuffle(replica, invalid)).isEqualTo(StepStatus.DEFERRED);
    assertThatThrownBy(() -> processShuffle(replica, successor))
        .isInstanceOf(UncheckedIOException.class);

    assertThat(processShuffle(replica, invalid)).isEqualTo(StepStatus.CHECKED);
    assertThat(findFailedCheck(replica, invalid)).contains("list.sum");
  }

  /** A leader can log verdicts in any order, and a restart loses those that it has not logged. */
  @Test
  void restartedReplicaJudgesAStepWhoseSuccessorHasItsVerdict() {
    Review<ShuffleMessage> first = postValidShuffle();
    Review<ShuffleMessage> second = postValidShuffle();
    driver.postMessage(ofReplica(1), second.createVerdict(Optional.empty()));
    CascadePipeline replica = createPipeline(ofReplica(1));

    processShuffle(replica, second);

    assertThat(driver.getCascade().getLease()).isPresent();
    assertThat(processShuffle(replica, first)).isEqualTo(StepStatus.CHECKED);
  }

  @Test
  void blobsAreDispensableOnlyOnceNoCheckCanReadThemAgain() {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(2);
    List<BlobReference> references =
        reviews.stream()
            .flatMap(review -> review.getMessage().getBlobs().stream())
            .map(StoredBlob::reference)
            .toList();
    processShuffle(mixer, reviews.getLast());
    assertThat(references).noneMatch(mixer::isDispensable);

    findFailedCheck(mixer, reviews.getLast());

    assertThat(references.stream().map(mixer::isDispensable))
        .containsExactly(true, true, false, true);
  }

  @Test
  void restartRepeatsOnlyTheOpenRun(@TempDir Path cacheDirectory) {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(RunPolicy.MAXIMUM_RUN_LENGTH + 1);
    for (int startCount = 0; startCount < 2; startCount++) {
      openedBlobs.clear();
      processShuffle(
          new CascadePipeline(MANIFEST, ofMixer(0), this::openBlob, Optional.of(cacheDirectory)),
          reviews.getLast());
    }

    assertThat(reviews.stream().map(MergedRunTest::getProof).filter(openedBlobs::contains))
        .containsExactly(getProof(reviews.getLast()));
  }

  private Optional<String> findFailedCheck(
      CascadePipeline pipeline, Review<ShuffleMessage> review) {
    return pipeline
        .checkShuffle(driver.getSnapshot(), review.getAuthor())
        .map(VerificationException::getCheckName);
  }

  private static BlobReference getProof(Review<ShuffleMessage> review) {
    return review.getMessage().reply().reference();
  }
}
