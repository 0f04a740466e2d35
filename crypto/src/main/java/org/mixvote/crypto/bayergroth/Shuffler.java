package org.mixvote.crypto.bayergroth;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.ListHandle.Component;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.ShuffleWitness;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.Parallelism;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/**
 * One mixer's re-encryption and permutation of one list. The output is a function of the mixer's
 * seed and the statement's context, and of no salt. It takes 170 bytes of memory for each ballot.
 *
 * <p>The long methods throw {@link java.util.concurrent.CancellationException} once the calling
 * thread is interrupted.
 */
public final class Shuffler {
  private static final int MINIMUM_RANGE_SIZE = 1 << 14;

  private final CascadeParameters parameters;
  private final Hash author;
  private final Hash inputId;
  private final Witness witness;

  /** Holds the encrypted identities, to which the input is added in place. */
  private final PermutedList output;

  private final AtomicBoolean isStarted = new AtomicBoolean();
  private volatile boolean isComplete;

  private Shuffler(CascadeParameters parameters, SecretSeed seed, Hash author, Hash inputId) {
    this.parameters = parameters;
    this.author = author;
    this.inputId = inputId;
    int ballotCount = parameters.dimensions().getBallotCount();
    Hash context = parameters.computeContext(author, inputId);
    // The permutation is derived by one thread, so others clear the output's arrays meanwhile.
    Witness[] derived = new Witness[1];
    PointArray[] points = new PointArray[2];
    Parallelism.runConcurrently(
        () ->
            Parallelism.forEachIndex(2, index -> points[index] = PointArray.allocate(ballotCount)),
        () -> derived[0] = Witness.derive(parameters.dimensions(), seed, context));
    witness = derived[0];
    int[] permutation = witness.permutation();
    int[] outputIndexes = new int[ballotCount];
    Parallelism.forEachRange(
        outputIndexes.length,
        MINIMUM_RANGE_SIZE,
        (from, to) -> {
          for (int index = from; index < to; index++) {
            outputIndexes[permutation[index]] = index;
          }
        });
    output = new PermutedList(new CiphertextList(points[0], points[1]), permutation, outputIndexes);
    encryptFactors();
  }

  private void encryptFactors() {
    List<FixedBaseTable> tables = parameters.getEncryptionTables();
    List<IndexRange> batches = IndexRange.splitIntoBatches(output.size());
    Parallelism.forEachIndex(
        batches.size(),
        index -> {
          IndexRange batch = batches.get(index);
          int[] indexes = Arrays.copyOfRange(output.outputIndexes(), batch.from(), batch.to());
          ScalarArray factors = witness.factors().gather(indexes);
          CiphertextList identities = output.points().slice(batch);
          tables.get(0).multiplyInto(factors, identities.first());
          tables.get(1).multiplyInto(factors, identities.second());
        });
  }

  /** Derives the permutation and the factors, and encrypts the latter. It needs no input byte. */
  public static Shuffler prepare(
      CascadeParameters parameters, SecretSeed seed, Hash author, Hash inputId) {
    return Parallelism.callInterruptibly(() -> new Shuffler(parameters, seed, author, inputId));
  }

  /**
   * Derives the masks of one proof, which takes little time, before, during or after the shuffle.
   *
   * <p>{@code salt} must be fresh, as from {@link Hash#generateNonce}. With a logged salt, the
   * caller must release nothing unless the output and the proof have the logged ids.
   */
  public StepProver prepareProver(Hash salt) {
    return Parallelism.callInterruptibly(
        () -> new StepProver(parameters, this, new Masks(parameters, witness, salt)));
  }

  /**
   * Reads {@code input} once, as its records arrive, and returns the output. Once that has
   * succeeded, further calls return the same output; after a failure, this object is unusable.
   *
   * <p>{@code input} must be checked against the blob id that {@link #prepare} was given: the
   * outputs for two lists under one id reveal the permutation.
   *
   * @throws MalformedDataException if {@code input} is malformed or has another size
   */
  public ListHandle shuffle(ListHandle input) {
    return shuffle(input, (_, _) -> {});
  }

  /** Calls {@code listener} for each segment of the input that has been re-encrypted. */
  ListHandle shuffle(ListHandle input, BiConsumer<Component, IndexRange> listener) {
    if (isComplete) {
      return output;
    }
    if (isStarted.getAndSet(true)) {
      throw new IllegalStateException("an earlier shuffle has failed or is still running");
    }
    if (input.size() != output.size()) {
      throw new MalformedDataException(
          "the input has %s ciphertexts, expected %s".formatted(input.size(), output.size()));
    }
    Parallelism.runInterruptibly(() -> addInput(input, listener));
    isComplete = true;
    return output;
  }

  private void addInput(ListHandle input, BiConsumer<Component, IndexRange> listener) {
    List<IndexRange> segments = parameters.splitList();
    AtomicIntegerArray addedCounts = new AtomicIntegerArray(2 * segments.size());
    input.forEachBatch(
        (component, range, points) -> {
          output.points().readPoints(component, range).addInPlace(points);
          for (int index = 0; index < segments.size(); index++) {
            IndexRange segment = segments.get(index);
            int count = segment.intersect(range).size();
            int counterIndex = 2 * index + (component == Component.FIRST ? 0 : 1);
            if (count > 0 && addedCounts.addAndGet(counterIndex, count) == segment.size()) {
              listener.accept(component, segment);
            }
          }
        });
  }

  /**
   * Returns the secrets behind {@link #prepare} with the same arguments, for another zero-knowledge
   * proof of its output. Whoever learns them can undo the shuffle.
   */
  public static ShuffleWitness deriveWitness(
      CascadeParameters parameters, SecretSeed seed, Hash author, Hash inputId) {
    Witness witness =
        Witness.derive(parameters.dimensions(), seed, parameters.computeContext(author, inputId));
    int ballotCount = parameters.dimensions().getBallotCount();
    return new ShuffleWitness(
        Arrays.copyOf(witness.permutation(), ballotCount), witness.factors().slice(0, ballotCount));
  }

  BlockSums createBlockSums(Masks masks) {
    return new BlockSums(parameters, masks.c, output);
  }

  void requireComplete() {
    if (!isComplete) {
      throw new IllegalStateException("the input has not been shuffled");
    }
  }

  RecordSource prove(Hash outputId, Masks masks, BlockSums blockSums) {
    requireComplete();
    StepStatement statement = new StepStatement(parameters, author, inputId, outputId);
    return ArgumentProver.prove(
        statement, witness, witness::computeExponents, masks, output, blockSums);
  }
}
