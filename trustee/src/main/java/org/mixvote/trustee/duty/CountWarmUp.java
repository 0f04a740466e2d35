package org.mixvote.trustee.duty;

import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.Blob;

/**
 * Shuffles, verifies and decrypts a throwaway list before the close, so that the count runs on
 * compiled code. It touches none of the trustee's secrets, and nothing of it is kept.
 */
final class CountWarmUp {
  /** Large enough for the algorithms of long lists, and for the vector kernels to be compiled. */
  private static final int MAXIMUM_BALLOT_COUNT = 1 << 17;

  /** Keeps the warm-up of a small election cheaper than its count. */
  private static final int VOTERS_PER_BALLOT = 4;

  /** A smaller count loses less on scalar kernels than the 3 s of CPU time that compiling takes. */
  private static final int MINIMUM_VECTORIZED_ROLL_SIZE = 1 << 13;

  private static final int STEP_COUNT = 2;

  private CountWarmUp() {}

  static void runSteps(CommitmentKey commitmentKey, int rollSize, BooleanSupplier isCancelled) {
    if (rollSize >= MINIMUM_VECTORIZED_ROLL_SIZE && !isCancelled.getAsBoolean()) {
      Parallelism.warmUpVectorKernels();
    }
    int ballotCount = Math.min(Math.ceilDiv(rollSize, VOTERS_PER_BALLOT), MAXIMUM_BALLOT_COUNT);
    SecretSeed seed = SecretSeed.generate();
    Scalar secretKey = seed.deriveScalar("warm-up");
    CascadeParameters parameters =
        CascadeParameters.create(
            commitmentKey,
            Point.multiplyGenerator(secretKey),
            ballotCount,
            ShuffleScheme.BayerGroth.DEFAULT_ROUND_LIMIT);
    Hash author = Hash.compute();
    Blob input = BlobRecords.toBlob(CiphertextList.allocate(ballotCount).toRecords());
    VerificationRun run = VerificationRun.startWithSecretWeights();
    while (run.getStepCount() < STEP_COUNT) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      Hash inputId = input.getReference().id();
      CiphertextList list = CiphertextList.decode(BlobRecords.open(input));
      StepProver prover =
          Shuffler.prepare(parameters, seed, author, inputId).prepareProver(Hash.generateNonce());
      input = BlobRecords.toBlob(prover.shuffle(list).toRecords());
      Hash outputId = input.getReference().id();
      Blob proof = BlobRecords.toBlob(prover.prove(outputId));
      StepStatement statement = new StepStatement(parameters, author, inputId, outputId);
      run =
          run.append(
              DecodedProof.decode(statement, proof.getReference().id(), BlobRecords.open(proof)),
              list);
    }
    CiphertextList output = CiphertextList.decode(BlobRecords.open(input));
    run.close(output);
    new ThresholdDecryption(output).createShare(author, secretKey);
  }
}
