package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.cascade.Review;

/** What a trustee reads and retains when it resumes several steps behind the log. */
class CatchUpTest extends RunFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void trusteeThatMissedEveryStepMergesThemAndReadsEachBlobOnce(boolean isMixer) {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(MIXER_COUNT);
    CascadePipeline pipeline = createPipeline(isMixer ? ofMixer(0) : ofReplica(1));

    List<StepStatus> statuses =
        reviews.stream().map(review -> processShuffle(pipeline, review)).toList();
    pipeline.verifySealedList(driver.getSnapshot());

    assertLongestRunsAndSingleReads(statuses);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 8})
  void trusteeThatIsBehindRetainsOneListBetweenSteps(int processedCount) {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(MIXER_COUNT - 1);
    CascadePipeline pipeline = createPipeline(ofMixer(0));
    processShuffle(pipeline, reviews.get(processedCount - 1));
    openedBlobs.clear();

    List<Review<ShuffleMessage>> retained = new ArrayList<>();
    for (Review<ShuffleMessage> review : reviews) {
      pipeline.getList(driver.getSnapshot(), review.getMessage().getOutputHash());
      if (!openedBlobs.contains(review.getMessage().output().reference())) {
        retained.add(review);
      }
    }

    assertThat(retained).containsExactly(reviews.get(processedCount - 1));
  }

  @Test
  void mixerDecodesAnAnnouncedListOnlyWhenNoStepIsOpenAndAReplicaWhenOneIs() {
    List<Review<ShuffleMessage>> reviews = acceptShuffles(3);
    CascadePipeline mixer = createPipeline(ofMixer(0));
    CascadePipeline replica = createPipeline(ofReplica(0));

    assertThat(listDecodingCapacities(mixer, reviews)).containsExactly(false, false, true);
    assertThat(listDecodingCapacities(replica, reviews)).containsExactly(false, true, true);
  }

  private List<Boolean> listDecodingCapacities(
      CascadePipeline pipeline, List<Review<ShuffleMessage>> reviews) {
    List<Boolean> capacities = new ArrayList<>();
    for (Review<ShuffleMessage> review : reviews) {
      processShuffle(pipeline, review);
      capacities.add(pipeline.hasDecodingCapacity(driver.getSnapshot()));
    }
    return capacities;
  }
}
