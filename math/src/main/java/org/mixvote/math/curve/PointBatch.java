package org.mixvote.math.curve;

import static org.mixvote.math.field.Rows.LANE_COUNT;

import java.util.Arrays;
import org.mixvote.math.field.Rows;
import org.mixvote.math.parallel.WorkerPool;

/** Up to {@link #CAPACITY} points in rows, moved from and to arrays of {@link PackedPoints}. */
public final class PointBatch {
  /** Large enough to amortize an inversion, small enough for the level 2 cache. */
  public static final int CAPACITY = 2048;

  static final int MAXIMUM_ROW_COUNT = CAPACITY / LANE_COUNT;

  private static final int MINIMUM_THREAD_SHARE = 512;

  final PointRow[] rows = new PointRow[MAXIMUM_ROW_COUNT];
  private final long[] consecutiveReferences = new long[CAPACITY];
  private final long[] scratch = Rows.allocate();
  private int size;

  PointBatch() {
    Arrays.setAll(rows, _ -> new PointRow());
  }

  /** Gives every thread equally many batches, unless that would make them too small. */
  public static void forEachBatch(int size, int maximumBatchSize, WorkerPool.BlockAction action) {
    int threadShare =
        Math.max(MINIMUM_THREAD_SHARE, Math.ceilDiv(size, WorkerPool.getThreadCount()));
    int batchesPerThread = Math.ceilDiv(threadShare, maximumBatchSize);
    WorkerPool.forEachBlock(size, Math.ceilDiv(threadShare, batchesPerThread), action);
  }

  /** Loads {@code count} consecutive points, negated if {@code negationBit} is 1. */
  public void load(long[] points, int firstIndex, int count, int negationBit) {
    gather(points, listReferences(firstIndex, count, negationBit), count);
  }

  /**
   * Loads the first {@code count} points without any branch on their coordinates. {@code
   * identityMasks} tells which of them are the identity, as {@link #getIdentityMasks} does.
   */
  public void loadSecret(long[] points, int count, int negationBit, int[] identityMasks) {
    gatherRows(points, listReferences(0, count, negationBit), count, false);
    for (int row = 0; row < identityMasks.length; row++) {
      rows[row].identityMask = identityMasks[row];
    }
  }

  /** Returns, for each row, the mask of the lanes that hold the identity. */
  public int[] getIdentityMasks() {
    int[] identityMasks = new int[getRowCount()];
    Arrays.setAll(identityMasks, row -> rows[row].identityMask);
    return identityMasks;
  }

  /** Loads the points that the first {@code count} references name. */
  public void gather(long[] points, long[] references, int count) {
    gatherRows(
        points, references, count, PackedPoints.mayReferToIdentity(points, references, count));
  }

  private void gatherRows(long[] points, long[] references, int count, boolean mayHaveIdentity) {
    size = count;
    for (int from = 0; from < size; from += LANE_COUNT) {
      int laneCount = Math.min(LANE_COUNT, size - from);
      System.arraycopy(references, from, scratch, 0, laneCount);
      Arrays.fill(scratch, laneCount, LANE_COUNT, references[from]);
      rows[from / LANE_COUNT].gather(points, scratch, laneCount, mayHaveIdentity);
    }
  }

  public void store(long[] points, int firstIndex) {
    scatter(points, listReferences(firstIndex, size, 0));
  }

  /** Stores each point at the index that its reference names. */
  public void scatter(long[] points, long[] references) {
    for (int from = 0; from < size; from += LANE_COUNT) {
      rows[from / LANE_COUNT].scatter(
          points, references, from, Math.min(LANE_COUNT, size - from), scratch);
    }
  }

  int getRowCount() {
    return Math.ceilDiv(size, LANE_COUNT);
  }

  /** Declares that the caller has filled the rows with {@code size} points. */
  void setSize(int size) {
    this.size = size;
  }

  private long[] listReferences(int firstIndex, int count, int negationBit) {
    for (int index = 0; index < count; index++) {
      consecutiveReferences[index] = PackedPoints.toReference(firstIndex + index, negationBit);
    }
    return consecutiveReferences;
  }
}
