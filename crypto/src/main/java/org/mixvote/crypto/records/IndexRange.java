package org.mixvote.crypto.records;

import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/** The indexes from {@code from}, inclusive, to {@code to}, exclusive. */
public record IndexRange(int from, int to) {
  /** Large enough to occupy all cores, small enough to start before a transfer has ended. */
  private static final int BATCH_SIZE = 1 << 15;

  /** Bounds the decoded points of one operation to 64 MiB; longer sums are hardly faster. */
  public static final int MAXIMUM_SEGMENT_SIZE = 1 << 20;

  /** Splits {@code [0, size)} into the batches in which records are read and decoded. */
  public static List<IndexRange> splitIntoBatches(int size) {
    return split(size, BATCH_SIZE);
  }

  /** Splits {@code [0, size)} into ranges of {@code rangeSize}; the last may be shorter. */
  public static List<IndexRange> split(int size, int rangeSize) {
    return IntStream.range(0, Math.ceilDiv(size, rangeSize))
        .map(rangeIndex -> rangeIndex * rangeSize)
        .mapToObj(from -> new IndexRange(from, from + Math.min(rangeSize, size - from)))
        .toList();
  }

  /** Splits this range into the fewest segments of equal size, except for a shorter last one. */
  public List<IndexRange> splitEvenly(int maximumSize) {
    if (size() <= 0) {
      return List.of();
    }
    return split(size(), Math.ceilDiv(size(), Math.ceilDiv(size(), maximumSize))).stream()
        .map(range -> range.addOffset(from))
        .toList();
  }

  public IndexRange addOffset(int offset) {
    return new IndexRange(from + offset, to + offset);
  }

  public int size() {
    return to - from;
  }

  /** Returns the common indexes, which may be none. */
  public IndexRange intersect(IndexRange other) {
    int start = Math.max(from, other.from);
    return new IndexRange(start, Math.max(start, Math.min(to, other.to)));
  }

  public PointArray slice(PointArray points) {
    return points.slice(from, to);
  }

  public ScalarArray slice(ScalarArray scalars) {
    return scalars.slice(from, to);
  }
}
