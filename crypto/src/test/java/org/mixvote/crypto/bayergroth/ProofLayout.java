package org.mixvote.crypto.bayergroth;

import static org.mixvote.crypto.bayergroth.ShuffleCheck.BASE_MASK;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.BASE_OPENING;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.LIST_SUM;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.PRODUCT_CHAIN;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.PRODUCT_OPENING;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.ZERO_LEFT;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.ZERO_PRODUCT;
import static org.mixvote.crypto.bayergroth.ShuffleCheck.ZERO_RIGHT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** The position of every point and scalar of a proof, from section 5 of the specification. */
final class ProofLayout {
  /** One point or scalar. {@code failedCheck} is the first check that fails if it alone changes. */
  record Element(String field, int index, int offset, int size, ShuffleCheck failedCheck) {
    boolean isPoint() {
      return size == Point.BYTE_COUNT;
    }

    byte[] replace(byte[] proof, byte[] value) {
      byte[] result = proof.clone();
      System.arraycopy(value, 0, result, offset, size);
      return result;
    }

    /** Adds {@code difference} to a scalar, or {@code difference·G} to a point. */
    byte[] add(byte[] proof, Scalar difference) {
      byte[] value = Arrays.copyOfRange(proof, offset, offset + size);
      return replace(
          proof,
          isPoint()
              ? Point.decode(value).add(Point.multiplyGenerator(difference)).toBytes()
              : Scalar.decode(value).add(difference).toBytes());
    }
  }

  private final List<Element> elements = new ArrayList<>();
  private int byteCount;

  ProofLayout(ProofDimensions dimensions) {
    int m = dimensions.getRowCount();
    int n = dimensions.getColumnCount();
    int l = dimensions.getBlockRowCount();
    // A message before a challenge changes that challenge, and so the next equation that uses it.
    addPoints("cA", m, m > 1 ? ZERO_LEFT : PRODUCT_OPENING);
    addPoints("cB", m, m > 1 ? ZERO_LEFT : PRODUCT_OPENING);
    if (m > 1) {
      addPoints("cP", m - 1, ZERO_LEFT);
      addPoints("cL_0", 1, ZERO_LEFT);
      addPoints("cR_m", 1, ZERO_LEFT);
      addPoints("cZ", 2 * m, ZERO_LEFT);
      addScalars("kL", n, ZERO_LEFT);
      addScalars("kR", n, ZERO_RIGHT);
      addScalars("kLr", 1, ZERO_LEFT);
      addScalars("kRr", 1, ZERO_RIGHT);
      addScalars("kZr", 1, ZERO_PRODUCT);
    }
    addPoints("cV", 3, PRODUCT_OPENING);
    addScalars("kV", n, PRODUCT_OPENING);
    addScalars("kQ", n - 2, PRODUCT_CHAIN);
    addScalars("kVr", 1, PRODUCT_OPENING);
    addScalars("kQr", 1, PRODUCT_CHAIN);
    for (int round = 0; round < dimensions.getRoundCount(); round++) {
      addPoints("cE_0 of round " + round, 1, BASE_MASK);
      addPoints("E_0 of round " + round, 2, BASE_MASK);
      addPoints("cE_2 of round " + round, 1, BASE_MASK);
      addPoints("E_2 of round " + round, 2, BASE_MASK);
    }
    // Without a round, cM is O, so base.mask does not depend on v.
    ShuffleCheck firstCheckWithV = dimensions.getRoundCount() > 0 ? BASE_MASK : BASE_OPENING;
    addPoints("cF", l, firstCheckWithV);
    addPoints("cN", 1, BASE_MASK);
    addPoints("F", 2, firstCheckWithV);
    addScalars("kF", l * n, BASE_OPENING);
    addScalars("kFr", l, BASE_OPENING);
    addScalars("kM", 1, BASE_MASK);
    addScalars("kMr", 1, BASE_MASK);
    addScalars("kTau", 1, LIST_SUM);
  }

  /** Adds {@code difference} to an element of the proof of {@code step}. */
  static TestStep addToElement(TestStep step, String field, int index, Scalar difference) {
    ProofLayout layout = new ProofLayout(step.statement().parameters().dimensions());
    return step.withProof(layout.getElement(field, index).add(step.proof(), difference));
  }

  List<Element> getElements() {
    return elements;
  }

  Element getElement(String field, int index) {
    return elements.stream()
        .filter(element -> element.field().equals(field) && element.index() == index)
        .findFirst()
        .orElseThrow();
  }

  int getByteCount() {
    return byteCount;
  }

  private void addPoints(String field, int count, ShuffleCheck failedCheck) {
    addElements(field, count, Point.BYTE_COUNT, failedCheck);
  }

  private void addScalars(String field, int count, ShuffleCheck failedCheck) {
    addElements(field, count, Scalar.BYTE_COUNT, failedCheck);
  }

  private void addElements(String field, int count, int size, ShuffleCheck failedCheck) {
    for (int index = 0; index < count; index++, byteCount += size) {
      elements.add(new Element(field, index, byteCount, size, failedCheck));
    }
  }
}
