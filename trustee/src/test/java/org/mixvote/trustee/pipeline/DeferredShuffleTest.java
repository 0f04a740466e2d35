package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;

/** A verifier that reaches a shuffle only after its output has been leased defers its last sums. */
class DeferredShuffleTest extends PipelineFixture {
  private static final TrusteeId FIRST = TrusteeId.ofMixer(0);
  private static final TrusteeId SECOND = TrusteeId.ofMixer(1);

  @Test
  void lastShuffleProvesTheDeferredOnesWithoutASecondPass() {
    trustees.runHonestSteps(0, MIXER_COUNT);

    assertThat(pipeline.verifyOrDeferShuffles(driver.getSnapshot(), SECOND))
        .isEqualTo(StepStatus.DEFERRED);
    pipeline.verifySealedList(driver.getSnapshot());

    assertThat(pipeline.verifyOrDeferShuffles(driver.getSnapshot(), SECOND))
        .isEqualTo(StepStatus.CHECKED);
    assertEachReplyOpenedOnce();
  }

  @Test
  void checkOfADeferredShuffleComputesOnlyTheRemainingSums() {
    deferFirstShuffle(UnaryOperator.identity());

    assertThat(pipeline.checkShuffle(driver.getSnapshot(), FIRST)).isEmpty();
    assertEachReplyOpenedOnce();
  }

  @Test
  void invalidDeferredShuffleIsFoundWithoutASuccessor() {
    deferFirstShuffle(PipelineFixture::swapPoints);

    assertThat(pipeline.checkShuffle(driver.getSnapshot(), FIRST))
        .map(VerificationException::getCheckName)
        .contains("ccpos.opening");
  }

  @Test
  void invalidDeferredShuffleRaisesAnAlarmAndIsNotBlamedOnItsSuccessor() {
    deferFirstShuffle(PipelineFixture::swapPoints);
    driver.postMessage(SECOND, trustees.createShuffle(UnaryOperator.identity()));

    assertThat(pipeline.checkShuffle(driver.getSnapshot(), SECOND)).isEmpty();
    assertThatThrownBy(() -> pipeline.verifyCheckedShuffles(driver.getSnapshot()))
        .hasMessageStartingWith("verdict.disagreement: the board accepted the shuffle of mixer 0");
  }

  @Test
  void invalidSuccessorIsNotBlamedOnTheDeferredShuffle() {
    deferFirstShuffle(UnaryOperator.identity());
    driver.postMessage(SECOND, trustees.createShuffle(PipelineFixture::swapPoints));

    assertThat(pipeline.verifyOrDeferShuffles(driver.getSnapshot(), SECOND))
        .isEqualTo(StepStatus.CHECKED);
    assertThat(pipeline.checkShuffle(driver.getSnapshot(), SECOND))
        .map(VerificationException::getCheckName)
        .contains("ccpos.opening");
    assertThat(pipeline.checkShuffle(driver.getSnapshot(), FIRST)).isEmpty();
    assertThat(openedBlobs).containsOnlyOnce(getFirstReply());
  }

  /** The first read of a valid reply returns zeros, as a memory fault might. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergedEquationsThatFailForValidShufflesRaiseALastingAlarm(boolean hasSuccessor) {
    blobs =
        reference ->
            reference.equals(getFirstReply()) && Collections.frequency(openedBlobs, reference) == 1
                ? MemoryBlob.of(Scalar.BYTE_COUNT, new byte[BALLOT_COUNT * Scalar.BYTE_COUNT])
                : trustees.openBlob(reference);
    deferFirstShuffle(UnaryOperator.identity());
    if (hasSuccessor) {
      driver.postMessage(SECOND, trustees.createShuffle(UnaryOperator.identity()));
    }

    for (TrusteeId author : List.of(hasSuccessor ? SECOND : FIRST, FIRST)) {
      assertThatThrownBy(() -> pipeline.checkShuffle(driver.getSnapshot(), author))
          .isInstanceOf(VerificationException.class)
          .hasMessageStartingWith("batch.disagreement");
    }
  }

  private BlobReference getFirstReply() {
    return driver.getCascade().getShuffles().getFirst().getMessage().reply().reference();
  }

  private void deferFirstShuffle(UnaryOperator<CiphertextList> substitution) {
    trustees.acquireLease(FIRST);
    trustees.decideShuffle(trustees.createShuffle(substitution), true);
    trustees.acquireLease(SECOND);
    assertThat(pipeline.verifyOrDeferShuffles(driver.getSnapshot(), FIRST))
        .isEqualTo(StepStatus.DEFERRED);
  }

  private void assertEachReplyOpenedOnce() {
    assertThat(openedBlobs)
        .containsOnlyOnceElementsOf(
            driver.getCascade().getShuffles().stream()
                .map(review -> review.getMessage().reply().reference())
                .toList());
  }
}
