package org.mixvote.crypto.bayergroth;

import java.util.function.Function;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;
import org.mixvote.math.ScalarArray;

/** Verifies one step as section 6 is written: each equation by itself, and without weights. */
public final class PlainVerifier {
  private PlainVerifier() {}

  /**
   * Verifies a step. {@code input} and {@code output} must be the blobs that {@code statement}
   * names.
   *
   * @throws VerificationException with the name of the first {@link ShuffleCheck} that fails
   */
  public static void verifyStep(
      StepStatement statement, RecordSource proof, ListHandle input, ListHandle output) {
    CascadeParameters parameters = statement.parameters();
    Parallelism.runInterruptibly(
        () -> {
          ProofFields fields = ProofFields.decode(statement, proof);
          for (Opening opening : CommitmentEquations.listOpenings(parameters, fields)) {
            opening.verify(parameters.commitmentKey());
          }
          verifyListSum(parameters, ListEquation.derive(parameters, fields), input, output);
        });
  }

  /** {@code sum (s_i·w'_i - v·U·x^i·w_i) = S}. */
  static void verifyListSum(
      CascadeParameters parameters, ListEquation equation, ListHandle input, ListHandle output) {
    ProofDimensions dimensions = parameters.dimensions();
    Ciphertext inputSum =
        sumList(
            parameters,
            ShuffleCheck.INPUT_ENCODING.openList(input, dimensions),
            ScalarArray.ofPowers(equation.x(), dimensions.getBallotCount()));
    ScalarArray s =
        ScalarArray.concatenate(
            equation.blockWeights().stream().map(f -> equation.kF().multiply(f)).toList());
    Ciphertext outputSum =
        sumList(parameters, ShuffleCheck.OUTPUT_ENCODING.openList(output, dimensions), s);
    ShuffleCheck.LIST_SUM.require(
        outputSum
            .subtract(inputSum.multiplyVariableTime(equation.inputWeight()))
            .equals(equation.expectedSum()));
  }

  private static Ciphertext sumList(
      CascadeParameters parameters,
      Function<IndexRange, CiphertextList> reader,
      ScalarArray scalars) {
    return parameters.sumProducts(
        (segment, part) -> reader.apply(segment).sumProducts(part), 0, scalars);
  }
}
