package org.mixvote.math;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.mixvote.math.field.Modulus;

/**
 * A mutable array of fixed-size canonical values in one {@code long[]}, or a view of part of one.
 * Threads may write disjoint slices concurrently. Large operations use {@link Parallelism}.
 *
 * @param <A> the concrete array type
 */
public abstract sealed class PackedArray<A extends PackedArray<A>> permits ScalarArray, PointArray {
  public static final int MAXIMUM_SIZE = 1 << 27;

  /** The fewest elements for which cheap work is worth another thread. */
  static final int MINIMUM_RANGE_SIZE = 4096;

  private static final int GATHER_BATCH_SIZE = 256;

  final long[] words;

  /** The index, in {@link #words}' elements, of this view's element 0. */
  final int firstIndex;

  private final int size;
  private final int wordsPerElement;

  PackedArray(long[] words, int firstIndex, int size, int wordsPerElement) {
    this.words = words;
    this.firstIndex = firstIndex;
    this.size = size;
    this.wordsPerElement = wordsPerElement;
  }

  public final int size() {
    return size;
  }

  /** Returns a view of the elements {@code from} (inclusive) to {@code to} (exclusive). */
  public final A slice(int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    return createView(words, firstIndex + from, to - from);
  }

  public final A copy() {
    A result = createArray(size);
    result.copyFrom(slice(0, size));
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // Views of one array may overlap, so they take one copy.
  public final void copyFrom(A source) {
    requireSize("source", source.size());
    Parallelism.forEachRange(
        size,
        source.words == words ? MAXIMUM_SIZE : MINIMUM_RANGE_SIZE,
        (from, to) ->
            System.arraycopy(
                source.words,
                source.getOffset(from),
                words,
                getOffset(from),
                (to - from) * wordsPerElement));
  }

  /** Returns the array with {@code result[i] = this[indexes[i]]}. */
  public final A gather(int[] indexes) {
    A result = createArray(indexes.length);
    Parallelism.forEachRange(
        indexes.length,
        MINIMUM_RANGE_SIZE,
        (from, to) -> {
          for (int start = from; start < to; start += GATHER_BATCH_SIZE) {
            gatherBatch(indexes, start, Math.min(to, start + GATHER_BATCH_SIZE), result);
          }
        });
    return result;
  }

  /** Returns the array with {@code result[permutation[i]] = this[i]}. */
  public final A scatter(int[] permutation) {
    requireSize("permutation", permutation.length);
    int[] inverse = new int[size];
    Arrays.fill(inverse, -1);
    for (int index = 0; index < size; index++) {
      inverse[permutation[index]] = index;
    }
    for (int index = 0; index < size; index++) {
      if (inverse[index] < 0) {
        throw new IllegalArgumentException("permutation omits index " + index);
      }
    }
    return gather(inverse);
  }

  /**
   * Copies each element's outer words first: that loop is short enough for cache misses to overlap.
   */
  private void gatherBatch(int[] indexes, int from, int to, A result) {
    long[] target = result.words;
    int firstOffset = getOffset(0);
    int firstTarget = result.getOffset(0);
    int lastWord = wordsPerElement - 1;
    for (int index = from; index < to; index++) {
      int offset = firstOffset + Objects.checkIndex(indexes[index], size) * wordsPerElement;
      int targetOffset = firstTarget + index * wordsPerElement;
      target[targetOffset] = words[offset];
      target[targetOffset + lastWord] = words[offset + lastWord];
    }
    for (int index = from; index < to; index++) {
      System.arraycopy(
          words,
          firstOffset + indexes[index] * wordsPerElement,
          target,
          firstTarget + index * wordsPerElement,
          wordsPerElement);
    }
  }

  abstract A createView(long[] words, int firstIndex, int size);

  abstract A createArray(int size);

  /** Returns the position of element {@code index} of any {@code long[]} in this array's layout. */
  abstract int toOffset(int index);

  static int requireValidSize(int size) {
    if (size < 0 || size > MAXIMUM_SIZE) {
      throw new IllegalArgumentException("size " + size + " is outside 0.." + MAXIMUM_SIZE);
    }
    return size;
  }

  static int sumSizes(List<? extends PackedArray<?>> arrays) {
    return Math.toIntExact(arrays.stream().mapToLong(PackedArray::size).sum());
  }

  /** Returns the byte count of one draw of {@code bitCount} bits. */
  static int getDrawSize(int bitCount) {
    if (bitCount < 1 || bitCount > Modulus.MAXIMUM_REDUCED_BIT_COUNT) {
      throw new IllegalArgumentException(
          "bitCount " + bitCount + " is outside 1.." + Modulus.MAXIMUM_REDUCED_BIT_COUNT);
    }
    return Math.ceilDiv(bitCount, Byte.SIZE);
  }

  final void copyFromParts(List<A> parts) {
    int from = 0;
    for (A part : parts) {
      slice(from, from + part.size()).copyFrom(part);
      from += part.size();
    }
  }

  final int getOffset(int index) {
    return toOffset(firstIndex + index);
  }

  final long[] getWords(int index) {
    int offset = getOffset(Objects.checkIndex(index, size));
    long[] value = new long[toOffset(1)];
    System.arraycopy(words, offset, value, toOffset(0), wordsPerElement);
    return value;
  }

  final void setWords(int index, long[] value) {
    System.arraycopy(
        value, toOffset(0), words, getOffset(Objects.checkIndex(index, size)), wordsPerElement);
  }

  final void requireSize(String parameterName, int actualSize) {
    if (actualSize != size) {
      throw new IllegalArgumentException(
          parameterName + " has size " + actualSize + ", expected " + size);
    }
  }

  /** Checks that {@code bytes} has a field of {@code fieldSize} bytes for every element. */
  final void requireFields(byte[] bytes, int offset, int stride, int fieldSize) {
    if (offset < 0
        || stride < fieldSize
        || (size > 0 && offset + (size - 1L) * stride + fieldSize > bytes.length)) {
      throw new IllegalArgumentException(
          "%s fields of %s bytes at offset %s with stride %s do not fit in %s bytes"
              .formatted(size, fieldSize, offset, stride, bytes.length));
    }
  }
}
