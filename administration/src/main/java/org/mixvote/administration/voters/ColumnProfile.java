package org.mixvote.administration.voters;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the values and shapes in each column of some rows. */
final class ColumnProfile {
  private static final double UNSEEN_VALUE_COUNT = 0.5;
  private static final double UNSEEN_SHAPE_COUNT = 0.05;
  private static final double MAXIMUM_RARE_SHARE = 0.005;

  /** An empty cell is ordinary in a column that has at least this share of them. */
  private static final double ORDINARY_EMPTY_SHARE = 0.05;

  /** Shifted cells can be most of a sparse column's values, so it counts as filled this much. */
  private static final double MINIMUM_FILLED_SHARE = 0.25;

  private static final class Column {
    final Map<String, Integer> valueCounts = new HashMap<>();
    final int[] shapeCounts = new int[RowFeatures.SHAPE_COUNT];
    boolean hasLeadingSpace;
  }

  private final Collection<RowFeatures> rows;
  private final @Nullable Column[] columns;

  ColumnProfile(Collection<RowFeatures> rows, int columnCount) {
    this.rows = rows;
    columns = new Column[columnCount];
  }

  int countValue(String value, int columnIndex) {
    return hasColumn(columnIndex) ? getColumn(columnIndex).valueCounts.getOrDefault(value, 0) : 0;
  }

  boolean hasShape(int shape, int columnIndex) {
    return hasColumn(columnIndex) && countShape(shape, columnIndex) > 0;
  }

  /** Tests whether shapes similar to that of {@code value} are not rare in the column. */
  boolean hasSimilarValues(String value, int columnIndex) {
    int shape = RowFeatures.computeShape(value);
    return hasColumn(columnIndex)
        && IntStream.range(0, RowFeatures.SHAPE_COUNT)
                .filter(other -> RowFeatures.areSimilarShapes(shape, other))
                .map(other -> countShape(other, columnIndex))
                .sum()
            > MAXIMUM_RARE_SHARE * rows.size();
  }

  /** Tests whether most of the column's values differ, and most have this {@code shape}. */
  boolean hasDistinctValues(int shape, int columnIndex) {
    return 2 * Math.min(getColumn(columnIndex).valueCounts.size(), countShape(shape, columnIndex))
        > countFilled(columnIndex);
  }

  boolean hasLeadingSpace(int columnIndex) {
    return getColumn(columnIndex).hasLeadingSpace;
  }

  /**
   * Returns the logarithm of how much more common the cell at {@code index} is in the column {@code
   * targetIndex} than in its own.
   *
   * @param ownCount 1 if the profile includes {@code row}, which is no evidence for itself, else 0
   */
  double scoreMove(RowFeatures row, int index, int targetIndex, int ownCount) {
    int shape = row.getShape(index);
    double sourceShapeCount = countShape(shape, index) - ownCount + UNSEEN_SHAPE_COUNT;
    double targetShapeCount =
        countShape(shape, targetIndex)
            - (row.getShape(targetIndex) == shape ? ownCount : 0)
            + UNSEEN_SHAPE_COUNT;
    if (shape == RowFeatures.EMPTY_SHAPE) {
      double limit = Math.max(1, ORDINARY_EMPTY_SHARE * rows.size());
      return Math.log(Math.min(limit, targetShapeCount) / Math.min(limit, sourceShapeCount));
    }
    String cell = row.getCell(index);
    double valueRatio =
        (countValue(cell, targetIndex) + UNSEEN_VALUE_COUNT)
            / (countValue(cell, index) - ownCount + UNSEEN_VALUE_COUNT);
    double sizeRatio =
        (countFilled(targetIndex) + 1.0)
            / (Math.max(countFilled(index), MINIMUM_FILLED_SHARE * rows.size()) + 1);
    return Math.log(
        adjustRatio(targetShapeCount / sourceShapeCount, sizeRatio)
            * adjustRatio(valueRatio, sizeRatio));
  }

  /** Removes the part of {@code countRatio} that the columns' numbers of values explain. */
  private static double adjustRatio(double countRatio, double sizeRatio) {
    return Math.clamp(countRatio / sizeRatio, Math.min(1, countRatio), Math.max(1, countRatio));
  }

  private int countFilled(int columnIndex) {
    return rows.size() - countShape(RowFeatures.EMPTY_SHAPE, columnIndex);
  }

  private boolean hasColumn(int index) {
    return index >= 0 && index < columns.length;
  }

  private int countShape(int shape, int columnIndex) {
    return getColumn(columnIndex).shapeCounts[shape];
  }

  /** Counts a column on its first use, which most lists with one cell count never reach. */
  private Column getColumn(int index) {
    Column column = columns[index];
    if (column == null) {
      column = new Column();
      for (RowFeatures row : rows) {
        column.valueCounts.merge(row.getCell(index), 1, Integer::sum);
        column.shapeCounts[row.getShape(index)]++;
        column.hasLeadingSpace |= row.hasLeadingSpace(index);
      }
      columns[index] = column;
    }
    return column;
  }
}
