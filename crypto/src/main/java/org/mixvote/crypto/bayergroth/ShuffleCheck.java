package org.mixvote.crypto.bayergroth;

import java.util.function.Function;
import java.util.function.Supplier;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;

/**
 * The checks of section 6. A failure is a {@link VerificationException} with the check's name. It
 * blames the step's author, unless the constant says otherwise.
 */
public enum ShuffleCheck {
  PROOF_ENCODING("proof.encoding"),
  ZERO_LEFT("zero.left"),
  ZERO_RIGHT("zero.right"),
  ZERO_PRODUCT("zero.product"),
  PRODUCT_OPENING("product.opening"),
  PRODUCT_CHAIN("product.chain"),
  BASE_MASK("base.mask"),
  BASE_OPENING("base.opening"),
  /** Blames the input's producer, and gives no verdict on this step. */
  INPUT_ENCODING("input.encoding"),
  OUTPUT_ENCODING("output.encoding"),
  LIST_SUM("list.sum"),
  /** The merged {@link #LIST_SUM} of several steps. Blames nobody. */
  RUN_SUM("run.sum");

  private final String checkName;

  ShuffleCheck(String checkName) {
    this.checkName = checkName;
  }

  public String getCheckName() {
    return checkName;
  }

  void require(boolean isEquationTrue) {
    if (!isEquationTrue) {
      throw new VerificationException(checkName, "the equation does not hold");
    }
  }

  /** Returns the result of {@code decoder}, and fails this check if its data is malformed. */
  <T> T requireDecoding(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (MalformedDataException exception) {
      throw new VerificationException(checkName, String.valueOf(exception.getMessage()));
    }
  }

  /** Returns a reader that fails this check if {@code list} has another size or is malformed. */
  Function<IndexRange, CiphertextList> openList(ListHandle list, ProofDimensions dimensions) {
    if (list.size() != dimensions.getBallotCount()) {
      throw new VerificationException(
          checkName,
          "the list has %s ciphertexts, expected %s"
              .formatted(list.size(), dimensions.getBallotCount()));
    }
    return range -> requireDecoding(() -> list.readRange(range));
  }
}
