package org.mixvote.node.benchmark;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.CommitmentVerifier;
import org.mixvote.crypto.shuffle.KeepList;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.TallyCounter;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;

/**
 * One mixer's step on fresh random ballots, through the provers and verifiers that trustees run.
 * Everything passes between them as blobs, whose chunks both sides hash. The decrypted output must
 * give the tally of the input.
 */
public final class BenchmarkRun {
  private static final int CHOICE_COUNT = 15;
  private static final AnswerCodec ANSWER_CODEC = new AnswerCodec(List.of(CHOICE_COUNT));

  /** Checks each chunk that is read, as a download does. */
  private record ReceivedBlob(Blob sent) implements Blob {
    @Override
    public BlobDescriptor getDescriptor() {
      return sent.getDescriptor();
    }

    @Override
    public byte[] readChunk(int chunkIndex) throws IOException {
      byte[] chunk = sent.readChunk(chunkIndex);
      if (!getDescriptor().matchesChunk(chunkIndex, chunk)) {
        throw new IOException("chunk " + chunkIndex + " changed in memory");
      }
      return chunk;
    }
  }

  private final SecretSeed seed = SecretSeed.generate();
  private final Hash electionId = Hash.generateNonce();
  private final Scalar secretKey = seed.deriveScalar("election-key");
  private final Point electionKey = Point.multiplyGenerator(secretKey);
  private final StepTimer timer = new StepTimer();
  private final TallyCounter expectedCounts = new TallyCounter(ANSWER_CODEC);
  private final int ballotCount;
  private final ShuffleSession session;
  private final ShuffleProver prover;

  private BenchmarkRun(int ballotCount) {
    this.ballotCount = ballotCount;
    this.session =
        new ShuffleSession(
            ProtocolParameters.fromElectionId(electionId), ballotCount, PointCache.NONE);
    this.prover = new ShuffleProver(session, seed);
  }

  /** Runs all steps; throws {@link VerificationException} if a proof or the tally is wrong. */
  public static StepTimer measureSteps(int ballotCount) {
    BenchmarkRun run = new BenchmarkRun(ballotCount);
    run.runDecryption(run.runShuffle(run.runCommitment()));
    return run.timer;
  }

  private PointArray runCommitment() {
    ProvenCommitment commitment = timer.measureStep(Step.PRECOMPUTE, this::publishCommitment);
    return timer.measureStep(
        Step.VERIFY_COMMITMENT,
        () -> CommitmentVerifier.verifyCommitment(session, commitment, electionId));
  }

  private ProvenCommitment publishCommitment() {
    ProvenCommitment proven = prover.proveCommitment(electionId);
    return new ProvenCommitment(
        publishRecords(proven.commitment()), publishRecords(proven.proofRecords()), proven.proof());
  }

  private CiphertextList runShuffle(PointArray commitment) {
    CiphertextList input = encryptBallots();
    RecordSource keepList =
        timer.measureStep(Step.SHUFFLE, () -> publishRecords(prover.createKeepList(ballotCount)));
    ProvenShuffle shuffle = publishShuffle(input);
    return timer.measureStep(
        Step.VERIFY_SHUFFLE,
        () -> {
          PointArray u =
              KeepList.decode(keepList, ballotCount, ballotCount).shrinkCommitment(commitment);
          ShuffleVerifier verifier =
              new ShuffleVerifier(
                  session, session.hashShufflePrefix(u), u, electionKey, input, shuffle.output());
          verifier.verifyProof(shuffle.proof(), shuffle.reply());
          return verifier.getOutput();
        });
  }

  private ProvenShuffle publishShuffle(CiphertextList input) {
    ShuffleFactors factors =
        timer.measureStep(Step.PRECOMPUTE, () -> prover.precomputeFactors(electionKey, 0));
    return timer.measureStep(
        Step.SHUFFLE,
        () -> {
          ProvenShuffle proven = prover.shuffle(factors, input).prove();
          return new ProvenShuffle(
              publishRecords(proven.output()), publishRecords(proven.reply()), proven.proof());
        });
  }

  private void runDecryption(CiphertextList output) {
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

  private static RecordSource publishRecords(RecordSource records) {
    Blob blob = new ReceivedBlob(BlobRecords.toBlob(records));
    return BlobRecords.open(_ -> blob, blob.getReference());
  }
}
