package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class VerificationRunTest {
  private static final int BALLOT_COUNT = 10;
  private static final TestCascade CASCADE = TestCascade.create(BALLOT_COUNT, 1).withSegmentSize(4);

  @Test
  void runReadsEachListOnceAndOnlyInSegments() {
    List<TestStep> steps = CASCADE.createSteps(3);
    List<IndexRange> reads = new ArrayList<>();
    Function<byte[], ListHandle> opener = list -> TestStep.openRecordedList(list, reads);

    VerificationRun run = VerificationRun.startWithSecretWeights();
    for (TestStep step : steps) {
      run = run.append(step.decodeProof(), opener.apply(step.input()));
    }
    run.close(opener.apply(steps.getLast().output()));

    assertThat(reads).allMatch(range -> range.size() <= 4);
    assertThat(reads.stream().mapToInt(IndexRange::size).sum()).isEqualTo(4 * 2 * BALLOT_COUNT);
  }

  @Test
  void runCanBeClosedAtAnyStepAndContinuedAfterARejectedStep() {
    List<TestStep> steps = CASCADE.createSteps(2);
    ListHandle middleList = TestStep.openList(steps.getFirst().output());
    TestStep falseStep = new FalseSteps(CASCADE, steps.getFirst().output()).changePlaintext();
    VerificationRun run = steps.getFirst().appendTo(VerificationRun.startWithSecretWeights());

    assertThat(TestStep.findFailedCheck(() -> run.close(middleList))).isEqualTo(TestStep.VALID);
    assertThat(TestStep.verifyRun(run, List.of(falseStep))).isEqualTo("run.sum");
    assertThat(TestStep.verifyRun(run, List.of(steps.getLast()))).isEqualTo(TestStep.VALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void failedRunBlamesNobodyAndSingleStepsBlameExactlyTheCheaters(int cheaterBits) {
    List<TestStep> steps = new ArrayList<>();
    List<String> expectedResults = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      byte[] input = index == 0 ? CASCADE.createInput() : steps.getLast().output();
      boolean isCheater = (cheaterBits >> index & 1) == 1;
      steps.add(
          isCheater
              ? new FalseSteps(CASCADE, input).changePlaintext()
              : CASCADE.createStep(index, input));
      expectedResults.add(isCheater ? "list.sum" : TestStep.VALID);
    }

    assertThat(TestStep.verifyRun(VerificationRun.startWithSecretWeights(), steps))
        .isEqualTo("run.sum");
    assertThat(steps.stream().map(TestStep::verify)).isEqualTo(expectedResults);
  }

  @Test
  void appendRefusesAStepWithAnotherInput() {
    TestStep step = CASCADE.createFirstStep();
    VerificationRun run = step.appendTo(VerificationRun.startWithSecretWeights());

    assertThatThrownBy(() -> step.appendTo(run)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void laterStepCancelsAnErrorOnlyIfItCanPredictItsWeight() {
    List<TestStep> steps = CASCADE.createSteps(3);
    TestStep first = ProofLayout.addToElement(steps.get(0), "kTau", 0, Scalar.ONE);
    WeightLink firstLink = appendStep(WeightLink.ZERO, first);
    WeightLink predictedLink = appendStep(appendStep(firstLink, steps.get(1)), steps.get(2));
    Scalar correction = firstLink.deriveGamma().multiply(predictedLink.deriveGamma().invert());
    TestStep last = ProofLayout.addToElement(steps.get(2), "kTau", 0, correction.negate());
    BiFunction<VerificationRun, Hash, String> verifyWithLastId =
        (run, proofId) ->
            TestStep.findFailedCheck(
                () ->
                    steps
                        .get(1)
                        .appendTo(first.appendTo(run))
                        .append(
                            DecodedProof.decode(last.statement(), proofId, last.openProof()),
                            TestStep.openList(last.input()))
                        .close(TestStep.openList(last.output())));
    Hash predictedId = steps.get(2).computeProofId();

    VerificationRun reproducible = VerificationRun.startWithReproducibleWeights();
    assertThat(verifyWithLastId.apply(reproducible, predictedId)).isEqualTo(TestStep.VALID);
    assertThat(verifyWithLastId.apply(reproducible, last.computeProofId())).isEqualTo("run.sum");
    assertThat(verifyWithLastId.apply(VerificationRun.startWithSecretWeights(), predictedId))
        .isEqualTo("run.sum");
  }

  @Test
  void weightDependsOnEveryEarlierStatementAndProof() {
    List<TestStep> steps = CASCADE.createSteps(2);
    TestStep first = steps.getFirst();

    assertThat(
            Stream.of(
                    first,
                    ProofLayout.addToElement(first, "kTau", 0, Scalar.ONE),
                    first.withLists(first.output(), first.output()))
                .map(variant -> appendStep(appendStep(WeightLink.ZERO, variant), steps.getLast()))
                .map(WeightLink::deriveGamma))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"equal", "from the previous link", "without the last responses"})
  void exponentsMovedBetweenRowsPassOnlyUnderPredictedWeights(String prediction) {
    TestCascade cascade = TestCascade.create(BALLOT_COUNT, 0);
    TestStep changed = new FalseSteps(cascade).changePlaintext();
    int openingCount = changed.listOpenings().size();
    List<Scalar> weights =
        switch (prediction) {
          case "equal" -> Collections.nCopies(openingCount, Scalar.ONE);
          case "from the previous link" -> WeightLink.ZERO.deriveOpeningWeights(openingCount);
          default -> appendStep(WeightLink.ZERO, changed).deriveOpeningWeights(openingCount);
        };
    // The four equations of base.opening come last. Indexes 1 and 4 are in column 1 of rows 0 and
    // 1, and encrypt 2·G and 5·G.
    Scalar upper = weights.get(openingCount - 4).invert();
    Scalar lower = weights.get(openingCount - 3).invert().negate();
    Scalar plaintextSum = upper.multiply(Scalar.of(2)).add(lower.multiply(Scalar.of(5)));
    Scalar scale = changed.decodeFields().base().v().negate().multiply(plaintextSum.invert());
    ScalarArray randomness = cascade.deriveBallotRandomness();
    Scalar randomnessSum = upper.multiply(randomness.get(1)).add(lower.multiply(randomness.get(4)));
    TestStep forged = ProofLayout.addToElement(changed, "kF", 1, scale.multiply(upper));
    forged = ProofLayout.addToElement(forged, "kF", 4, scale.multiply(lower));
    forged = ProofLayout.addToElement(forged, "kTau", 0, scale.multiply(randomnessSum).negate());

    assertThat(forged.isListSumTrue()).isTrue();
    Opening.verifyMerged(forged.listOpenings(), weights, cascade.parameters().commitmentKey());
    assertThat(forged.verify()).isEqualTo("base.opening");
    assertThat(TestStep.findFailedCheck(forged.decodeProof()::verifyCommitments))
        .isEqualTo("base.opening");
  }

  private static WeightLink appendStep(WeightLink link, TestStep step) {
    return link.appendStep(step.statement(), step.computeProofId());
  }
}
