package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndecidedShuffleTest extends PipelineFixture {
  @Test
  void batchHasAtMostThreeUndecidedSteps() {
    postShuffles(4, -1);
    assertThat(IntStream.of(0, 1, 2, 0, 3).mapToObj(this::processShuffle))
        .containsExactly(
            StepStatus.DEFERRED,
            StepStatus.DEFERRED,
            StepStatus.CHECKED,
            StepStatus.CHECKED,
            StepStatus.CHECKED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void failedBatchBlamesOnlyTheCheaterAndLeavesNothingDeferred(int cheaterIndex) {
    postShuffles(4, cheaterIndex);
    assertThat(processShuffle(3)).isEqualTo(StepStatus.CANCELLED);
    for (int index = 0; index <= cheaterIndex; index++) {
      assertThat(processShuffle(index)).isEqualTo(StepStatus.CHECKED);
      assertThat(hasDefect(index)).isEqualTo(index == cheaterIndex);
    }
  }

  @Test
  void deferredStepThatIsVoidedLendsNoFindingToItsAuthorsNextShuffle() {
    postShuffles(3, 0);
    assertThat(processShuffle(1)).isEqualTo(StepStatus.DEFERRED);
    driver.decideReview(driver.getCascade().getPendingShuffle().orElseThrow(), false);
    trustees.decideShuffle(trustees.createShuffle(PipelineFixture::swapPoints), true);

    assertThat(hasDefect(1)).isTrue();
    assertThat(hasDefect(0)).isTrue();
  }

  private void postShuffles(int count, int cheaterIndex) {
    for (int index = 0; index < count; index++) {
      trustees.acquireLease(ofMixer(index));
      driver.postMessage(
          ofMixer(index),
          trustees.createShuffle(
              index == cheaterIndex ? PipelineFixture::swapPoints : UnaryOperator.identity()));
    }
  }

  private StepStatus processShuffle(int mixerIndex) {
    return pipeline.verifyOrDeferShuffles(driver.getSnapshot(), ofMixer(mixerIndex));
  }

  private boolean hasDefect(int mixerIndex) {
    return pipeline.checkShuffle(driver.getSnapshot(), ofMixer(mixerIndex)).isPresent();
  }
}
