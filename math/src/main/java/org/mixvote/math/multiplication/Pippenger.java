package org.mixvote.math.multiplication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.math.curve.JacobianPoint;
import org.mixvote.math.curve.PackedPoints;
import org.mixvote.math.multiplication.BucketReduction.Window;
import org.mixvote.math.parallel.WorkerPool;

/** Pippenger's bucket method with signed digits, for one list of scalars. */
public final class Pippenger {
  private static final int MAXIMUM_WINDOW_BITS = 19;

  /** The cost of a bucket, in additions: two to reduce it, less one saved, plus its movement. */
  private static final double BUCKET_COST = 2;

  /** The windows of a short list are processed together until they have this many digits. */
  private static final int DIGITS_PER_GROUP = 1 << 15;

  /** Bounds the buffers: threads share the windows of a longer list instead of taking one each. */
  private static final long DIGITS_PER_THREAD = 1 << 20;

  private static final int RECODING_BLOCK_SIZE = 1 << 14;
  private static final int DIGIT_BLOCK_SIZE = 1 << 11;

  private final SignedScalars forms;
  private final int[] termReferences;
  private final int termCount;
  private final int bitCount;

  /**
   * Takes {@code termCount} canonical scalars from {@code firstIndex} on. {@code pointIndexes} maps
   * each term to the index of its point in every source.
   */
  public Pippenger(long[] scalars, int firstIndex, int termCount, IntUnaryOperator pointIndexes) {
    int[] references = new int[termCount];
    SignedScalars shortForms = new SignedScalars(termCount);
    AtomicInteger maximumLength = new AtomicInteger();
    WorkerPool.forEachBlock(
        termCount,
        RECODING_BLOCK_SIZE,
        (from, to) -> {
          int length = 0;
          for (int index = from; index < to; index++) {
            length = Math.max(length, shortForms.setShortForm(index, scalars, firstIndex + index));
            references[index] = PackedPoints.toReference(pointIndexes.applyAsInt(index), 0);
          }
          maximumLength.accumulateAndGet(length, Math::max);
        });
    this.termCount = termCount;
    forms = shortForms;
    termReferences = references;
    bitCount = maximumLength.get();
  }

  /** Returns the sum of products for each source; the sources share the sorting of the digits. */
  public JacobianPoint[] computeSums(List<PointSource> sources, BooleanSupplier isCancelled) {
    List<Window> windows = chooseWindows();
    long[][] sumsByBit = new long[sources.size()][PackedPoints.getOffset(bitCount)];
    forEachGroup(
        windows.size(),
        (from, to) -> {
          if (isCancelled.getAsBoolean()) {
            throw new CancellationException("the sum of " + termCount + " terms was cancelled");
          }
          sumGroup(windows.subList(from, to), sources, sumsByBit);
        });
    JacobianPoint[] sums = new JacobianPoint[sources.size()];
    for (int index = 0; index < sums.length; index++) {
      sums[index] = JacobianPoint.IDENTITY;
      for (int bit = bitCount - 1; bit >= 0; bit--) {
        sums[index] = sums[index].doublePoint().add(JacobianPoint.load(sumsByBit[index], bit));
      }
    }
    return sums;
  }

  private void forEachGroup(int windowCount, WorkerPool.BlockAction action) {
    if (termCount <= DIGITS_PER_THREAD) {
      WorkerPool.forEachBlock(windowCount, Math.ceilDiv(DIGITS_PER_GROUP, termCount), action);
      return;
    }
    AtomicInteger nextWindow = new AtomicInteger();
    WorkerPool.forEachIndex(
        (int) Math.ceilDiv(WorkerPool.getThreadCount() * DIGITS_PER_THREAD, termCount),
        _ ->
            IntStream.generate(nextWindow::getAndIncrement)
                .takeWhile(window -> window < windowCount)
                .forEach(window -> action.run(window, window + 1)));
  }

  private void sumGroup(List<Window> group, List<PointSource> sources, long[][] sumsByBit) {
    BucketBuffers buffers = BucketBuffers.acquire(group.size() * termCount);
    SegmentedSum plan = sortIntoBuckets(group, buffers);
    for (int index = 0; index < sources.size(); index++) {
      BucketReduction.reduceBuckets(
          group, plan.computeSums(sources.get(index), buffers::clearBuckets), sumsByBit[index]);
    }
    buffers.release();
  }

  /** Divides the bits evenly among the number of windows that needs the fewest additions. */
  private List<Window> chooseWindows() {
    int windowCount = Math.ceilDiv(bitCount, MAXIMUM_WINDOW_BITS);
    while (windowCount < bitCount && estimateCost(windowCount + 1) < estimateCost(windowCount)) {
      windowCount++;
    }
    List<Window> windows = new ArrayList<>();
    for (int index = 0; index < windowCount; index++) {
      int firstBit = bitCount * index / windowCount;
      int width = bitCount * (index + 1) / windowCount - firstBit;
      windows.add(new Window(firstBit, 1 << (width - 1)));
    }
    return windows;
  }

  private double estimateCost(int windowCount) {
    int bucketCount = (windowCount + bitCount % windowCount) << (bitCount / windowCount - 1);
    return (double) windowCount * termCount + BUCKET_COST * bucketCount;
  }

  /** A counting sort of the terms by bucket. Key 0 collects the zero digits, which are dropped. */
  private SegmentedSum sortIntoBuckets(List<Window> windows, BucketBuffers buffers) {
    int[] positions = new int[BucketReduction.countBuckets(windows) + 1];
    int[] signedKeys = buffers.signedKeys;
    int[] references = buffers.references;
    int firstKey = 0;
    for (Window window : windows) {
      int[] cursors = new int[window.bucketCount() + 1];
      countDigits(window, signedKeys, cursors);
      for (int key = 1; key < cursors.length; key++) {
        positions[firstKey + key] = positions[firstKey + key - 1] + cursors[key];
        cursors[key] = positions[firstKey + key - 1];
      }
      firstKey += window.bucketCount();
      cursors[0] = positions[firstKey];
      distributeTerms(signedKeys, cursors, references);
    }
    return new SegmentedSum(references, positions, signedKeys);
  }

  private void countDigits(Window window, int[] signedKeys, int[] counts) {
    long[] digits = new long[Math.min(termCount, DIGIT_BLOCK_SIZE)];
    for (int from = 0; from < termCount; from += DIGIT_BLOCK_SIZE) {
      int count = Math.min(DIGIT_BLOCK_SIZE, termCount - from);
      forms.extractBoothDigits(window.firstBit(), window.getBitCount(), from, digits, count);
      for (int index = 0; index < count; index++) {
        int signedKey = (int) digits[index];
        signedKeys[from + index] = signedKey;
        counts[signedKey >>> 1]++;
      }
    }
  }

  private void distributeTerms(int[] signedKeys, int[] cursors, int[] references) {
    for (int term = 0; term < termCount; term++) {
      int signedKey = signedKeys[term];
      references[cursors[signedKey >>> 1]++] = termReferences[term] | (signedKey & 1);
    }
  }
}
