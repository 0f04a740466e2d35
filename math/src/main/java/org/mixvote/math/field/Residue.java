package org.mixvote.math.field;

/**
 * An immutable residue modulo a 256-bit prime n. No operation branches on a value.
 *
 * <p>The residue x is represented by a signed integer congruent to x * R, with R = 2^270, in four
 * unsigned 54-bit limbs and a signed top limb. Linear operations do not reduce. Every operand must
 * stay within 64 n in magnitude; a product is within 1.25 n, and {@link #reduce} gives 0.51 n.
 */
public final class Residue {
  static final int LIMB_BITS = 54;
  private static final int LIMB_COUNT = 5;
  static final int RADIX_BITS = LIMB_COUNT * LIMB_BITS;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final int TOP_LIMB_BITS = Words.BIT_COUNT - (LIMB_COUNT - 1) * LIMB_BITS;
  private static final long FIELD_TOP_LIMB = (1L << 40) - (1L << 8);
  private static final int OPERAND_SHIFT = (Long.SIZE - LIMB_BITS) / 2;

  private final Modulus modulus;
  private final long limb0;
  private final long limb1;
  private final long limb2;
  private final long limb3;
  private final long limb4;

  /** Propagates the carries of the signed columns {@code t0..t4}. */
  private Residue(Modulus modulus, long t0, long t1, long t2, long t3, long t4) {
    long carried1 = t1 + (t0 >> LIMB_BITS);
    long carried2 = t2 + (carried1 >> LIMB_BITS);
    long carried3 = t3 + (carried2 >> LIMB_BITS);
    this.modulus = modulus;
    limb0 = t0 & LIMB_MASK;
    limb1 = carried1 & LIMB_MASK;
    limb2 = carried2 & LIMB_MASK;
    limb3 = carried3 & LIMB_MASK;
    limb4 = t4 + (carried3 >> LIMB_BITS);
  }

  static Residue fromWords(Modulus modulus, long word0, long word1, long word2, long word3) {
    return new Residue(
        modulus,
        word0 & LIMB_MASK,
        ((word0 >>> 54) | (word1 << 10)) & LIMB_MASK,
        ((word1 >>> 44) | (word2 << 20)) & LIMB_MASK,
        ((word2 >>> 34) | (word3 << 30)) & LIMB_MASK,
        word3 >>> 24);
  }

  /** Returns {@code candidates[index]} after reading every candidate. */
  public static Residue select(int index, Residue... candidates) {
    long t0 = 0;
    long t1 = 0;
    long t2 = 0;
    long t3 = 0;
    long t4 = 0;
    for (int position = 0; position < candidates.length; position++) {
      long mask = ((position ^ index) - 1L) >> 63;
      Residue candidate = candidates[position];
      t0 |= candidate.limb0 & mask;
      t1 |= candidate.limb1 & mask;
      t2 |= candidate.limb2 & mask;
      t3 |= candidate.limb3 & mask;
      t4 |= candidate.limb4 & mask;
    }
    return new Residue(candidates[0].modulus, t0, t1, t2, t3, t4);
  }

  /** Stores the canonical value as four words. */
  public void store(long[] words, int offset) {
    multiply(new Residue(modulus, 1, 0, 0, 0, 0)).storeRaw(words, offset);
  }

  /** Stores the canonical value of {@code this * R}: the inverse of {@link Modulus#loadRaw}. */
  void storeRaw(long[] words, int offset) {
    Residue centered = reduce();
    Residue canonical = centered.addMultiple(centered.limb4 >>> 63, modulus.limbs);
    words[offset] = canonical.limb0 | (canonical.limb1 << 54);
    words[offset + 1] = (canonical.limb1 >>> 10) | (canonical.limb2 << 44);
    words[offset + 2] = (canonical.limb2 >>> 20) | (canonical.limb3 << 34);
    words[offset + 3] = (canonical.limb3 >>> 30) | (canonical.limb4 << 24);
  }

  public Residue add(Residue other) {
    return addMultiple(1, other);
  }

  public Residue subtract(Residue other) {
    return addMultiple(-1, other);
  }

  /** Returns {@code factor * this} for a small {@code factor}, unreduced. */
  public Residue scale(long factor) {
    return modulus.getZero().addMultiple(factor, this);
  }

  /** Returns {@code this + factor * other} for a small {@code factor}, unreduced. */
  public Residue addMultiple(long factor, Residue other) {
    return new Residue(
        modulus,
        limb0 + factor * other.limb0,
        limb1 + factor * other.limb1,
        limb2 + factor * other.limb2,
        limb3 + factor * other.limb3,
        limb4 + factor * other.limb4);
  }

  /** Subtracts the nearest multiple of n from the representation. */
  public Residue reduce() {
    long quotient = (limb4 + (1L << (TOP_LIMB_BITS - 1))) >> TOP_LIMB_BITS;
    return addMultiple(-quotient, modulus.limbs);
  }

  /** Returns the product, by Montgomery multiplication. */
  public Residue multiply(Residue other) {
    return modulus.equals(Modulus.FIELD) ? multiplyInField(other) : multiplyGenerally(other);
  }

  /**
   * Computes column by column, using that p = -1 mod 2^54 and that p + 1 has the limbs 0, 2^42, 0,
   * 2^30 and 2^40 - 2^8. Unrolled, it is also too large for C2 to inline into the point formulas,
   * where it would spill registers.
   *
   * <p>With B = 2^54, it sums {@code this * b + m * p}, where m has the limbs {@code m0..m4}. Each
   * product of two limbs is split into a quotient by B and a remainder in [0, B). After column k:
   *
   * <ul>
   *   <li>{@code high_k} is the sum of the quotients of weight B^k, which column k + 1 adds.
   *   <li>{@code t_k} is the sum of the remainders of weight B^k and of what column k - 1 left. Its
   *       terms may wrap, but the sum is exact, because it has at most 58 bits.
   *   <li>For k <= 4, {@code m_k = t_k mod B}. Since {@code m_k * p = m_k * (p + 1) - m_k}, that
   *       remainder cancels, and only {@code t_k >> 54} is carried. The product with p + 1 enters
   *       columns k + 1 to k + 5.
   * </ul>
   *
   * <p>Columns 5 to 9 hold the sum divided by R. For operands within 64 p, it lies between -p / 4
   * and 1.25 p. The assertions, which only tests enable, state the bounds of each step.
   */
  private Residue multiplyInField(Residue b) {
    assert fitsBits(limb4, 46) && fitsBits(b.limb4, 46) : "an operand exceeds 2^262, about 64 p";
    long high0 = multiplyHigh(limb0, b.limb0);
    long t0 = limb0 * b.limb0 - (high0 << LIMB_BITS);
    assert fitsBits(t0, 54) && fitsBits(high0, 54);
    long m0 = t0 & LIMB_MASK;
    long high1 = multiplyHigh(limb0, b.limb1) + multiplyHigh(limb1, b.limb0);
    long t1 = limb0 * b.limb1 + limb1 * b.limb0 - (high1 << LIMB_BITS) + high0 + (t0 >> LIMB_BITS);
    t1 += ((m0 << 42) & LIMB_MASK);
    assert fitsBits(t1, 56) && fitsBits(high1, 55);
    long m1 = t1 & LIMB_MASK;
    long high2 =
        multiplyHigh(limb0, b.limb2) + multiplyHigh(limb1, b.limb1) + multiplyHigh(limb2, b.limb0);
    long t2 =
        limb0 * b.limb2
            + limb1 * b.limb1
            + limb2 * b.limb0
            - (high2 << LIMB_BITS)
            + high1
            + (t1 >> LIMB_BITS);
    t2 += ((m1 << 42) & LIMB_MASK) + (m0 >>> 12);
    assert fitsBits(t2, 57) && fitsBits(high2, 56);
    long m2 = t2 & LIMB_MASK;
    long high3 =
        multiplyHigh(limb0, b.limb3)
            + multiplyHigh(limb1, b.limb2)
            + multiplyHigh(limb2, b.limb1)
            + multiplyHigh(limb3, b.limb0);
    long t3 =
        limb0 * b.limb3
            + limb1 * b.limb2
            + limb2 * b.limb1
            + limb3 * b.limb0
            - (high3 << LIMB_BITS)
            + high2
            + (t2 >> LIMB_BITS);
    t3 += ((m2 << 42) & LIMB_MASK) + (m1 >>> 12) + ((m0 << 30) & LIMB_MASK);
    assert fitsBits(t3, 58) && fitsBits(high3, 56);
    long m3 = t3 & LIMB_MASK;
    long high4 =
        multiplyHigh(limb0, b.limb4)
            + multiplyHigh(limb1, b.limb3)
            + multiplyHigh(limb2, b.limb2)
            + multiplyHigh(limb3, b.limb1)
            + multiplyHigh(limb4, b.limb0)
            + multiplyHigh(FIELD_TOP_LIMB, m0);
    long t4 =
        limb0 * b.limb4
            + limb1 * b.limb3
            + limb2 * b.limb2
            + limb3 * b.limb1
            + limb4 * b.limb0
            + FIELD_TOP_LIMB * m0
            - (high4 << LIMB_BITS)
            + high3
            + (t3 >> LIMB_BITS);
    t4 += ((m3 << 42) & LIMB_MASK) + (m2 >>> 12) + ((m1 << 30) & LIMB_MASK) + (m0 >>> 24);
    assert fitsBits(t4, 58) && fitsBits(high4, 56);
    long m4 = t4 & LIMB_MASK;
    long high5 =
        multiplyHigh(limb1, b.limb4)
            + multiplyHigh(limb2, b.limb3)
            + multiplyHigh(limb3, b.limb2)
            + multiplyHigh(limb4, b.limb1)
            + multiplyHigh(FIELD_TOP_LIMB, m1);
    long t5 =
        limb1 * b.limb4
            + limb2 * b.limb3
            + limb3 * b.limb2
            + limb4 * b.limb1
            + FIELD_TOP_LIMB * m1
            - (high5 << LIMB_BITS)
            + high4
            + (t4 >> LIMB_BITS);
    t5 += ((m4 << 42) & LIMB_MASK) + (m3 >>> 12) + ((m2 << 30) & LIMB_MASK) + (m1 >>> 24);
    assert fitsBits(t5, 58) && fitsBits(high5, 56);
    // The constructor propagates the carries from column 5 on.
    long high6 =
        multiplyHigh(limb2, b.limb4)
            + multiplyHigh(limb3, b.limb3)
            + multiplyHigh(limb4, b.limb2)
            + multiplyHigh(FIELD_TOP_LIMB, m2);
    long t6 =
        limb2 * b.limb4
            + limb3 * b.limb3
            + limb4 * b.limb2
            + FIELD_TOP_LIMB * m2
            - (high6 << LIMB_BITS)
            + high5;
    t6 += (m4 >>> 12) + ((m3 << 30) & LIMB_MASK) + (m2 >>> 24);
    assert fitsBits(t6, 57) && fitsBits(high6, 55);
    long high7 =
        multiplyHigh(limb3, b.limb4)
            + multiplyHigh(limb4, b.limb3)
            + multiplyHigh(FIELD_TOP_LIMB, m3);
    long t7 =
        limb3 * b.limb4 + limb4 * b.limb3 + FIELD_TOP_LIMB * m3 - (high7 << LIMB_BITS) + high6;
    t7 += ((m4 << 30) & LIMB_MASK) + (m3 >>> 24);
    assert fitsBits(t7, 57) && fitsBits(high7, 49);
    long high8 = multiplyHigh(limb4, b.limb4) + multiplyHigh(FIELD_TOP_LIMB, m4);
    long t8 = limb4 * b.limb4 + FIELD_TOP_LIMB * m4 - (high8 << LIMB_BITS) + high7;
    t8 += (m4 >>> 24);
    assert fitsBits(t8, 56) && fitsBits(high8, 41);
    return new Residue(modulus, t5, t6, t7, t8, high8);
  }

  private Residue multiplyGenerally(Residue other) {
    Residue n = modulus.limbs;

    long t0 = 0;
    long t1 = 0;
    long t2 = 0;
    long t3 = 0;
    long t4 = 0;
    for (int round = 0; round < LIMB_COUNT; round++) {
      // t = (t + this * b + n * m) / 2^54. A column grows by less than 2^56 a round.
      long b = other.getLimb(round);
      long m = ((t0 + limb0 * b) * modulus.negatedInverse) & LIMB_MASK;
      long high0 = multiplyHigh(limb0, b) + multiplyHigh(n.limb0, m);
      long carry = (t0 + limb0 * b + n.limb0 * m - (high0 << LIMB_BITS)) >> LIMB_BITS;
      long high1 = multiplyHigh(limb1, b) + multiplyHigh(n.limb1, m);
      t0 = t1 + limb1 * b + n.limb1 * m - (high1 << LIMB_BITS) + high0 + carry;
      long high2 = multiplyHigh(limb2, b) + multiplyHigh(n.limb2, m);
      t1 = t2 + limb2 * b + n.limb2 * m - (high2 << LIMB_BITS) + high1;
      long high3 = multiplyHigh(limb3, b) + multiplyHigh(n.limb3, m);
      t2 = t3 + limb3 * b + n.limb3 * m - (high3 << LIMB_BITS) + high2;
      long high4 = multiplyHigh(limb4, b) + multiplyHigh(n.limb4, m);
      t3 = t4 + limb4 * b + n.limb4 * m - (high4 << LIMB_BITS) + high3;
      t4 = high4;
    }
    return new Residue(modulus, t0, t1, t2, t3, t4);
  }

  public Residue square() {
    return multiply(this);
  }

  /** Returns the inverse, or zero for zero. */
  public Residue invert() {
    long[] canonical = new long[Words.WORD_COUNT];
    storeRaw(canonical, 0);
    return DivisionSteps.divide(modulus, modulus.getRadix(), modulus.loadRaw(canonical, 0));
  }

  /** Returns 1 if the residue is zero, otherwise 0. */
  public int getZeroBit() {
    Residue centered = reduce();
    long union = centered.limb0 | centered.limb1 | centered.limb2 | centered.limb3 | centered.limb4;
    return (int) (~(union | -union) >>> 63);
  }

  public boolean isZero() {
    return getZeroBit() != 0;
  }

  long getLowLimb() {
    return limb0;
  }

  /** Returns -1 if the representation is negative, otherwise 1. */
  long getSign() {
    return (limb4 >> 63) | 1;
  }

  /**
   * Returns {@code (u * a + v * b + m * n) / 2^54} on the representations, with the least {@code m
   * >= 0} that makes the division exact. Requires {@code |u| + |v| <= 2^54}.
   */
  static Residue combineAndShift(long u, Residue a, long v, Residue b) {
    Residue n = a.modulus.limbs;
    long m = ((u * a.limb0 + v * b.limb0) * a.modulus.negatedInverse) & LIMB_MASK;
    long high0 = multiplyHigh(u, a.limb0) + multiplyHigh(v, b.limb0) + multiplyHigh(m, n.limb0);
    long high1 = multiplyHigh(u, a.limb1) + multiplyHigh(v, b.limb1) + multiplyHigh(m, n.limb1);
    long high2 = multiplyHigh(u, a.limb2) + multiplyHigh(v, b.limb2) + multiplyHigh(m, n.limb2);
    long high3 = multiplyHigh(u, a.limb3) + multiplyHigh(v, b.limb3) + multiplyHigh(m, n.limb3);
    long high4 = multiplyHigh(u, a.limb4) + multiplyHigh(v, b.limb4) + multiplyHigh(m, n.limb4);
    long carry = (u * a.limb0 + v * b.limb0 + m * n.limb0 - (high0 << LIMB_BITS)) >> LIMB_BITS;
    return new Residue(
        a.modulus,
        u * a.limb1 + v * b.limb1 + m * n.limb1 - (high1 << LIMB_BITS) + high0 + carry,
        u * a.limb2 + v * b.limb2 + m * n.limb2 - (high2 << LIMB_BITS) + high1,
        u * a.limb3 + v * b.limb3 + m * n.limb3 - (high3 << LIMB_BITS) + high2,
        u * a.limb4 + v * b.limb4 + m * n.limb4 - (high4 << LIMB_BITS) + high3,
        high4);
  }

  private long getLimb(int index) {
    return switch (index) {
      case 0 -> limb0;
      case 1 -> limb1;
      case 2 -> limb2;
      case 3 -> limb3;
      default -> limb4;
    };
  }

  /** Tells whether {@code -2^bitCount <= value < 2^bitCount}. */
  private static boolean fitsBits(long value, int bitCount) {
    return value >> bitCount == value >> (Long.SIZE - 1);
  }

  /** Returns {@code floor(left * right / 2^54)}; the wrapped product supplies the remainder. */
  private static long multiplyHigh(long left, long right) {
    return Math.multiplyHigh(left << OPERAND_SHIFT, right << OPERAND_SHIFT);
  }
}
