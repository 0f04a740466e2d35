package org.mixvote.math.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResidueTest {
  private static final BigInteger PRIME = Modulus.FIELD.getPrime();
  private static final BigInteger WORD_RANGE = BigInteger.ONE.shiftLeft(Words.BIT_COUNT);
  private static final BigInteger OPERAND_BOUND = WORD_RANGE.shiftLeft(6);

  @Test
  void fieldProductsOfExtremeOperandsAreExactAndKeepTheBoundsOfEachColumn() {
    List<BigInteger> operands = new ArrayList<>();
    for (BigInteger center :
        List.of(OPERAND_BOUND.negate(), BigInteger.ZERO, PRIME, WORD_RANGE, OPERAND_BOUND)) {
      operands.addAll(List.of(center.subtract(BigInteger.ONE), center, center.add(BigInteger.ONE)));
    }
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      operands.add(new BigInteger(OPERAND_BOUND.bitLength(), random).subtract(OPERAND_BOUND));
    }
    operands.removeIf(operand -> operand.bitLength() >= OPERAND_BOUND.bitLength());
    BigInteger inverseRadix = BigInteger.ONE.shiftLeft(Residue.RADIX_BITS).modInverse(PRIME);

    long[] words = new long[Words.WORD_COUNT];
    for (BigInteger left : operands) {
      for (BigInteger right : operands) {
        loadRepresentation(left).multiply(loadRepresentation(right)).storeRaw(words, 0);
        assertThat(words)
            .as("%s * %s", left, right)
            .isEqualTo(
                Words.fromBigInteger(left.multiply(right).multiply(inverseRadix).mod(PRIME)));
      }
    }
  }

  @Test
  void operandAboveTheBoundFailsAnAssertion() {
    assertThatThrownBy(() -> loadRepresentation(OPERAND_BOUND).square())
        .isInstanceOf(AssertionError.class);
  }

  /** Returns the residue whose limbs hold {@code value} without reduction. */
  private static Residue loadRepresentation(BigInteger value) {
    Residue wordRange = Residue.fromWords(Modulus.FIELD, 0, 0, 0, Long.MIN_VALUE).scale(2);
    return Modulus.FIELD
        .loadRaw(Words.fromBigInteger(value.mod(WORD_RANGE)), 0)
        .addMultiple(value.shiftRight(Words.BIT_COUNT).longValueExact(), wordRange);
  }
}
