package org.mixvote.math.curve;

import static org.mixvote.math.field.Rows.LANE_COUNT;

import org.mixvote.math.field.Rows;

/**
 * Affine points in the lanes of two loose {@link Rows}. The coordinates in the lanes of {@link
 * #identityMask} are arbitrary.
 */
final class PointRow {
  final long[] x = Rows.allocate();
  final long[] y = Rows.allocate();
  int identityMask;

  /**
   * Loads the points that the first {@code count} references name (see {@link
   * PackedPoints#toReference}), and fills the other lanes with the identity.
   */
  void gather(long[] points, long[] references, int count, boolean mayHaveIdentity) {
    identityMask = (int) (-1L << count);
    if (mayHaveIdentity) {
      Rows.gatherPairs(points, references, x, y);
      identityMask |= Rows.findZeroLanes(y);
    }
    Rows.loadPairs(points, references, x, y);
  }

  /** Stores the first {@code count} lanes at the indexes that {@code references} name. */
  void scatter(long[] points, long[] references, int from, int count, long[] scratch) {
    scatterCoordinate(x, points, 0, references, from, count, scratch);
    scatterCoordinate(y, points, PackedPoints.Y_OFFSET, references, from, count, scratch);
  }

  boolean isIdentity(int lane) {
    return ((identityMask >>> lane) & 1) != 0;
  }

  void copyLanesFrom(PointRow source, int laneMask) {
    Rows.copyLanes(source.x, x, laneMask);
    Rows.copyLanes(source.y, y, laneMask);
  }

  private void scatterCoordinate(
      long[] coordinate,
      long[] points,
      int wordOffset,
      long[] references,
      int from,
      int count,
      long[] words) {
    Rows.pack(coordinate, words);
    Rows.clearLanes(words, identityMask);
    for (int lane = 0; lane < count; lane++) {
      int offset = PackedPoints.getOffset((int) (references[from + lane] >>> 1)) + wordOffset;
      points[offset + 3] = words[lane + 3 * LANE_COUNT];
      points[offset] = words[lane];
      points[offset + 1] = words[lane + LANE_COUNT];
      points[offset + 2] = words[lane + 2 * LANE_COUNT];
    }
  }
}
