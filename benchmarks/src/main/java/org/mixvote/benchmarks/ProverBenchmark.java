package org.mixvote.benchmarks;

import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;

/**
 * A cascade of Bayer-Groth steps in one process, with each phase of a mixer and of a verifier timed
 * by itself. All steps are verified as one run.
 */
public final class ProverBenchmark {
  private record Publication(Blob output, Blob proof) {}

  private final SecretSeed seed = SecretSeed.generate();
  private final Hash author = Hash.generateNonce();
  private final int ballotCount;
  private final CascadeParameters parameters;
  private PhaseSamples samples = new PhaseSamples();
  private VerificationRun run = VerificationRun.startWithSecretWeights();
  private Blob list;

  private ProverBenchmark(int ballotCount, int roundLimit) {
    this.ballotCount = ballotCount;
    Point key = Point.multiplyGenerator(seed.deriveScalar("key"));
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
    benchmark.measureStep();
    benchmark.samples = new PhaseSamples();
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
    CiphertextList input =
        measurePhase("decode", () -> CiphertextList.decode(BlobRecords.open(list)));
    Hash proofId = step.proof().getReference().id();
    run =
        measurePhase(
            "verify",
            () ->
                run.append(
                    DecodedProof.decode(statement, proofId, BlobRecords.open(step.proof())),
                    input));
    list = step.output();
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
