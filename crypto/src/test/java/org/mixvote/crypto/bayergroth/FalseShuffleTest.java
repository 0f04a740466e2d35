package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** {@link TestStep#verify} also asserts that both verifiers name the same check. */
class FalseShuffleTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "5, 2", "10, 0", "10, 1", "17, 3"})
  void eachFalseOrMalformedStepFailsItsCheck(int ballotCount, int roundLimit) {
    FalseSteps steps =
        new FalseSteps(TestCascade.create(ballotCount, roundLimit).withSegmentSize(4));

    assertThat(steps.proveOutput(steps.listIndexes(), _ -> {}).verify()).isEqualTo(TestStep.VALID);
    Stream.concat(steps.listFalseShuffles().stream(), steps.listMalformedSteps().stream())
        .forEach(
            falseCase ->
                assertThat(falseCase.step().verify())
                    .as(falseCase.name())
                    .isEqualTo(falseCase.failedCheck().getCheckName()));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "10, 0", "10, 1", "10, 2"})
  void eachPointAndScalarOfTheProofIsChecked(int ballotCount, int roundLimit) {
    TestCascade cascade = TestCascade.create(ballotCount, roundLimit);
    TestStep step = cascade.createFirstStep();
    ProofLayout layout = new ProofLayout(cascade.parameters().dimensions());

    assertThat(step.proof()).hasSize(Math.ceilDiv(layout.getByteCount(), 32) * 32);
    for (ProofLayout.Element element : layout.getElements()) {
      assertThat(step.withProof(element.add(step.proof(), Scalar.ONE)).verify())
          .as("%s", element)
          .isEqualTo(element.failedCheck().getCheckName());
      byte[] undecodable = new byte[element.size()];
      Arrays.fill(undecodable, (byte) 0xff);
      assertThat(step.withProof(element.replace(step.proof(), undecodable)).verify())
          .as("%s", element)
          .isEqualTo("proof.encoding");
    }
  }

  @Test
  void eachFieldOfTheStatementIsBound() {
    TestStep step = TestCascade.create(10, 1).createFirstStep();
    StepStatement valid = step.statement();
    Hash other = Hash.compute();
    List<StepStatement> statements = new ArrayList<>();
    statements.add(new StepStatement(valid.parameters(), other, valid.inputId(), valid.outputId()));
    statements.add(new StepStatement(valid.parameters(), valid.author(), other, valid.outputId()));
    statements.add(new StepStatement(valid.parameters(), valid.author(), valid.inputId(), other));
    for (CascadeParameters parameters : TestCascade.listVariants(10, 1)) {
      statements.add(
          new StepStatement(parameters, valid.author(), valid.inputId(), valid.outputId()));
    }

    for (StepStatement statement : statements) {
      boolean hasEqualSize =
          statement.parameters().dimensions().getRecordCount() == step.openProof().getRecordCount();
      assertThat(statement.computeHash()).isNotEqualTo(valid.computeHash());
      assertThat(step.withStatement(statement).verify())
          .isEqualTo(hasEqualSize ? "zero.left" : "proof.encoding");
    }
  }

  @Test
  void outputChosenAfterTheChallengesPassesOnlyUnderTheOldId() {
    TestStep step = TestCascade.create(10, 0).createFirstStep();
    ScalarArray s = step.decodeFields().base().kF();
    CiphertextList output = TestStep.openList(step.output()).readRange(new IndexRange(0, 10));
    FalseSteps.addPlaintext(output, 0, s.get(1));
    FalseSteps.addPlaintext(output, 1, s.get(0).negate());
    TestStep forged = step.withLists(step.input(), TestCascade.encodeList(output));

    assertThat(forged.withStatement(step.statement()).verify()).isEqualTo(TestStep.VALID);
    assertThat(forged.verify()).isEqualTo("zero.left");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onlyOneEquationRejectsTheAttacksThatSatisfyTheListSum(int roundLimit) {
    List<FalseSteps.Case> cases =
        new FalseSteps(TestCascade.create(10, roundLimit))
            .listFalseShuffles().stream()
                .filter(falseCase -> falseCase.name().matches(".*(in kM|halved exponent)"))
                .toList();

    assertThat(cases).hasSize(2);
    for (FalseSteps.Case falseCase : cases) {
      assertThat(falseCase.step().isListSumTrue()).isTrue();
      assertThat(falseCase.step().listFalseOpenings()).containsExactly(falseCase.failedCheck());
    }
  }

  @Test
  void proofWithAnotherRecordSizeIsMalformed() {
    TestStep step = TestCascade.create(10, 1).createFirstStep();
    RecordSource records =
        RecordSource.wrap(64, Arrays.copyOf(step.proof(), 2 * step.proof().length));

    assertThat(TestStep.findFailedCheck(() -> ProofFields.decode(step.statement(), records)))
        .isEqualTo("proof.encoding");
  }

  @Test
  void unavailableBlobGivesNoVerdict() {
    TestStep step = TestCascade.create(10, 1).createFirstStep();
    RecordSource.RangeReader failingReader =
        _ -> {
          throw new UncheckedIOException(new IOException("the chunk's hash differs"));
        };
    RecordSource proof = RecordSource.of(32, step.openProof().getRecordCount(), failingReader);
    ListHandle list = ListHandle.decodeOnDemand(RecordSource.of(33, 20, failingReader));
    ListHandle input = TestStep.openList(step.input());
    StepStatement statement = step.statement();
    VerificationRun run = VerificationRun.startWithSecretWeights();

    List<Runnable> verifications =
        List.of(
            () -> PlainVerifier.verifyStep(statement, proof, input, input),
            () -> PlainVerifier.verifyStep(statement, step.openProof(), list, input),
            () -> PlainVerifier.verifyStep(statement, step.openProof(), input, list),
            () -> DecodedProof.decode(statement, step.computeProofId(), proof),
            () -> run.append(step.decodeProof(), list),
            () -> step.appendTo(run).close(list));
    verifications.forEach(
        verification ->
            assertThatThrownBy(verification::run).isInstanceOf(UncheckedIOException.class));
  }
}
