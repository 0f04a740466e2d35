package org.mixvote.node.benchmark;

import static org.mixvote.node.benchmark.PublishedBlob.publishRecords;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.verification.TallyCounter;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/**
 * One mixer's step on fresh random ballots, through the provers and verifiers that trustees run.
 * Everything passes between them as blobs, whose chunks both sides hash. The decrypted output must
 * give the tally of the input.
 */
public final class BenchmarkRun {
  private static final int CHOICE_COUNT = 15;
  private static final AnswerCodec ANSWER_CODEC = new AnswerCodec(List.of(CHOICE_COUNT));

  private final Hash electionId = Hash.generateNonce();
  private final Scalar secretKey = SecretSeed.generate().deriveScalar("election-key");
  private final Point electionKey = Point.multiplyGenerator(secretKey);
  private final StepTimer timer = new StepTimer();
  private final TallyCounter expectedCounts = new TallyCounter(ANSWER_CODEC);
  private final int ballotCount;

  private BenchmarkRun(int ballotCount) {
    this.ballotCount = ballotCount;
  }

  /** Runs all steps; throws {@link VerificationException} if a proof or the tally is wrong. */
  public static StepTimer measureSteps(ShuffleScheme scheme, int ballotCount) {
    BenchmarkRun run = new BenchmarkRun(ballotCount);
    run.runDecryption(run.mixBallots(scheme));
    return run.timer;
  }

  private ListHandle mixBallots(ShuffleScheme scheme) {
    return switch (scheme) {
      case ShuffleScheme.TereliusWikstrom _ ->
          new TereliusWikstromStep(electionId, electionKey, ballotCount, timer)
              .mixBallots(this::encryptBallots);
      case ShuffleScheme.BayerGroth(int roundLimit) -> {
        CommitmentKey key = new CommitmentKey(electionId);
        yield new BayerGrothStep(
                CascadeParameters.create(key, electionKey, ballotCount, roundLimit), timer)
            .mixBallots(encryptBallots());
      }
    };
  }

  private void runDecryption(ListHandle output) {
    ThresholdDecryption decryption =
        timer.measureStep(Step.DECRYPTION_SHARE, () -> new ThresholdDecryption(output));
    ProvenShare published =
        timer.measureStep(
            Step.DECRYPTION_SHARE,
            () -> {
              ProvenShare proven = decryption.createShare(electionId, secretKey);
              return new ProvenShare(publishRecords(proven.share()), proven.proof());
            });
    AuthoredShare share = new AuthoredShare(0, electionId, electionKey, published);
    TallyCounter counts = new TallyCounter(ANSWER_CODEC);
    VerificationException defect =
        decryption.combineShares(List.of(List.of(share)), counts::countPlaintexts).get(share);
    if (defect != null) {
      throw defect;
    }
    if (!counts.toTally().equals(expectedCounts.toTally())) {
      throw new VerificationException(
          "benchmark.tally",
          "the output decrypts to " + counts.toTally() + ", expected " + expectedCounts.toTally());
    }
  }

  private CiphertextList encryptBallots() {
    SplittableRandom random = new SplittableRandom();
    List<Point> encodedAnswers =
        IntStream.rangeClosed(0, CHOICE_COUNT)
            .mapToObj(answer -> ANSWER_CODEC.encode(List.of(answer)))
            .toList();
    int[] answers = random.ints(ballotCount, 0, encodedAnswers.size()).toArray();
    PointArray plaintexts = PointArray.of(encodedAnswers).gather(answers);
    expectedCounts.countPlaintexts(plaintexts);
    CiphertextList ballots =
        CiphertextList.encryptIdentities(
            electionKey, new PseudoRandomGenerator(electionId).drawScalars(0, ballotCount, 256));
    ballots.second().addInPlace(plaintexts);
    return ballots;
  }
}
