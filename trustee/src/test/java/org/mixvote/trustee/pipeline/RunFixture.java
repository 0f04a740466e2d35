package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** A closed Bayer-Groth election of 10 ballots, 4 replicas and 10 mixers, which are all ready. */
class RunFixture {
  static final int MIXER_COUNT = 10;
  static final int BALLOT_COUNT = 10;
  static final TestElection ELECTION =
      new TestElection(
          4,
          MIXER_COUNT,
          12,
          builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  static final Manifest MANIFEST = ELECTION.getManifest();
  private static final List<byte[]> CLOSED_LOG = createClosedLog();

  final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);
  final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
  final List<BlobReference> openedBlobs = new CopyOnWriteArrayList<>();
  volatile BlobReader blobs = trustees;

  CascadePipeline createPipeline(TrusteeId self) {
    return new CascadePipeline(MANIFEST, self, this::openBlob, Optional.empty());
  }

  Blob openBlob(BlobReference reference) throws IOException {
    openedBlobs.add(reference);
    return blobs.openBlob(reference);
  }

  /** Logs the live lease's shuffle of what {@code substitution} makes of its input. */
  Review<ShuffleMessage> postShuffle(UnaryOperator<CiphertextList> substitution) {
    return postShuffle(trustees.createShuffle(substitution));
  }

  Review<ShuffleMessage> postShuffle(ShuffleMessage message) {
    driver.postMessage(driver.getLease().holder(), message);
    return driver.getCascade().getShuffles().getLast();
  }

  Review<ShuffleMessage> postValidShuffle() {
    return postShuffle(UnaryOperator.identity());
  }

  List<Review<ShuffleMessage>> acceptShuffles(int count) {
    List<Review<ShuffleMessage>> reviews = new ArrayList<>();
    while (reviews.size() < count) {
      reviews.add(postValidShuffle());
      driver.decideReview(reviews.getLast(), true);
    }
    return reviews;
  }

  StepStatus processShuffle(CascadePipeline pipeline, Review<ShuffleMessage> review) {
    return pipeline.verifyOrDeferShuffles(driver.getSnapshot(), review.getAuthor());
  }

  /** Takes the status that each step of the whole cascade had once it was processed. */
  void assertLongestRunsAndSingleReads(List<StepStatus> statuses) {
    assertThat(
            IntStream.range(0, MIXER_COUNT)
                .filter(index -> statuses.get(index) == StepStatus.CHECKED))
        .containsExactly(RunPolicy.MAXIMUM_RUN_LENGTH - 1, MIXER_COUNT - 1);
    assertThat(openedBlobs).hasSize(2 * MIXER_COUNT).doesNotHaveDuplicates();
  }

  StoredBlob fillBlob(StoredBlob original, int value) {
    byte[] records = new byte[(int) original.reference().getByteCount()];
    Arrays.fill(records, (byte) value);
    return trustees.storeRecords(RecordSource.wrap(original.reference().recordSize(), records));
  }

  private static List<byte[]> createClosedLog() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    IntStream.range(0, BALLOT_COUNT).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    MANIFEST.getCommittee(Role.MIXER).getMembers().forEach(driver::postReady);
    return driver.getLog();
  }
}
