package org.mixvote.crypto.bayergroth;

import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Runs the prover on any list and any witness, true or not, for tests of cheating mixers. The proof
 * is well-formed, and valid only if the witness is.
 */
public final class UncheckedProver {
  private UncheckedProver() {}

  /**
   * Claims that {@code output[i] = input[permutation[i]] + Enc(0; factors[i])}. Both arrays have
   * {@code N} elements, or more to cover the padding. All masks derive from {@code seed}.
   */
  public static RecordSource prove(
      StepStatement statement,
      ListHandle output,
      int[] permutation,
      ScalarArray factors,
      SecretSeed seed) {
    Witness witness = Witness.pad(statement.parameters().dimensions(), permutation, factors, seed);
    return prove(statement, output, witness, witness::computeExponents);
  }

  /** {@code exponentFunction} maps {@code x} to {@code b}. */
  static RecordSource prove(
      StepStatement statement,
      ListHandle output,
      Witness witness,
      Function<Scalar, ScalarArray> exponentFunction) {
    CascadeParameters parameters = statement.parameters();
    int ballotCount = parameters.dimensions().getBallotCount();
    int[] indexes = IntStream.range(0, ballotCount).toArray();
    CiphertextList points = output.readRange(new IndexRange(0, ballotCount));
    Masks masks = new Masks(parameters, witness, statement.computeHash());
    PermutedList list = new PermutedList(points, indexes, indexes);
    BlockSums blockSums = new BlockSums(parameters, masks.c, list);
    return ArgumentProver.prove(statement, witness, exponentFunction, masks, list, blockSums);
  }
}
