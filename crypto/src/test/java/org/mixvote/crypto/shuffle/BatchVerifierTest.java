package org.mixvote.crypto.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

class BatchVerifierTest {
  private static final int CAPACITY = 12;
  private static final int STEP_COUNT = 3;

  private final ShuffleSession session = TestShuffles.createSession("election", CAPACITY);

  /** Each fault violates one equation only. */
  enum Fault {
    NONE,
    COMMITMENT_OPENING,
    SHUFFLE_OPENING,
    FIRST_POINT,
    SECOND_POINT
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, CAPACITY})
  void acceptsValidChain(int ballotCount) {
    assertThat(checkChain(ballotCount, Map.of())).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void rejectsEachMergedEquationAtEachStep(Fault fault) {
    for (int step = 0; step < STEP_COUNT; step++) {
      assertThat(checkChain(9, Map.of(step, fault))).isFalse();
    }
  }

  @Test
  void rejectsErrorsThatCancelAcrossProofs() {
    for (Fault first : List.of(Fault.COMMITMENT_OPENING, Fault.SHUFFLE_OPENING)) {
      for (Fault second : List.of(Fault.COMMITMENT_OPENING, Fault.SHUFFLE_OPENING)) {
        assertThat(checkChain(9, Map.of(0, first, 1, second))).isFalse();
      }
    }
  }

  @Test
  void checksCommitmentWithoutShuffle() {
    ProvenCommitment commitment = createProver(0).proveCommitment(TestShuffles.AUTHOR);
    BatchVerifier batch = new BatchVerifier(session);
    batch.addCommitment(TestShuffles.addOpeningError(commitment, Scalar.ONE), TestShuffles.AUTHOR);

    assertThat(batch.checkEquations()).isFalse();
    TestShuffles.assertCheckFails(
        "commitment.authorship",
        () -> new BatchVerifier(session).addCommitment(commitment, Hash.compute()));
    RecordSource records =
        TestShuffles.replaceBytes(
            commitment.proofRecords(), 2 * Point.BYTE_COUNT, Scalar.ONE.toBytes());
    ProvenCommitment falseChain =
        new ProvenCommitment(commitment.commitment(), records, commitment.proof());
    TestShuffles.assertCheckFails(
        "posc.chain",
        () -> new BatchVerifier(session).addCommitment(falseChain, TestShuffles.AUTHOR));
  }

  private boolean checkChain(int ballotCount, Map<Integer, Fault> faultsByStep) {
    BatchVerifier batch = new BatchVerifier(session);
    batch.addCommitment(
        createProver(STEP_COUNT).proveCommitment(TestShuffles.AUTHOR), TestShuffles.AUTHOR);
    CiphertextList list = TestShuffles.createCiphertexts("input", ballotCount);
    for (int step = 0; step < STEP_COUNT; step++) {
      list =
          batch.addShuffle(
              proveStep(step, list, faultsByStep.getOrDefault(step, Fault.NONE)),
              TestShuffles.AUTHOR);
    }
    return batch.checkEquations();
  }

  private ShuffleTranscript proveStep(int step, CiphertextList input, Fault fault) {
    Scalar error = Scalar.of(step % 2 == 0 ? 1 : -1);
    ShuffleProver prover = createProver(step);
    ProvenCommitment commitment =
        TestShuffles.addOpeningError(
            prover.proveCommitment(TestShuffles.AUTHOR),
            fault == Fault.COMMITMENT_OPENING ? error : Scalar.ZERO);
    KeepList keepList = prover.getOpening().createKeepList(input.size());
    CommitmentOpening opening = prover.getOpening().applyKeepList(keepList);
    ShuffleFactors factors = prover.precomputeFactors(TestShuffles.PUBLIC_KEY, 0);
    CiphertextList output = factors.computeOutput(opening, input);
    if (fault == Fault.FIRST_POINT || fault == Fault.SECOND_POINT) {
      (fault == Fault.FIRST_POINT ? output.first() : output.second()).set(0, Point.GENERATOR);
    }
    OracleInput statement =
        session
            .hashShufflePrefix(opening.getCommitment())
            .appendInput(TestShuffles.PUBLIC_KEY, input)
            .append(writer -> writer.writeCiphertexts(output));
    ProvenShuffle shuffle = factors.proveOutput(session, opening, output, statement);
    ShuffleProof proof = shuffle.proof();
    if (fault == Fault.SHUFFLE_OPENING) {
      proof = TestShuffles.addOpeningError(proof, error);
    }
    return new ShuffleTranscript(
        TestShuffles.PUBLIC_KEY,
        commitment,
        keepList.toRecords(),
        input,
        new ProvenShuffle(shuffle.output(), shuffle.reply(), proof));
  }

  private ShuffleProver createProver(int step) {
    return new ShuffleProver(session, TestShuffles.SEED.deriveSeed("step " + step));
  }
}
