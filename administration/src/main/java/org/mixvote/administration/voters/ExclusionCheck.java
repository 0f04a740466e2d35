package org.mixvote.administration.voters;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Finds the value that would select an excluded row in another of its cells. Such a value passes
 * only in a column that normally has it, and if other rows show that this row is not shifted.
 */
final class ExclusionCheck {
  private record ColumnPair(int filterIndex, int index) {}

  private final RowSelector selector;
  private final List<RowFeatures> rows;
  private final List<RowFeatures> selectedRows;
  private final ColumnProfile selectedProfile;

  /** Describes the rows with a value in the last column, which cannot lack a separator. */
  private final ColumnProfile fullRowProfile;

  private final int columnCount;
  private final Map<ColumnPair, Boolean> sharesValuesByPair = new HashMap<>();

  ExclusionCheck(RowSelector selector, List<RowFeatures> rows, int columnCount) {
    this.selector = selector;
    this.rows = rows;
    this.columnCount = columnCount;
    selectedRows =
        rows.stream().filter(row -> selector.findExcludingIndex(row.getRow()).isEmpty()).toList();
    selectedProfile = new ColumnProfile(selectedRows, columnCount);
    fullRowProfile =
        new ColumnProfile(
            rows.stream().filter(row -> row.getTrimmedCellCount() == columnCount).toList(),
            columnCount);
  }

  /**
   * Returns the index of a cell that may belong to the column {@code filterIndex} and pass its
   * filter.
   *
   * @param isRectangular whether all rows have one cell count, and a cell for every column
   */
  OptionalInt findMisplacedValue(RowFeatures row, int filterIndex, boolean isRectangular) {
    return IntStream.rangeClosed(0, columnCount)
        .filter(
            index ->
                selectsShiftedRow(row, filterIndex, index)
                    ? !isOrdinaryValue(row, filterIndex, index, isRectangular)
                    : !isRectangular && isJoined(row, filterIndex, index))
        .findFirst();
  }

  /** Tests whether selected rows too have a value of the filter in the column {@code index}. */
  boolean sharesValues(int filterIndex, int index) {
    return sharesValuesByPair.computeIfAbsent(
        new ColumnPair(filterIndex, index),
        _ ->
            selector.hasStatusHeader(index)
                || selectedRows.stream()
                    .anyMatch(row -> selector.acceptsValue(filterIndex, row.getCell(index))));
  }

  /** Tests for a sign of the shift besides the misplaced value. */
  boolean confirmsShift(RowFeatures row, int filterIndex, int distance) {
    return row.hasAnyLeadingSpace()
        || selectedProfile.countValue(row.getCell(filterIndex), filterIndex - distance) > 0
        || supportsShift(row, filterIndex, distance);
  }

  private boolean selectsShiftedRow(RowFeatures row, int filterIndex, int index) {
    int distance = index - filterIndex;
    return row.getTrimmedCellCount() - distance <= columnCount
        && selector.acceptsValue(filterIndex, row.getCell(index))
        && selector.acceptsValue(index, row.getCell(Math.max(0, index + distance)));
  }

  /** Tests whether the other rows show that the cell at {@code index} is in its own column. */
  private boolean isOrdinaryValue(
      RowFeatures row, int filterIndex, int index, boolean isRectangular) {
    int distance = index - filterIndex;
    if (!sharesValues(filterIndex, index)
        || (!row.getCell(index).isEmpty() && supportsShift(row, filterIndex, distance))) {
      return false;
    }
    if ((isRectangular && hasCommonStatus(row, filterIndex, index))
        || contradictsShift(row, filterIndex, distance)) {
      return true;
    }
    return row.getCell(index).isEmpty()
        ? Math.abs(distance) > 1
            || !selectedProfile.hasShape(row.getShape(filterIndex), filterIndex - distance)
        : hasKnownStatus(row, filterIndex, distance);
  }

  /** Tests whether the excluding value repeats, unless the filter selects empty cells. */
  private boolean hasCommonStatus(RowFeatures row, int filterIndex, int index) {
    String status = row.getCell(filterIndex);
    return row.getCell(index).isEmpty()
        || rows.stream().filter(other -> other.getCell(filterIndex).equals(status)).limit(2).count()
            > 1;
  }

  /** Tests whether the excluding value also occurs where this shift cannot have put it. */
  private boolean hasKnownStatus(RowFeatures row, int filterIndex, int distance) {
    String status = row.getCell(filterIndex);
    boolean isShared = isSharedStatus(row, filterIndex, distance);
    int unshiftedCellCount = distance > 0 ? filterIndex + 1 : columnCount;
    return (isShared && distance > 0)
        || rows.stream()
            .anyMatch(
                other ->
                    other.getTrimmedCellCount() == unshiftedCellCount
                        && (isShared || other.getCell(filterIndex).equals(status)));
  }

  private boolean isSharedStatus(RowFeatures row, int filterIndex, int distance) {
    String status = row.getCell(filterIndex);
    return !status.isEmpty() && selectedProfile.countValue(status, filterIndex + distance) > 0;
  }

  /** Tests whether some cells up to the filtered one fit the shifted columns much better. */
  private boolean supportsShift(RowFeatures row, int filterIndex, int distance) {
    ColumnProfile profile = distance > 0 ? selectedProfile : fullRowProfile;
    double score = 0;
    for (int index = Math.min(filterIndex, columnCount + distance - 1);
        index >= Math.max(0, distance);
        index--) {
      score += profile.scoreMove(row, index, index - distance, 0);
      // The profile may lack the excluding value, so it counts only if it is unlike a status.
      if (index == filterIndex
          && (distance < 0
              || sharesValues(filterIndex, index - distance)
              || isSharedStatus(row, filterIndex, distance))) {
        score = 0;
      }
      if (score >= ShiftDetector.SIGNIFICANT_SCORE) {
        return true;
      }
    }
    return false;
  }

  /** Tests whether the cells after the filtered one fit their own columns much better. */
  private boolean contradictsShift(RowFeatures row, int filterIndex, int distance) {
    return IntStream.range(
                filterIndex + 1 + Math.max(0, distance), columnCount + Math.min(0, distance))
            .mapToDouble(index -> selectedProfile.scoreMove(row, index, index - distance, 0))
            .sum()
        <= -ShiftDetector.SIGNIFICANT_SCORE;
  }

  /** Tests for a missing separator directly before or after the value. */
  private boolean isJoined(RowFeatures row, int filterIndex, int index) {
    String cell = row.getCell(index);
    boolean containsValue =
        index == filterIndex
            ? selector.containsValue(filterIndex, cell, String::startsWith)
                && !hasKnownStatus(row, filterIndex, 0)
            : index == filterIndex - 1
                && selector.containsValue(filterIndex, cell, String::endsWith)
                && !isWholeValue(cell, index);
    return containsValue
        && row.getTrimmedCellCount() < columnCount
        && !contradictsShift(row, filterIndex, -1);
  }

  /** Tests whether selected rows have {@code cell}, and no shorter value with which it starts. */
  private boolean isWholeValue(String cell, int index) {
    return selectedProfile.countValue(cell, index) > 0
        && selectedRows.stream()
            .map(row -> row.getCell(index))
            .noneMatch(other -> !other.isEmpty() && !other.equals(cell) && cell.startsWith(other));
  }
}
