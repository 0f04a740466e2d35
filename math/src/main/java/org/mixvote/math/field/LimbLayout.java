package org.mixvote.math.field;

/**
 * The two representations of an element in {@link Rows}, with their generated kernels. Limbs are
 * signed, and all bounds are magnitudes. journal/decisions/field-kernels.md compares them.
 */
enum LimbLayout {
  /**
   * Six limbs of radix 2^48, each an integer in the bits of a {@code double}; the value is below p.
   * The top limb and the others are at most 2^15 + 2^6 and 2^47 + 2^18 in a tight row, and 2^16 and
   * 2^48 in a loose one.
   */
  FLOATING(240),

  /**
   * Five integer limbs of radix 2^52, each below 2^52; the value is below 2p, and every row is
   * tight. Faster where vectors have a 64-bit multiplication, as with AVX-512.
   */
  INTEGER(260);

  static final LimbLayout ACTIVE = JvmOptions.VECTOR_LENGTH >= 8 ? INTEGER : FLOATING;

  /** The exponent of the Montgomery radix R. */
  final int radixBits;

  LimbLayout(int radixBits) {
    this.radixBits = radixBits;
  }

  Kernel getScalarKernel(Operation operation) {
    return this == INTEGER
        ? IntegerScalarKernel.valueOf(operation.name())
        : FloatingScalarKernel.valueOf(operation.name());
  }

  /** Loads the Vector API. */
  Kernel getVectorKernel(Operation operation) {
    return this == INTEGER
        ? IntegerVectorKernel.valueOf(operation.name())
        : FloatingVectorKernel.valueOf(operation.name());
  }
}
