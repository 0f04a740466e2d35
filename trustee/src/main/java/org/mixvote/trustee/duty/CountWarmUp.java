package org.mixvote.trustee.duty;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.SegmentedList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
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

  /** Their Lagrange coefficients are fractions, like those of most real combinations. */
  private static final List<Integer> MEMBER_INDEXES = List.of(0, 2);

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
      ListHandle list = SegmentedList.decode(BlobRecords.open(input));
      StepProver prover =
          Shuffler.prepare(parameters, seed, author, inputId).prepareProver(Hash.generateNonce());
      // A mixer reads an announced list as it arrives, and a logged one from the pipeline.
      ListHandle source =
          run.getStepCount() == 0 ? list : ListHandle.decodeOnDemand(BlobRecords.open(input));
      input = BlobRecords.toBlob(prover.shuffle(source).toRecords());
      Hash outputId = input.getReference().id();
      Blob proof = BlobRecords.toBlob(prover.prove(outputId));
      StepStatement statement = new StepStatement(parameters, author, inputId, outputId);
      run =
          run.append(
              DecodedProof.decode(statement, proof.getReference().id(), BlobRecords.open(proof)),
              list);
    }
    ListHandle output = SegmentedList.decode(BlobRecords.open(input));
    run.close(output);
    decryptList(output, author, secretKey);
  }

  /** Each member of the committee has the whole key, which is the sharing of degree 0. */
  private static void decryptList(ListHandle list, Hash author, Scalar secretKey) {
    ThresholdDecryption decryption = new ThresholdDecryption(list);
    ProvenShare share = decryption.createShare(author, secretKey);
    Point key = Point.multiplyGenerator(secretKey);
    List<AuthoredShare> committee =
        MEMBER_INDEXES.stream().map(index -> new AuthoredShare(index, author, key, share)).toList();
    List<PointArray> segments = new ArrayList<>();
    decryption.combineShares(List.of(committee), segments::add);
    RecordSource plaintexts = RecordCodec.encodePoints(PointArray.concatenate(segments));
    AggregateDecryption aggregate =
        new AggregateDecryption(list, new IndexRange(0, list.size()), author);
    AggregateShare aggregateShare = aggregate.createShare(author, secretKey);
    aggregate.verifyShare(author, key, aggregateShare);
    AggregateDecryption.verifyMaskSum(
        aggregate.sumMasks(plaintexts, _ -> {}), List.of(new TreeMap<>(Map.of(0, aggregateShare))));
  }
}
