package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
