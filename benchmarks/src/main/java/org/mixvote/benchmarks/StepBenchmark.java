package org.mixvote.benchmarks;

import static org.mixvote.benchmarks.ArithmeticBenchmark.drawScalars;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.BatchedInput;
import org.mixvote.crypto.shuffle.DeferredSums;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ReplySums;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The CPU time of a trustee after the close: one step that is merged with its predecessor, and a
 * decryption share. Every result is checked, outside the timed phases.
 */
public final class StepBenchmark {
  /** The cost of a share is linear, so a prefix of the list is enough. */
  private static final int MAXIMUM_SHARE_SIZE = 1 << 18;

  private final PhaseSamples samples = new PhaseSamples();
  private final Scalar secretKey = drawScalars(1, 256).get(0);
  private final Point electionKey = Point.multiplyGenerator(secretKey);
  private final ShuffleSession session;
  private final PointArray u;
  private final CiphertextList input;
  private final DeferredSums inheritedSums;
  private final ProvenShuffle shuffle;

  /** Both shuffles use the same secrets, which shortens the setup and is no help to a verifier. */
  private StepBenchmark(int ballotCount) {
    session =
        new ShuffleSession(
            ProtocolParameters.fromElectionId(Hash.generateNonce()), ballotCount, PointCache.NONE);
    ShuffleProver prover = new ShuffleProver(session, SecretSeed.generate());
    u = RecordCodec.decodePoints(prover.proveCommitment(Hash.generateNonce()).commitment());
    ShuffleFactors factors = prover.precomputeFactors(electionKey, 0);
    CiphertextList ballots =
        CiphertextList.encryptIdentities(electionKey, drawScalars(ballotCount, 256));
    ProvenShuffle firstShuffle = encodeShuffle(prover.shuffle(factors, ballots).prove());
    ShuffleVerifier statement = decodeStatement(ballots, firstShuffle);
    inheritedSums = deferStep(ballots, firstShuffle, statement, DeferredSums.NONE);
    input = statement.getOutput();
    shuffle = encodeShuffle(prover.shuffle(factors, input).prove());
  }

  /** Takes the numbers of ballots, rounds and threads, and prints each phase's median and range. */
  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      throw new IllegalArgumentException(
          "expected the arguments BALLOT_COUNT ROUND_COUNT THREAD_COUNT");
    }
    System.out.println("vector kernels: " + Parallelism.warmUpVectorKernels());
    StepBenchmark benchmark = new StepBenchmark(Integer.parseInt(arguments[0]));
    Parallelism.setThreadCount(Integer.parseInt(arguments[2]));
    for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
      benchmark.measureStep();
      benchmark.measureShare();
    }
    benchmark.samples.printSamples();
  }

  private void measureStep() {
    ShuffleVerifier statement =
        samples.measurePhase("statement", input.size(), () -> decodeStatement(input, shuffle));
    DeferredSums sums =
        samples.measurePhase(
            "sums", input.size(), () -> deferStep(input, shuffle, statement, inheritedSums));
    if (!sums.checkSums(session, statement.getOutput())) {
      throw new IllegalStateException("the merged equations of two valid shuffles fail");
    }
  }

  private void measureShare() {
    PointArray points = input.first().slice(0, Math.min(input.size(), MAXIMUM_SHARE_SIZE));
    PointArray share =
        samples.measurePhase("share", points.size(), () -> points.multiply(secretKey));
    ScalarArray weights = drawScalars(points.size(), 128);
    List<Point> sums = MultiScalarMultiplication.computeAll(List.of(points, share), weights);
    if (!sums.getFirst().multiply(secretKey).equals(sums.getLast())) {
      throw new IllegalStateException("the share is not the product of the points and secretKey");
    }
  }

  private ShuffleVerifier decodeStatement(CiphertextList list, ProvenShuffle step) {
    ShuffleVerifier statement =
        new ShuffleVerifier(
            session, session.hashShufflePrefix(u), u, electionKey, list, step.output());
    statement.computeSeed();
    return statement;
  }

  private DeferredSums deferStep(
      CiphertextList list, ProvenShuffle step, ShuffleVerifier statement, DeferredSums deferred) {
    return statement.deferProof(
        step.proof(),
        BatchedInput.compute(session, statement.computeSeed(), u, list, deferred, () -> false),
        new ReplySums(session, statement.getOutput(), step.reply(), deferred));
  }

  private static ProvenShuffle encodeShuffle(ProvenShuffle step) {
    return new ProvenShuffle(copyRecords(step.output()), copyRecords(step.reply()), step.proof());
  }

  private static RecordSource copyRecords(RecordSource source) {
    return RecordSource.wrap(
        source.getRecordSize(), source.readRecords(0, source.getRecordCount()));
  }
}
