package org.mixvote.math;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.curve.BatchAdder;
import org.mixvote.math.curve.BatchDecoder;
import org.mixvote.math.curve.BatchEncoder;
import org.mixvote.math.curve.PackedPoints;
import org.mixvote.math.curve.PointBatch;
import org.mixvote.math.field.Words;
import org.mixvote.math.multiplication.LinearCombination;
import org.mixvote.math.multiplication.PointSource;
import org.mixvote.math.multiplication.SecretMultiplication;
import org.mixvote.math.multiplication.SegmentedSum;
import org.mixvote.math.parallel.WorkerPool;

/** Packed {@link Point}s, 64 bytes each. Every element is on the curve or is the identity. */
public final class PointArray extends PackedArray<PointArray> {
  /** Decoding shares no inversion, so small blocks cost nothing and spread over more threads. */
  private static final int DECODING_BLOCK_SIZE = 256;

  private PointArray(long[] words, int firstIndex, int size) {
    super(words, firstIndex, size, PackedPoints.WORD_COUNT);
  }

  /** Returns {@code size} identities. */
  public static PointArray allocate(int size) {
    return new PointArray(PackedPoints.allocate(requireValidSize(size)), 0, size);
  }

  public static PointArray of(List<Point> points) {
    PointArray array = allocate(points.size());
    int index = 0;
    for (Point point : points) {
      array.set(index++, point);
    }
    return array;
  }

  public static PointArray concatenate(List<PointArray> parts) {
    PointArray result = allocate(sumSizes(parts));
    result.copyFromParts(parts);
    return result;
  }

  /**
   * Reads candidates as {@link ScalarArray#fillFromBits} does, but modulo p. Returns, in order, the
   * points that have a candidate as x, each with the numerically smaller y.
   */
  public static PointArray liftCandidates(
      byte[] source, int offset, int candidateCount, int bitCount) {
    int stride = getDrawSize(bitCount);
    PointArray lifted = allocate(candidateCount);
    lifted.requireFields(source, offset, stride, stride);
    WorkerPool.forEachBlock(
        candidateCount,
        DECODING_BLOCK_SIZE,
        (from, to) ->
            lifted
                .createDecoder(from, to)
                .readCandidates(source, offset + from * stride, bitCount));
    return lifted.gather(
        IntStream.range(0, candidateCount).filter(index -> !lifted.isIdentity(index)).toArray());
  }

  /**
   * Returns the array with {@code result[i] = sum of coefficients[k] * arrays[k][i]}. A small or
   * small negative coefficient costs in proportion to its bit length.
   */
  public static PointArray combineVariableTime(List<PointArray> arrays, List<Scalar> coefficients) {
    if (arrays.isEmpty() || arrays.size() != coefficients.size()) {
      throw new IllegalArgumentException(
          "arrays has size %s and coefficients has size %s, expected equal positive sizes"
              .formatted(arrays.size(), coefficients.size()));
    }
    PointArray result = allocate(arrays.getFirst().size());
    arrays.forEach(array -> result.requireSize("an element of arrays", array.size()));
    LinearCombination combination =
        new LinearCombination(
            arrays.stream().map(PointArray::toSource).toList(),
            coefficients.stream().map(Scalar::toBigInteger).toList());
    result.forEachBatch((from, to) -> combination.combineBatch(from, to, result.words));
    return result;
  }

  public Point get(int index) {
    return new Point(getWords(index));
  }

  public void set(int index, Point value) {
    setWords(index, value.words);
  }

  public boolean isIdentity(int index) {
    return PackedPoints.isIdentity(words, firstIndex + Objects.checkIndex(index, size()));
  }

  /** Fills this array: element i is the compressed point at {@code offset + i * stride}. */
  public void decode(byte[] source, int offset, int stride) {
    BitSet invalidIndexes = tryDecode(source, offset, stride);
    if (!invalidIndexes.isEmpty()) {
      throw createDecodingException(invalidIndexes.nextSetBit(0));
    }
  }

  /** Like {@link #decode}, but returns the indexes of invalid elements, which become identities. */
  public BitSet tryDecode(byte[] source, int offset, int stride) {
    requireFields(source, offset, stride, Point.BYTE_COUNT);
    BitSet invalidIndexes = new BitSet();
    WorkerPool.forEachBlock(
        size(),
        DECODING_BLOCK_SIZE,
        (from, to) -> {
          BitSet invalid =
              createDecoder(from, to).readCompressed(source, offset + from * stride, stride);
          if (!invalid.isEmpty()) {
            synchronized (invalidIndexes) {
              invalid.stream().forEach(index -> invalidIndexes.set(from + index));
            }
          }
        });
    return invalidIndexes;
  }

  /** Writes element i as 33 bytes at {@code offset + i * stride}. */
  public void encode(byte[] target, int offset, int stride) {
    requireFields(target, offset, stride, Point.BYTE_COUNT);
    forEachBatch(
        (from, to) ->
            createEncoder(from, to).writeCompressed(target, offset + from * stride, stride));
  }

  /**
   * Applies {@link Point#encodeAffine} to each element, advancing both offsets by {@code stride}.
   */
  public void encodeAffine(byte[] target, int xOffset, int yOffset, int stride) {
    requireFields(target, xOffset, stride, Words.BYTE_COUNT);
    requireFields(target, yOffset, stride, Words.BYTE_COUNT);
    forEachBatch(
        (from, to) ->
            createEncoder(from, to)
                .writeAffine(target, xOffset + from * stride, yOffset + from * stride, stride));
  }

  /** Inverts {@link #encodeAffine}, checking the coordinates' range and curve membership. */
  public void decodeAffine(byte[] source, int xOffset, int yOffset, int stride) {
    requireFields(source, xOffset, stride, Words.BYTE_COUNT);
    requireFields(source, yOffset, stride, Words.BYTE_COUNT);
    forEachBatch(
        (from, to) -> {
          BitSet invalid =
              createDecoder(from, to)
                  .readAffine(source, xOffset + from * stride, yOffset + from * stride, stride);
          if (!invalid.isEmpty()) {
            throw createDecodingException(from + invalid.nextSetBit(0));
          }
        });
  }

  public PointArray add(PointArray other) {
    return addInto(other, 0, allocate(size()));
  }

  public PointArray subtract(PointArray other) {
    return addInto(other, 1, allocate(size()));
  }

  /** Adds {@code other} to this array, also if the two are overlapping views. */
  @SuppressWarnings("ReferenceEquality") // Only views of the same array can overlap.
  public void addInPlace(PointArray other) {
    addInto(other.words == words ? other.copy() : other, 0, this);
  }

  public Point sum() {
    return new Point(SegmentedSum.sumRange(toSource(), size()));
  }

  /** Multiplies every element, with no branch or memory access that depends on {@code secret}. */
  public PointArray multiply(Scalar secret) {
    PointArray result = allocate(size());
    SecretMultiplication multiplication = new SecretMultiplication(secret.words);
    PointBatch.forEachBatch(
        size(),
        SecretMultiplication.BATCH_SIZE,
        (from, to) -> multiplication.multiplyBatch(toSource(), from, to, result.words));
    return result;
  }

  /** Multiplies every element by a public scalar. */
  public PointArray multiplyVariableTime(Scalar scalar) {
    return combineVariableTime(List.of(this), List.of(scalar));
  }

  @Override
  PointArray createArray(int size) {
    return allocate(size);
  }

  @Override
  int toOffset(int index) {
    return PackedPoints.getOffset(index);
  }

  @Override
  PointArray createView(long[] words, int firstIndex, int size) {
    return new PointArray(words, firstIndex, size);
  }

  PointSource toSource() {
    return new PointSource(words, firstIndex);
  }

  void forEachBatch(WorkerPool.BlockAction action) {
    PointBatch.forEachBatch(size(), PointBatch.CAPACITY, action);
  }

  private PointArray addInto(PointArray other, int negationBit, PointArray result) {
    requireSize("other", other.size());
    forEachBatch(
        (from, to) -> {
          BatchAdder adder = BatchAdder.forCurrentThread();
          adder.getSums().load(words, firstIndex + from, to - from, 0);
          adder.getAddends().load(other.words, other.firstIndex + from, to - from, negationBit);
          adder.accumulateAddends();
          adder.getSums().store(result.words, result.firstIndex + from);
        });
    return result;
  }

  private BatchEncoder createEncoder(int from, int to) {
    return new BatchEncoder(words, firstIndex + from, to - from);
  }

  private BatchDecoder createDecoder(int from, int to) {
    return new BatchDecoder(words, firstIndex + from, to - from);
  }

  private MalformedDataException createDecodingException(int index) {
    return Point.createDecodingException("at index " + (firstIndex + index));
  }
}
