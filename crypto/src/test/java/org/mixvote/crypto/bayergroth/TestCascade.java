package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Seeded keys, ballots and honest steps. Input i encrypts {@code (i + 1)·G}. */
record TestCascade(CascadeParameters parameters) {
  static final Hash ELECTION_ID = ByteWriter.withLabel("test election").toHash();
  static final SecretSeed SEED = SecretSeed.fromBytes(ELECTION_ID.toBytes());
  static final Scalar SECRET_KEY = SEED.deriveScalar("election key");

  static TestCascade create(int ballotCount, int roundLimit) {
    return new TestCascade(
        CascadeParameters.create(
            new CommitmentKey(ELECTION_ID),
            Point.multiplyGenerator(SECRET_KEY),
            ballotCount,
            roundLimit));
  }

  /** Returns parameters that each differ from those of {@link #create} in one value. */
  static List<CascadeParameters> listVariants(int ballotCount, int roundLimit) {
    CascadeParameters base = create(ballotCount, roundLimit).parameters();
    return List.of(
        CascadeParameters.create(
            new CommitmentKey(Hash.compute()), base.electionKey(), ballotCount, roundLimit),
        CascadeParameters.create(base.commitmentKey(), Point.GENERATOR, ballotCount, roundLimit),
        create(ballotCount + 1, roundLimit).parameters(),
        create(ballotCount, roundLimit + 1).parameters());
  }

  /** Step 1 is by a replica, and the others are by mixers. */
  static int getRole(int stepIndex) {
    return stepIndex == 1 ? 1 : 0;
  }

  static Hash computeAuthor(int stepIndex) {
    return ByteWriter.withLabel("mixvote/v1/proof-author")
        .writeHash(ELECTION_ID)
        .writeUint8(getRole(stepIndex))
        .writeUint16(stepIndex)
        .toHash();
  }

  static SecretSeed deriveSeed(int stepIndex) {
    return SEED.deriveSeed("trustee " + stepIndex);
  }

  static Hash computeSalt(int stepIndex) {
    return ByteWriter.withLabel("salt").writeUint32(stepIndex).toHash();
  }

  static byte[] encodeList(ListHandle list) {
    return TestStep.readBytes(list.toRecords());
  }

  static List<Point> decryptList(byte[] encodedList) {
    CiphertextList list = CiphertextList.decode(RecordSource.wrap(Point.BYTE_COUNT, encodedList));
    PointArray plaintexts = list.second().subtract(list.first().multiply(SECRET_KEY));
    return IntStream.range(0, list.size()).mapToObj(plaintexts::get).toList();
  }

  TestCascade withSegmentSize(int segmentSize) {
    return new TestCascade(
        new CascadeParameters(
            parameters.commitmentKey(),
            parameters.electionKey(),
            parameters.dimensions(),
            segmentSize));
  }

  int getBallotCount() {
    return parameters.dimensions().getBallotCount();
  }

  ScalarArray deriveBallotRandomness() {
    return BulkSecrets.deriveScalars(SEED, "ballots", getBallotCount());
  }

  byte[] createInput() {
    int count = getBallotCount();
    CiphertextList list =
        CiphertextList.encryptIdentities(parameters.electionKey(), deriveBallotRandomness());
    ScalarArray messages =
        ScalarArray.ofIntegers(IntStream.rangeClosed(1, count).toArray(), 0, count);
    FixedBaseTable.forGenerator(count).multiplyAndAdd(messages, list.second());
    return encodeList(list);
  }

  Shuffler prepareShuffler(int stepIndex, byte[] input) {
    return Shuffler.prepare(
        parameters, deriveSeed(stepIndex), computeAuthor(stepIndex), TestStep.computeListId(input));
  }

  Witness deriveWitness(int stepIndex, byte[] input) {
    Hash context =
        parameters.computeContext(computeAuthor(stepIndex), TestStep.computeListId(input));
    return Witness.derive(parameters.dimensions(), deriveSeed(stepIndex), context);
  }

  StepStatement createStatement(int stepIndex, byte[] input, byte[] output) {
    return new StepStatement(
        parameters,
        computeAuthor(stepIndex),
        TestStep.computeListId(input),
        TestStep.computeListId(output));
  }

  TestStep createStep(int stepIndex, byte[] input) {
    StepProver prover = prepareShuffler(stepIndex, input).prepareProver(computeSalt(stepIndex));
    byte[] output = encodeList(prover.shuffle(TestStep.openList(input)));
    StepStatement statement = createStatement(stepIndex, input, output);
    return new TestStep(
        statement, input, output, TestStep.readBytes(prover.prove(statement.outputId())));
  }

  TestStep createFirstStep() {
    return createStep(0, createInput());
  }

  List<TestStep> createSteps(int stepCount) {
    List<TestStep> steps = new ArrayList<>(List.of(createFirstStep()));
    while (steps.size() < stepCount) {
      steps.add(createStep(steps.size(), steps.getLast().output()));
    }
    return steps;
  }
}
