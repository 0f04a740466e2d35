package org.mixvote.benchmarks;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.SegmentedList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.Blob;

/**
 * A cascade of Bayer-Groth steps in one process, with each phase of a mixer and of a verifier timed
 * by itself. All steps are verified as one run.
 */
public final class ProverBenchmark {
  private static final int CEILING_BLOCK_SIZE = 512;
  private static final int SLICE_SIZE = 1 << 19;

  /** Compiling is a negligible part of a longer step. */
  private static final int MAXIMUM_WARM_UP_SIZE = 1 << 23;

  private record Publication(Blob output, Blob proof) {}

  private final SecretSeed seed = SecretSeed.generate();
  private final Scalar secretKey = seed.deriveScalar("key");
  private final Hash author = Hash.generateNonce();
  private final int ballotCount;
  private final CascadeParameters parameters;
  private PhaseSamples samples = new PhaseSamples();
  private VerificationRun run = VerificationRun.startWithSecretWeights();
  private Blob list;

  private ProverBenchmark(int ballotCount, int roundLimit) {
    this.ballotCount = ballotCount;
    Point key = Point.multiplyGenerator(secretKey);
    parameters =
        CascadeParameters.create(
            new CommitmentKey(Hash.generateNonce()), key, ballotCount, roundLimit);
    parameters.prepareProving();
    list =
        BlobRecords.toBlob(
            CiphertextList.encryptIdentities(
                    key, BulkSecrets.deriveScalars(seed, "ballots", ballotCount))
                .toRecords());
  }

  /** Runs one step to warm up, and prints each phase's median and range over the others. */
  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      throw new IllegalArgumentException(
          "expected the arguments BALLOT_COUNT ROUND_LIMIT STEP_COUNT");
    }
    System.out.println("vector kernels: " + Parallelism.warmUpVectorKernels());
    ProverBenchmark benchmark =
        new ProverBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    if (benchmark.ballotCount <= MAXIMUM_WARM_UP_SIZE) {
      benchmark.measureStep();
      benchmark.samples = new PhaseSamples();
    }
    for (int step = 0; step < Integer.parseInt(arguments[2]); step++) {
      benchmark.measureStep();
    }
    benchmark.run.close(ListHandle.decodeOnDemand(BlobRecords.open(benchmark.list)));
    benchmark.samples.printSamples();
  }

  private void measureStep() {
    Hash inputId = list.getReference().id();
    Publication step = publishStep(inputId);
    samples.addSample(
        "proof bytes", (double) step.proof().getReference().getByteCount() / ballotCount);
    StepStatement statement =
        new StepStatement(parameters, author, inputId, step.output().getReference().id());
    ListHandle input = measurePhase("decode", () -> SegmentedList.decode(BlobRecords.open(list)));
    Hash proofId = step.proof().getReference().id();
    run =
        measurePhase(
            "verify",
            () ->
                run.append(
                    DecodedProof.decode(statement, proofId, BlobRecords.open(step.proof())),
                    input));
    list = step.output();
    measureDecryption(input);
    measureCeiling(input);
  }

  /** A trustee's share and its part of the proof of the plaintexts, which are all the identity. */
  private void measureDecryption(ListHandle input) {
    IndexRange shard = new IndexRange(0, ballotCount);
    List<RecordSource> slices =
        measurePhase(
            "share",
            () ->
                shard.splitEvenly(SLICE_SIZE).stream()
                    .map(
                        slice ->
                            RecordCodec.storePoints(
                                input
                                    .readPoints(ListHandle.Component.FIRST, slice)
                                    .multiply(secretKey)))
                    .toList());
    measurePhase(
        "share_proof",
        () ->
            new ThresholdDecryption(input)
                .proveShare(author, secretKey, RecordSource.concatenate(slices)));
    RecordSource plaintexts =
        RecordSource.of(
            Point.BYTE_COUNT, ballotCount, range -> new byte[range.size() * Point.BYTE_COUNT]);
    AggregateDecryption aggregate =
        measurePhase("aggregate", () -> new AggregateDecryption(input, shard, author));
    Point maskSum = measurePhase("plaintext_sum", () -> aggregate.sumMasks(plaintexts, _ -> {}));
    AggregateDecryption.verifyMaskSum(
        maskSum, List.of(new TreeMap<>(Map.of(0, aggregate.createShare(author, secretKey)))));
  }

  /** Independent tasks within the caches: no phase can gain more from the cores than this one. */
  private void measureCeiling(ListHandle input) {
    PointArray points =
        input.readPoints(
            ListHandle.Component.FIRST,
            new IndexRange(0, Math.min(ballotCount, CEILING_BLOCK_SIZE)));
    measurePhase(
        "ceiling",
        () ->
            Parallelism.mapIndexes(
                Math.ceilDiv(ballotCount, 4 * CEILING_BLOCK_SIZE),
                _ -> points.multiply(secretKey).get(0)));
  }

  private Publication publishStep(Hash inputId) {
    Shuffler shuffler =
        measurePhase("factors", () -> Shuffler.prepare(parameters, seed, author, inputId));
    ListHandle shuffled =
        measurePhase(
            "reencrypt", () -> shuffler.shuffle(ListHandle.decodeOnDemand(BlobRecords.open(list))));
    Blob output = measurePhase("encode", () -> BlobRecords.toBlob(shuffled.toRecords()));
    StepProver prover =
        measurePhase(
            "masks",
            () -> {
              StepProver prepared = shuffler.prepareProver(Hash.generateNonce());
              prepared.commitMasks();
              return prepared;
            });
    measurePhase(
        "block_sums",
        () -> {
          prover.sumBlocks();
          return prover;
        });
    Blob proof =
        measurePhase("prove", () -> BlobRecords.toBlob(prover.prove(output.getReference().id())));
    return new Publication(output, proof);
  }

  private <T> T measurePhase(String phase, Supplier<T> action) {
    return samples.measurePhase(phase, ballotCount, action);
  }
}
