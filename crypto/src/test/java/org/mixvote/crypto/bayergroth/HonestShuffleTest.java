package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class HonestShuffleTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1", "2, 0", "2, 1", "3, 1", "5, 2", "10, 0", "10, 1", "10, 6", "16, 2", "17, 3", "65, 4",
    "1001, 1", "1025, 6"
  })
  void verifiesAndKeepsThePlaintexts(int ballotCount, int roundLimit) {
    List<TestStep> steps = TestCascade.create(ballotCount, roundLimit).createSteps(2);

    assertThat(steps.getFirst().verify()).isEqualTo(TestStep.VALID);
    assertThat(TestStep.verifyRun(VerificationRun.startWithSecretWeights(), steps))
        .isEqualTo(TestStep.VALID);
    assertThat(TestCascade.decryptList(steps.getLast().output()))
        .containsExactlyInAnyOrderElementsOf(TestCascade.decryptList(steps.getFirst().input()));
  }

  @Test
  void identitiesAndEqualCiphertextsCanBeShuffled() {
    TestCascade cascade = TestCascade.create(10, 1);
    byte[] repeated = new FalseSteps(cascade).proveOutput(new int[10], _ -> {}).output();

    assertThat(cascade.createStep(0, repeated).verify()).isEqualTo(TestStep.VALID);
    assertThat(cascade.createStep(0, new byte[repeated.length]).verify()).isEqualTo(TestStep.VALID);
  }

  /** Section 8: only an encryption of O with known randomness can move to a padding index. */
  @Test
  void exchangeOfAnEncryptedIdentityWithThePaddingKeepsThePlaintexts() {
    TestCascade cascade = TestCascade.create(10, 1);
    byte[] input =
        new FalseSteps(cascade)
            .proveOutput(
                IntStream.range(0, 10).toArray(),
                list -> FalseSteps.addPlaintext(list, 0, Scalar.of(-1)))
            .output();
    int[] indexes = {10, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 11};
    ScalarArray factors = ScalarArray.allocate(indexes.length);
    factors.set(10, cascade.deriveBallotRandomness().get(0).negate());
    TestStep step = new FalseSteps(cascade, input).proveOutput(indexes, factors, _ -> {});

    assertThat(step.verify()).isEqualTo(TestStep.VALID);
    assertThat(TestCascade.decryptList(step.output())).isEqualTo(TestCascade.decryptList(input));
  }
}
