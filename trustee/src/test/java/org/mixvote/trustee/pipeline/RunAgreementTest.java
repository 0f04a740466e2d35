package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * On random cascades with late verdicts, the merged runs give the findings of the plain verifier.
 */
class RunAgreementTest extends RunFixture {
  private static final int MAXIMUM_ACTION_COUNT = 60;

  private final CascadeVerifier plain = new CascadeVerifier(MANIFEST, trustees);
  private final Map<Hash, Optional<String>> expectedChecks = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsReachThePlainFindings(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CascadePipeline pipeline =
        createPipeline(seed % 2 == 0 ? TrusteeId.ofMixer(0) : TrusteeId.ofReplica(seed % 4));
    for (int index = 0; index < MAXIMUM_ACTION_COUNT; index++) {
      List<Review<ShuffleMessage>> shuffles = driver.getCascade().getShuffles();
      int action = random.nextInt(8);
      if (action < 3 && driver.getCascade().getLease().isPresent()) {
        postRandomShuffle(random);
      } else if (action < 5) {
        decideOldestShuffle();
      } else if (action < 7 && !shuffles.isEmpty()) {
        pipeline.verifyOrDeferShuffles(driver.getSnapshot(), shuffles.getLast().getAuthor());
      } else if (!shuffles.isEmpty()) {
        assertFinding(pipeline, shuffles.get(random.nextInt(shuffles.size())));
      }
    }

    assertThat(driver.getCascade().getShuffles())
        .isNotEmpty()
        .allSatisfy(review -> assertFinding(pipeline, review));
  }

  private void postRandomShuffle(SplittableRandom random) {
    int fault = random.nextInt(12);
    ShuffleMessage message =
        trustees.createShuffle(
            fault < 2 ? ProvingTrustees::dropFirstBallot : UnaryOperator.identity());
    StoredBlob reply =
        switch (fault) {
          case 2 -> fillBlob(message.reply(), 0xff);
          case 3 -> fillBlob(message.reply(), 0);
          default -> message.reply();
        };
    ShuffleMessage logged =
        new ShuffleMessage(
            message.attempt(), message.inputHash(), message.output(), reply, message.proof());
    if (driver.findRejection(driver.getLease().holder(), logged).isEmpty()) {
      Review<ShuffleMessage> review = postShuffle(logged);
      expectedChecks.put(
          review.entry().entryHash(),
          plain
              .checkShuffle(driver.getSnapshot(), review.getAuthor())
              .map(VerificationException::getCheckName));
    }
  }

  private void decideOldestShuffle() {
    driver
        .getCascade()
        .getPendingShuffle()
        .ifPresent(
            review ->
                driver.decideReview(
                    review, expectedChecks.get(review.entry().entryHash()).isEmpty()));
  }

  private void assertFinding(CascadePipeline pipeline, Review<ShuffleMessage> review) {
    assertThat(
            pipeline
                .checkShuffle(driver.getSnapshot(), review.getAuthor())
                .map(VerificationException::getCheckName))
        .as("the finding for %s", review.getAuthor())
        .isEqualTo(expectedChecks.get(review.entry().entryHash()));
  }
}
