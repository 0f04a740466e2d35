package org.mixvote.math;

import static org.mixvote.math.ScalarArithmetic.RUN_LENGTH;
import static org.mixvote.math.field.Modulus.ORDER;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.field.Words;
import org.mixvote.math.parallel.WorkerPool;

/** Packed {@link Scalar}s, 32 bytes each. Arithmetic does not branch on the values. */
public final class ScalarArray extends PackedArray<ScalarArray> {
  private static final Scalar MINUS_ONE = Scalar.of(-1);
  private static final Scalar WORD_RANGE =
      Scalar.fromBigInteger(BigInteger.ONE.shiftLeft(Words.BIT_COUNT));
  private static final int DRAWS_PER_BLOCK = 2048;

  private ScalarArray(long[] words, int firstIndex, int size) {
    super(words, firstIndex, size, Words.WORD_COUNT);
  }

  /** Returns {@code size} zeros. */
  public static ScalarArray allocate(int size) {
    return new ScalarArray(new long[requireValidSize(size) * Words.WORD_COUNT], 0, size);
  }

  public static ScalarArray of(List<Scalar> scalars) {
    ScalarArray array = allocate(scalars.size());
    int index = 0;
    for (Scalar scalar : scalars) {
      array.set(index++, scalar);
    }
    return array;
  }

  public static ScalarArray filled(int size, Scalar value) {
    return of(Collections.nCopies(size, value));
  }

  /** Returns {@code values[from..to)}, which must not be negative, as scalars. */
  public static ScalarArray ofIntegers(int[] values, int from, int to) {
    ScalarArray array = allocate(to - from);
    for (int index = from; index < to; index++) {
      array.words[array.getOffset(index - from)] =
          Objects.checkIndex(values[index], Integer.MAX_VALUE);
    }
    return array;
  }

  /** Returns {@code base^0} to {@code base^(count - 1)}, for a positive {@code count}. */
  public static ScalarArray ofPowers(Scalar base, int count) {
    ScalarArray powers = allocate(count);
    powers.set(0, Scalar.ONE);
    for (int size = 1; size < count; size *= 2) {
      int addedCount = Math.min(size, count - size);
      powers
          .slice(size, size + addedCount)
          .addScaledInPlace(powers.get(size - 1).multiply(base), powers.slice(0, addedCount));
    }
    return powers;
  }

  /**
   * Returns {@code base^exponents[i]}, for exponents from 0 to {@code exponents.length - 1}. Memory
   * addresses depend on the exponents.
   */
  public static ScalarArray ofPowers(Scalar base, int[] exponents) {
    int lowCount = (int) Math.sqrt(exponents.length) + 1;
    ScalarArray lowPowers = ofPowers(base, lowCount + 1);
    ScalarArray highPowers = ofPowers(lowPowers.get(lowCount), lowCount);
    ScalarArray powers = allocate(exponents.length);
    WorkerPool.forEachBlock(
        exponents.length,
        MINIMUM_RANGE_SIZE,
        (from, to) -> {
          int[] lowIndexes = new int[to - from];
          int[] highIndexes = new int[to - from];
          for (int index = from; index < to; index++) {
            highIndexes[index - from] = exponents[index] / lowCount;
            lowIndexes[index - from] = exponents[index] % lowCount;
          }
          powers
              .slice(from, to)
              .setProducts(lowPowers.gather(lowIndexes), highPowers.gather(highIndexes));
        });
    return powers;
  }

  /** Returns the sum of {@code coefficients[k] * arrays[k]}. Shorter arrays end with zeros. */
  public static ScalarArray combine(List<Scalar> coefficients, List<ScalarArray> arrays) {
    if (arrays.size() != coefficients.size()) {
      throw new IllegalArgumentException(
          "arrays has size %s, expected %s".formatted(arrays.size(), coefficients.size()));
    }
    ScalarArray result = allocate(arrays.stream().mapToInt(ScalarArray::size).max().orElse(0));
    result.forEachRange(
        (from, to) -> {
          for (int index = 0; index < arrays.size(); index++) {
            ScalarArray array = arrays.get(index);
            new ScalarArithmetic(from, Math.min(to, array.size()))
                .addScaled(result, coefficients.get(index), array, result);
          }
        });
    return result;
  }

  public static ScalarArray concatenate(List<ScalarArray> parts) {
    ScalarArray result = allocate(sumSizes(parts));
    result.copyFromParts(parts);
    return result;
  }

  public Scalar get(int index) {
    return new Scalar(getWords(index));
  }

  public void set(int index, Scalar value) {
    setWords(index, value.words);
  }

  /** Fills this array: element i is the 32 canonical bytes at {@code offset + i * stride}. */
  public void decode(byte[] source, int offset, int stride) {
    requireFields(source, offset, stride, Scalar.BYTE_COUNT);
    forEachRange(
        (from, to) -> {
          for (int index = from; index < to; index++) {
            Words.decode(source, offset + index * stride, words, getOffset(index), 1);
            if (!ORDER.isCanonical(words, getOffset(index), 1)) {
              set(index, Scalar.ZERO);
              throw new MalformedDataException(
                  "scalar at index " + (firstIndex + index) + " is not below the group order");
            }
          }
        });
  }

  /** Writes element i as 32 bytes at {@code offset + i * stride}. */
  public void encode(byte[] target, int offset, int stride) {
    requireFields(target, offset, stride, Scalar.BYTE_COUNT);
    forEachRange(
        (from, to) -> {
          for (int index = from; index < to; index++) {
            Words.encode(words, getOffset(index), 1, target, offset + index * stride);
          }
        });
  }

  /**
   * Fills this array from consecutive big-endian draws of {@code ceil(bitCount / 8)} bytes, each
   * cut to its low {@code bitCount} bits (1 to 512) and reduced modulo q.
   */
  public void fillFromBits(byte[] source, int offset, int bitCount) {
    int stride = getDrawSize(bitCount);
    requireFields(source, offset, stride, stride);
    WorkerPool.forEachBlock(
        size(),
        DRAWS_PER_BLOCK,
        (from, to) -> slice(from, to).reduceDraws(source, offset + from * stride, bitCount));
  }

  public ScalarArray subtract(ScalarArray other) {
    return addScaled(MINUS_ONE, other);
  }

  public ScalarArray multiply(ScalarArray other) {
    requireSize("other", other.size());
    ScalarArray products = allocate(size());
    products.setProducts(this, other);
    return products;
  }

  public ScalarArray multiply(Scalar factor) {
    return computeArray((range, result) -> range.addScaled(null, factor, this, result));
  }

  /** Returns {@code this + factor * other}. */
  public ScalarArray addScaled(Scalar factor, ScalarArray other) {
    requireSize("other", other.size());
    return computeArray((range, result) -> range.addScaled(this, factor, other, result));
  }

  /** Adds {@code factor * other}, which must not overlap this array. */
  public void addScaledInPlace(Scalar factor, ScalarArray other) {
    requireSize("other", other.size());
    forEachRange((from, to) -> new ScalarArithmetic(from, to).addScaled(this, factor, other, this));
  }

  /** Adds {@code factor * values[firstValue + i] + offset}. The values are read as unsigned. */
  public void addLinearTerms(Scalar factor, int[] values, int firstValue, Scalar offset) {
    Objects.checkFromIndexSize(firstValue, size(), values.length);
    forEachRange(
        (from, to) ->
            new ScalarArithmetic(from, to)
                .addLinearTerms(factor, values, firstValue, offset, this));
  }

  /** Sets this array to {@code left[i] * right[i]}. It may be an operand, or else overlap none. */
  public void setProducts(ScalarArray left, ScalarArray right) {
    requireSize("left", left.size());
    requireSize("right", right.size());
    forEachRange((from, to) -> new ScalarArithmetic(from, to).multiplyElements(left, right, this));
  }

  public void multiplyInPlace(Scalar factor) {
    forEachRange((from, to) -> new ScalarArithmetic(from, to).addScaled(null, factor, this, this));
  }

  public List<Scalar> toList() {
    return IntStream.range(0, size()).mapToObj(this::get).toList();
  }

  public Scalar sum() {
    return sumRanges(range -> range.sumProducts(this, null));
  }

  public Scalar innerProduct(ScalarArray other) {
    requireSize("other", other.size());
    return sumRanges(range -> range.sumProducts(this, other));
  }

  public Scalar product() {
    if (size() == 0) {
      return Scalar.ONE;
    }
    int half = size() / 2;
    Scalar product = slice(0, half).multiply(slice(half, 2 * half)).product();
    return size() % 2 == 0 ? product : product.multiply(get(size() - 1));
  }

  /** Returns the array with {@code result[i] = this[0] * ... * this[i]}. */
  public ScalarArray computePrefixProducts() {
    int runCount = Math.ceilDiv(size(), RUN_LENGTH);
    ScalarArray initialValues = filled(runCount, Scalar.ONE);
    ScalarArray result = allocate(size());
    multiplyRuns(initialValues, result);
    if (runCount > 1) {
      int[] runEnds = IntStream.range(1, runCount).map(run -> run * RUN_LENGTH - 1).toArray();
      initialValues.slice(1, runCount).copyFrom(result.gather(runEnds).computePrefixProducts());
      multiplyRuns(initialValues, result);
    }
    return result;
  }

  @Override
  ScalarArray createArray(int size) {
    return allocate(size);
  }

  @Override
  int toOffset(int index) {
    return index * Words.WORD_COUNT;
  }

  @Override
  ScalarArray createView(long[] words, int firstIndex, int size) {
    return new ScalarArray(words, firstIndex, size);
  }

  private void reduceDraws(byte[] source, int offset, int bitCount) {
    decodeBits(source, offset, bitCount, 0);
    if (bitCount >= Words.BIT_COUNT) {
      ScalarArray highParts = allocate(size());
      highParts.decodeBits(source, offset, bitCount, Words.BIT_COUNT);
      new ScalarArithmetic(0, size()).addScaled(this, WORD_RANGE, highParts, this);
    }
  }

  /** Stores 256 bits of each draw without reducing them. */
  private void decodeBits(byte[] source, int offset, int bitCount, int firstBit) {
    int stride = getDrawSize(bitCount);
    for (int index = 0; index < size(); index++) {
      Words.decodeBits(
          source, offset + index * stride, bitCount, firstBit, words, getOffset(index), 1);
    }
  }

  private void multiplyRuns(ScalarArray initialValues, ScalarArray result) {
    Parallelism.forEachRange(
        initialValues.size(),
        MINIMUM_RANGE_SIZE / RUN_LENGTH,
        (from, to) ->
            new ScalarArithmetic(from * RUN_LENGTH, Math.min(size(), to * RUN_LENGTH))
                .multiplyRuns(this, initialValues, result));
  }

  private ScalarArray computeArray(BiConsumer<ScalarArithmetic, ScalarArray> operation) {
    ScalarArray result = allocate(size());
    forEachRange((from, to) -> operation.accept(new ScalarArithmetic(from, to), result));
    return result;
  }

  private Scalar sumRanges(Function<ScalarArithmetic, Scalar> rangeSum) {
    AtomicReference<Scalar> total = new AtomicReference<>(Scalar.ZERO);
    forEachRange(
        (from, to) ->
            total.accumulateAndGet(rangeSum.apply(new ScalarArithmetic(from, to)), Scalar::add));
    return Objects.requireNonNull(total.get());
  }

  private void forEachRange(Parallelism.RangeAction action) {
    Parallelism.forEachRange(size(), MINIMUM_RANGE_SIZE, action);
  }
}
