package org.mixvote.crypto.bayergroth;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Parallelism;
import org.mixvote.math.ScalarArray;

/**
 * Consecutive steps whose {@code list.sum} equations are checked as one weighted sum, so that each
 * list is multiplied once. No step is verified before {@link #close} has returned.
 *
 * <p>Immutable: a caller may close a run and still extend it, or go back to a shorter one. A run
 * holds the responses of its last proof, and no list.
 */
public final class VerificationRun {
  /** {@code equation} is multiplied by its weight. */
  private record LastStep(StepStatement statement, ListEquation equation) {}

  private final WeightLink link;
  private final int stepCount;
  private final @Nullable LastStep lastStep;

  /** The sum of all left sides less all right sides, except for the terms of the last output. */
  private final Ciphertext difference;

  private VerificationRun(
      WeightLink link, int stepCount, @Nullable LastStep lastStep, Ciphertext difference) {
    this.link = link;
    this.stepCount = stepCount;
    this.lastStep = lastStep;
    this.difference = difference;
  }

  /** Starts a run whose weights come from the secure random generator. */
  public static VerificationRun startWithSecretWeights() {
    return new VerificationRun(WeightLink.generateSecret(), 0, null, Ciphertext.IDENTITY);
  }

  /** Starts a run whose weights hash every statement and proof id so far, for an audit. */
  public static VerificationRun startWithReproducibleWeights() {
    return new VerificationRun(WeightLink.ZERO, 0, null, Ciphertext.IDENTITY);
  }

  public int getStepCount() {
    return stepCount;
  }

  /**
   * Returns this run with one more step. It checks the commitment equations of {@code proof}, and
   * multiplies {@code input}: the blob that the statement names, and the last step's output.
   *
   * @throws VerificationException for a commitment equation or {@link ShuffleCheck#INPUT_ENCODING}
   */
  public VerificationRun append(DecodedProof proof, ListHandle input) {
    StepStatement statement = proof.getStatement();
    if (lastStep != null) {
      requireConsecutive(lastStep.statement(), statement);
    }
    return Parallelism.callInterruptibly(
        () -> {
          WeightLink nextLink = link.appendStep(statement, proof.getProofId());
          proof.verifyCommitments(nextLink);
          ListEquation equation = proof.getListEquation().multiply(nextLink.deriveGamma());
          Ciphertext sum =
              sumList(statement.parameters(), ShuffleCheck.INPUT_ENCODING, input, equation);
          return new VerificationRun(
              nextLink,
              stepCount + 1,
              new LastStep(statement, equation),
              difference.add(sum).subtract(equation.expectedSum()));
        });
  }

  /**
   * Multiplies {@code output}, the blob that the last statement names, and returns if all steps are
   * valid.
   *
   * @throws VerificationException for {@link ShuffleCheck#OUTPUT_ENCODING} of the last step, for
   *     {@link ShuffleCheck#LIST_SUM} if there is one step, or else for {@link
   *     ShuffleCheck#RUN_SUM}, after which each step must be verified in a run of its own
   */
  public void close(ListHandle output) {
    if (lastStep == null) {
      throw new IllegalStateException("the run has no step");
    }
    CascadeParameters parameters = lastStep.statement().parameters();
    Ciphertext sum =
        Parallelism.callInterruptibly(
            () -> sumList(parameters, ShuffleCheck.OUTPUT_ENCODING, output, null));
    (stepCount == 1 ? ShuffleCheck.LIST_SUM : ShuffleCheck.RUN_SUM)
        .require(difference.add(sum).equals(Ciphertext.IDENTITY));
  }

  /** Sums the terms of {@code list} in the last step's equation and in {@code nextEquation}. */
  private Ciphertext sumList(
      CascadeParameters parameters,
      ShuffleCheck encodingCheck,
      ListHandle list,
      @Nullable ListEquation nextEquation) {
    Function<IndexRange, CiphertextList> reader =
        encodingCheck.openList(list, parameters.dimensions());
    return Parallelism.<IndexRange, Ciphertext>mapSegments(
            parameters.splitList(),
            segment -> {
              CiphertextList ciphertexts = reader.apply(segment);
              return () -> ciphertexts.sumProducts(computeScalars(segment, nextEquation));
            })
        .stream()
        .reduce(Ciphertext.IDENTITY, Ciphertext::add);
  }

  private ScalarArray computeScalars(IndexRange segment, @Nullable ListEquation nextEquation) {
    ScalarArray scalars = ScalarArray.allocate(segment.size());
    if (lastStep != null) {
      lastStep.equation().addOutputScalars(segment, scalars);
    }
    if (nextEquation != null) {
      nextEquation.addInputScalars(segment, scalars);
    }
    return scalars;
  }

  private static void requireConsecutive(StepStatement previous, StepStatement next) {
    int previousCount = previous.parameters().dimensions().getBallotCount();
    int nextCount = next.parameters().dimensions().getBallotCount();
    if (!next.inputId().equals(previous.outputId()) || nextCount != previousCount) {
      throw new IllegalArgumentException(
          "the step's input is %s with %s ballots, expected %s with %s ballots"
              .formatted(next.inputId(), nextCount, previous.outputId(), previousCount));
    }
  }
}
