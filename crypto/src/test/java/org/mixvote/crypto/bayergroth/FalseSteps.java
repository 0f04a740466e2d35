package org.mixvote.crypto.bayergroth;

import static org.mixvote.crypto.bayergroth.ShuffleCheck.BASE_MASK;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.INPUT_ENCODING;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.LIST_SUM;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.OUTPUT_ENCODING;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.PRODUCT_CHAIN;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.PROOF_ENCODING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** False or malformed variants of a cascade's first step. */
final class FalseSteps {
  record Case(String name, TestStep step, ShuffleCheck failedCheck) {}

  /** The field prime as x. Its residue 0 is the x of a curve point. */
  private static final byte[] NONCANONICAL_POINT =
      HexFormat.of().parseHex("02ffffffff00000001000000000000000000000000ffffffffffffffffffffffff");

  private static final byte[] POINT_OFF_THE_CURVE =
      HexFormat.of().parseHex("02" + "00".repeat(31) + "01");

  private final TestCascade cascade;
  private final ProofDimensions dimensions;
  private final byte[] input;

  FalseSteps(TestCascade cascade, byte[] input) {
    this.cascade = cascade;
    this.input = input;
    dimensions = cascade.parameters().dimensions();
  }

  FalseSteps(TestCascade cascade) {
    this(cascade, cascade.createInput());
  }

  static void addPlaintext(CiphertextList list, int index, Scalar logarithm) {
    list.second().set(index, list.second().get(index).add(Point.multiplyGenerator(logarithm)));
  }

  /** Adds {@code G} to plaintext 0, and claims the identity permutation with factors of 0. */
  TestStep changePlaintext() {
    return proveOutput(listIndexes(), output -> addPlaintext(output, 0, Scalar.ONE));
  }

  List<Case> listFalseShuffles() {
    int ballotCount = dimensions.getBallotCount();
    TestStep changed = changePlaintext();
    List<Case> cases = new ArrayList<>();
    cases.add(new Case("changed plaintext", changed, LIST_SUM));
    cases.add(new Case("changed first point", changeFirstPoint(), LIST_SUM));
    cases.add(new Case("plaintext error cancelled in kM", cancelErrorInMask(changed), BASE_MASK));
    cases.add(new Case("doubled ciphertext, halved exponent", doubleCiphertext(), PRODUCT_CHAIN));
    if (ballotCount > 1) {
      TestStep compensated =
          proveOutput(
              listIndexes(),
              output -> {
                addPlaintext(output, 0, Scalar.ONE);
                addPlaintext(output, 1, Scalar.of(-1));
              });
      cases.add(new Case("two changes that keep the sum", compensated, LIST_SUM));
      int[] duplicating = listIndexes();
      duplicating[1] = 0;
      cases.add(new Case("duplicated ballot", proveOutput(duplicating, _ -> {}), PRODUCT_CHAIN));
    }
    if (dimensions.getPaddedCount() > ballotCount) {
      int[] indexes = listIndexes();
      indexes[0] = ballotCount;
      cases.add(new Case("padding used twice", proveOutput(indexes, _ -> {}), PRODUCT_CHAIN));
      indexes[ballotCount] = 0;
      cases.add(new Case("ballot moved into the padding", proveOutput(indexes, _ -> {}), LIST_SUM));
    }
    return cases;
  }

  List<Case> listMalformedSteps() {
    TestStep valid = cascade.createStep(0, input);
    ProofLayout layout = new ProofLayout(dimensions);
    byte[] proof = valid.proof();
    byte[] order = Arrays.copyOfRange(Scalar.ORDER.toByteArray(), 1, 1 + Scalar.BYTE_COUNT);
    Map<String, byte[]> proofs = new LinkedHashMap<>();
    proofs.put("proof without its last record", Arrays.copyOf(proof, proof.length - 32));
    proofs.put("proof with another record", Arrays.copyOf(proof, proof.length + 32));
    proofs.put("kF equal to q", layout.getElement("kF", 0).replace(proof, order));
    proofs.put("kTau equal to q", layout.getElement("kTau", 0).replace(proof, order));
    proofs.put(
        "cA with x equal to p", layout.getElement("cA", 0).replace(proof, NONCANONICAL_POINT));
    proofs.put("F off the curve", layout.getElement("F", 1).replace(proof, POINT_OFF_THE_CURVE));
    if (layout.getByteCount() < proof.length) {
      proofs.put("first padding byte not zero", flipBit(proof, layout.getByteCount()));
      proofs.put("last padding byte not zero", flipBit(proof, proof.length - 1));
    }
    List<Case> cases = new ArrayList<>();
    proofs.forEach(
        (name, bytes) -> cases.add(new Case(name, valid.withProof(bytes), PROOF_ENCODING)));

    Map<String, byte[]> lists = new LinkedHashMap<>();
    lists.put(" without its last record", Arrays.copyOf(input, input.length - Point.BYTE_COUNT));
    lists.put(" with another record", Arrays.copyOf(input, input.length + Point.BYTE_COUNT));
    lists.put(" with two more records", Arrays.copyOf(input, input.length + Ciphertext.BYTE_COUNT));
    lists.put(" with x equal to p", replaceRecord(0, NONCANONICAL_POINT));
    lists.put(
        " off the curve", replaceRecord(input.length - Point.BYTE_COUNT, POINT_OFF_THE_CURVE));
    lists.forEach(
        (name, list) -> {
          cases.add(new Case("input" + name, proveBlobs(list, input), INPUT_ENCODING));
          cases.add(new Case("output" + name, proveBlobs(input, list), OUTPUT_ENCODING));
        });
    return cases;
  }

  static byte[] flipBit(byte[] bytes, int offset) {
    byte[] result = bytes.clone();
    result[offset] ^= 1;
    return result;
  }

  /** Returns the identity permutation, with the padding. */
  int[] listIndexes() {
    return IntStream.range(0, dimensions.getPaddedCount()).toArray();
  }

  /** Publishes the padded input at {@code indexes}, after {@code modification}. */
  TestStep proveOutput(int[] indexes, Consumer<CiphertextList> modification) {
    return proveOutput(indexes, ScalarArray.allocate(indexes.length), modification);
  }

  TestStep proveOutput(int[] indexes, ScalarArray factors, Consumer<CiphertextList> modification) {
    CiphertextList output = selectInputs(indexes);
    modification.accept(output);
    byte[] encodedOutput = TestCascade.encodeList(output);
    StepStatement statement = cascade.createStatement(0, input, encodedOutput);
    RecordSource proof =
        UncheckedProver.prove(statement, output, indexes, factors, TestCascade.SEED);
    return new TestStep(statement, input, encodedOutput, TestStep.readBytes(proof));
  }

  /** This changes plaintext 0, but satisfies the second component of {@code list.sum}. */
  private TestStep changeFirstPoint() {
    return proveOutput(
        listIndexes(), output -> output.first().set(0, output.first().get(0).add(Point.GENERATOR)));
  }

  /** The left side of {@code list.sum} exceeds {@code S} by {@code v·U·G}, which kM can absorb. */
  private TestStep cancelErrorInMask(TestStep changed) {
    Scalar error = ListEquation.derive(cascade.parameters(), changed.decodeFields()).inputWeight();
    return ProofLayout.addToElement(changed, "kM", 0, error.negate());
  }

  /** This satisfies {@code list.sum}, so only the product argument can reject it. */
  private TestStep doubleCiphertext() {
    Scalar two = Scalar.of(2);
    CiphertextList output = selectInputs(listIndexes());
    output.first().set(0, output.first().get(0).multiply(two));
    output.second().set(0, output.second().get(0).multiply(two));
    byte[] encodedOutput = TestCascade.encodeList(output);
    StepStatement statement = cascade.createStatement(0, input, encodedOutput);
    Witness witness =
        Witness.pad(dimensions, listIndexes(), ScalarArray.allocate(0), TestCascade.SEED);
    RecordSource proof =
        UncheckedProver.prove(
            statement,
            output,
            witness,
            x -> {
              ScalarArray b = witness.computeExponents(x);
              b.set(0, b.get(0).multiply(two.invert()));
              return b;
            });
    return new TestStep(statement, input, encodedOutput, TestStep.readBytes(proof));
  }

  /** Returns a step whose commitment equations hold for the ids of any two blobs. */
  private TestStep proveBlobs(byte[] inputBlob, byte[] outputBlob) {
    StepStatement statement = cascade.createStatement(0, inputBlob, outputBlob);
    int[] indexes = listIndexes();
    RecordSource proof =
        UncheckedProver.prove(
            statement,
            selectInputs(indexes),
            indexes,
            ScalarArray.allocate(indexes.length),
            TestCascade.SEED);
    return new TestStep(statement, inputBlob, outputBlob, TestStep.readBytes(proof));
  }

  private CiphertextList selectInputs(int[] indexes) {
    int ballotCount = dimensions.getBallotCount();
    CiphertextList list = TestStep.openList(input).readRange(new IndexRange(0, ballotCount));
    PointArray padding = PointArray.allocate(dimensions.getPaddedCount() - ballotCount);
    int[] selection = Arrays.copyOf(indexes, ballotCount);
    return new CiphertextList(
        PointArray.concatenate(List.of(list.first(), padding)).gather(selection),
        PointArray.concatenate(List.of(list.second(), padding)).gather(selection));
  }

  private byte[] replaceRecord(int offset, byte[] point) {
    byte[] list = input.clone();
    System.arraycopy(point, 0, list, offset, point.length);
    return list;
  }
}
