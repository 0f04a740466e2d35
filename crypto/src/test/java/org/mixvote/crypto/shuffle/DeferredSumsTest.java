package org.mixvote.crypto.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/** Follows a chain of three shuffles, each with two segments of which some are deferred. */
class DeferredSumsTest {
  private static final int BALLOT_COUNT = 5;
  private static final int SHUFFLE_COUNT = 3;
  private static final int NO_SHUFFLE = -1;
  private static final ShuffleSession SESSION =
      TestShuffles.createSession("deferral", BALLOT_COUNT + 2);

  private record Step(
      ShuffleVerifier verifier,
      ShuffleProof proof,
      BatchedInput input,
      ReplySums reply,
      Hash replyHash) {
    DeferredSums deferProof() {
      return verifier.deferProof(proof, input, reply);
    }

    Step addOpeningError(Scalar error) {
      return new Step(
          verifier, TestShuffles.addOpeningError(proof, error), input, reply, replyHash);
    }

    void verifyProof() {
      verifier.verifyProof(proof, input, reply);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acceptsValidChain(int computedSegmentCount) {
    Step last = followChain(computedSegmentCount, NO_SHUFFLE, Equation.CCPOS_OPENING);

    assertThat(last.deferProof().checkSums(SESSION, last.verifier().getOutput())).isTrue();
    last.verifyProof();
  }

  @ParameterizedTest
  @CsvSource({
    "CCPOS_OPENING, ccpos.opening",
    "CCPOS_FIRST_POINTS, ccpos.first_points",
    "CCPOS_SECOND_POINTS, ccpos.second_points"
  })
  void lastShuffleFailsIfOneEquationOfAnyShuffleIsFalse(Equation equation, String checkName) {
    for (int falseIndex = 0; falseIndex < SHUFFLE_COUNT; falseIndex++) {
      for (int computedSegmentCount = 0; computedSegmentCount <= 2; computedSegmentCount++) {
        Step last = followChain(computedSegmentCount, falseIndex, equation);

        assertThat(last.deferProof().checkSums(SESSION, last.verifier().getOutput())).isFalse();
        TestShuffles.assertCheckFails(checkName, last::verifyProof);
      }
    }
  }

  @Test
  void errorsThatCancelUnderOneSaltFailUnderAnother() {
    CiphertextList input = TestShuffles.createCiphertexts("ballots", BALLOT_COUNT);
    Step first = createStep(0, input, DeferredSums.NONE, Set.of()).addOpeningError(Scalar.ONE);
    CiphertextList output = first.verifier().getOutput();
    DeferredSums disclosed = first.deferProof();
    Step second = createStep(1, output, disclosed, Set.of());
    Scalar error = disclosed.applyWeight(second::replyHash).weight().negate();

    second.addOpeningError(error).verifyProof();
    TestShuffles.assertCheckFails(
        "ccpos.opening",
        createStep(1, output, first.deferProof(), Set.of()).addOpeningError(error)::verifyProof);
  }

  @Test
  void weightDependsOnTheSuccessor() {
    DeferredSums deferred = followChain(0, NO_SHUFFLE, Equation.CCPOS_OPENING).deferProof();

    assertThat(deferred.applyWeight(() -> TestShuffles.hashText("seed")).weight())
        .isEqualTo(deferred.applyWeight(() -> TestShuffles.hashText("seed")).weight())
        .isNotEqualTo(deferred.applyWeight(() -> TestShuffles.hashText("other seed")).weight());
  }

  @Test
  void refusesSumsOfAnotherSeed() {
    Step last = followChain(0, NO_SHUFFLE, Equation.CCPOS_OPENING);
    BatchedInput other = new BatchedInput(TestShuffles.AUTHOR, last.input().a(), last.input().b());

    assertThatThrownBy(() -> last.verifier().verifyProof(last.proof(), other, last.reply()))
        .hasMessageStartingWith("batched has the seed " + TestShuffles.AUTHOR);
  }

  private static Step followChain(int computedSegmentCount, int falseIndex, Equation equation) {
    CiphertextList input = TestShuffles.createCiphertexts("ballots", BALLOT_COUNT);
    DeferredSums deferred = DeferredSums.NONE;
    for (int index = 0; ; index++) {
      Step step =
          createStep(index, input, deferred, index == falseIndex ? Set.of(equation) : Set.of());
      AtomicInteger startedCount = new AtomicInteger();
      assertThat(
              step.reply()
                  .computeUntil(() -> startedCount.incrementAndGet() > computedSegmentCount))
          .isEqualTo(computedSegmentCount == 2);
      if (index == SHUFFLE_COUNT - 1) {
        return step;
      }
      input = step.verifier().getOutput();
      deferred = step.deferProof();
    }
  }

  private static Step createStep(
      int index, CiphertextList input, DeferredSums deferred, Set<Equation> falseEquations) {
    ShuffleProver prover =
        new ShuffleProver(SESSION, TestShuffles.SEED.deriveSeed("mixer-" + index));
    PointArray forged = TestShuffles.createPoints("forged", BALLOT_COUNT);
    CiphertextList shuffledList =
        new CiphertextList(
            falseEquations.contains(Equation.CCPOS_FIRST_POINTS) ? forged : input.first(),
            falseEquations.contains(Equation.CCPOS_SECOND_POINTS) ? forged : input.second());
    CommitmentOpening opening =
        prover.getOpening().applyKeepList(prover.getOpening().createKeepList(BALLOT_COUNT));
    PointArray u =
        falseEquations.contains(Equation.CCPOS_OPENING) ? forged : opening.getCommitment();
    // The prover hashes the verifier's statement, so that the other equations hold.
    ShufflePrefix prefix = SESSION.hashShufflePrefix(u);
    ShuffleFactors factors = prover.precomputeFactors(TestShuffles.PUBLIC_KEY, 0);
    CiphertextList output = factors.computeOutput(opening, shuffledList);
    OracleInput statement =
        prefix
            .appendInput(TestShuffles.PUBLIC_KEY, input)
            .append(writer -> writer.writeCiphertexts(output));
    ProvenShuffle shuffle = factors.proveOutput(SESSION, opening, output, statement);
    return new Step(
        new ShuffleVerifier(SESSION, prefix, u, TestShuffles.PUBLIC_KEY, input, shuffle.output()),
        shuffle.proof(),
        BatchedInput.compute(SESSION, statement.computeOutput(), u, input, deferred, () -> false),
        new ReplySums(SESSION, output, shuffle.reply(), deferred),
        shuffle.reply().computeContentHash());
  }
}
