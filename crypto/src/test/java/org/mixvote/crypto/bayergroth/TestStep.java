package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;

/** A statement with its blobs, which need not be well-formed. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TestStep(StepStatement statement, byte[] input, byte[] output, byte[] proof) {
  static final String VALID = "valid";

  /** Computes the blob id as docs/specification/log.md defines it. */
  static Hash computeBlobId(int recordSize, byte[] bytes) {
    int chunkSize = Integer.highestOneBit((1 << 20) / recordSize) * recordSize;
    ByteWriter descriptor =
        ByteWriter.withLabel("mixvote/v1/blob")
            .writeUint32(recordSize)
            .writeUint32(bytes.length / recordSize);
    for (IndexRange chunk : IndexRange.split(bytes.length, chunkSize)) {
      descriptor.writeHash(Hash.compute(Arrays.copyOfRange(bytes, chunk.from(), chunk.to())));
    }
    return descriptor.toHash();
  }

  static Hash computeListId(byte[] list) {
    return computeBlobId(Point.BYTE_COUNT, list);
  }

  static byte[] readBytes(RecordSource source) {
    return source.readRecords(0, source.getRecordCount());
  }

  static ListHandle openList(byte[] list) {
    return ListHandle.decodeOnDemand(RecordSource.wrap(Point.BYTE_COUNT, list));
  }

  /** Appends the range of every read of records to {@code reads}. */
  static ListHandle openRecordedList(byte[] list, List<IndexRange> reads) {
    RecordSource source = RecordSource.wrap(Point.BYTE_COUNT, list);
    return ListHandle.decodeOnDemand(
        RecordSource.of(
            Point.BYTE_COUNT,
            source.getRecordCount(),
            range -> {
              reads.add(range);
              return source.readRecords(range.from(), range.size());
            }));
  }

  /** Returns the name of the check that {@code verification} fails, or {@link #VALID}. */
  static String findFailedCheck(Runnable verification) {
    try {
      verification.run();
      return VALID;
    } catch (VerificationException exception) {
      return exception.getCheckName();
    }
  }

  /** Verifies {@code steps} as one run. */
  static String verifyRun(VerificationRun emptyRun, List<TestStep> steps) {
    return findFailedCheck(
        () -> {
          VerificationRun run = emptyRun;
          for (TestStep step : steps) {
            run = step.appendTo(run);
          }
          run.close(openList(steps.getLast().output()));
        });
  }

  Hash computeProofId() {
    return computeBlobId(ProofDimensions.RECORD_SIZE, proof);
  }

  RecordSource openProof() {
    return RecordSource.wrap(ProofDimensions.RECORD_SIZE, proof);
  }

  DecodedProof decodeProof() {
    return DecodedProof.decode(statement, computeProofId(), openProof());
  }

  ProofFields decodeFields() {
    return ProofFields.decode(statement, openProof());
  }

  List<Opening> listOpenings() {
    return CommitmentEquations.listOpenings(statement.parameters(), decodeFields());
  }

  List<ShuffleCheck> listFalseOpenings() {
    CommitmentKey key = statement.parameters().commitmentKey();
    return listOpenings().stream()
        .filter(opening -> !findFailedCheck(() -> opening.verify(key)).equals(VALID))
        .map(Opening::check)
        .toList();
  }

  boolean isListSumTrue() {
    CascadeParameters parameters = statement.parameters();
    ListEquation equation = ListEquation.derive(parameters, decodeFields());
    return findFailedCheck(
            () ->
                PlainVerifier.verifyListSum(
                    parameters, equation, openList(input), openList(output)))
        .equals(VALID);
  }

  VerificationRun appendTo(VerificationRun run) {
    return run.append(decodeProof(), openList(input));
  }

  TestStep withProof(byte[] newProof) {
    return new TestStep(statement, input, output, newProof);
  }

  TestStep withStatement(StepStatement newStatement) {
    return new TestStep(newStatement, input, output, proof);
  }

  /** Replaces the lists and their ids. */
  TestStep withLists(byte[] newInput, byte[] newOutput) {
    return new TestStep(
        new StepStatement(
            statement.parameters(),
            statement.author(),
            computeListId(newInput),
            computeListId(newOutput)),
        newInput,
        newOutput,
        proof);
  }

  /** Returns the plain verifier's result, after asserting that a run of this step agrees. */
  String verify() {
    String result =
        findFailedCheck(
            () ->
                PlainVerifier.verifyStep(
                    statement, openProof(), openList(input), openList(output)));
    assertThat(verifyRun(VerificationRun.startWithReproducibleWeights(), List.of(this)))
        .as("the result of a run")
        .isEqualTo(result);
    return result;
  }
}
