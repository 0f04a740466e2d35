package org.mixvote.administration.voters;

import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;

/**
 * Where nearly all rows have the header's cell count, passes a row with another count only if no
 * shift of its cells fits as well. If the list commonly omits or adds empty cells, a shift must fit
 * better.
 */
final class CellCountCheck {
  private static final int MAXIMUM_DISTANCE = 8;

  private final CsvReader.Header header;
  private final int minimumCellCount;
  private final ColumnProfile profile;
  private final boolean isFixedWidth;
  private final boolean omitsEmptyCells;
  private final boolean addsEmptyCells;

  CellCountCheck(
      CsvReader.Header header,
      int minimumCellCount,
      List<CsvReader.Row> sample,
      IrregularRows irregularRows) {
    this.header = header;
    this.minimumCellCount = minimumCellCount;
    List<RowFeatures> fullRows =
        sample.stream()
            .filter(row -> countExtraCells(row) == 0)
            .map(row -> new RowFeatures(row, header.separator()))
            .toList();
    profile = new ColumnProfile(fullRows, header.names().size());
    isFixedWidth = irregularRows.areRare();
    boolean keepsEmptyCells = fullRows.stream().anyMatch(RowFeatures::endsWithEmptyCell);
    omitsEmptyCells =
        irregularRows.estimateCount(this::canOmitEmptyCells)
                > Math.max(1, keepsEmptyCells ? irregularRows.getTotalRowCount() / 100 : 0)
            && irregularRows.estimateCount(
                    row -> canOmitEmptyCells(row) && computeGain(row, this::scoreValue) <= 0)
                > 0;
    addsEmptyCells =
        irregularRows.estimateCount(
                row -> countExtraCells(row) > 0 && computeGain(row, this::scoreValue) < 0)
            > 1;
  }

  boolean hasWrongCellCount(CsvReader.Row row) {
    if (!isFixedWidth || countExtraCells(row) == 0) {
      return false;
    }
    boolean isCommonCount = countExtraCells(row) < 0 ? omitsEmptyCells : addsEmptyCells;
    return isCommonCount
        ? computeGain(row, this::scoreShape) > 0
        : lacksLastValue(row) || computeGain(row, this::scoreValue) >= 0;
  }

  private int countExtraCells(CsvReader.Row row) {
    return row.cells().size() - header.cellCount();
  }

  private int countTrimmedCells(CsvReader.Row row) {
    return new RowFeatures(row, header.separator()).getTrimmedCellCount();
  }

  private boolean canOmitEmptyCells(CsvReader.Row row) {
    return countExtraCells(row) < 0
        && !lacksLastValue(row)
        && computeGain(row, this::scoreShape) <= 0;
  }

  private boolean lacksLastValue(CsvReader.Row row) {
    return countExtraCells(row) < 0
        && IntStream.range(countTrimmedCells(row), minimumCellCount).anyMatch(this::isAlwaysFilled);
  }

  private boolean isAlwaysFilled(int index) {
    return index < minimumCellCount && profile.countValue("", index) == 0;
  }

  /** Returns the most that the score gains if the cells from some used column on are shifted. */
  private int computeGain(CsvReader.Row row, ToIntBiFunction<String, Integer> scorer) {
    int extraCount = countExtraCells(row);
    int lastStartIndex = canSplitLastUsedCell(row) ? minimumCellCount : minimumCellCount - 1;
    int bestGain = Integer.MIN_VALUE;
    for (int distance = 1;
        distance <= Math.min(Math.abs(extraCount), MAXIMUM_DISTANCE);
        distance++) {
      int gain = 0;
      for (int index = countTrimmedCells(row) - 1; index >= 0; index--) {
        String cell = row.getCell(index);
        gain +=
            (extraCount > 0
                    ? scorer.applyAsInt(row.getCell(index + distance), index)
                    : scorer.applyAsInt(cell, index + distance))
                - scorer.applyAsInt(cell, index);
        if (index <= lastStartIndex) {
          bestGain = Math.max(bestGain, gain);
        }
      }
    }
    return bestGain;
  }

  /** An unquoted separator there spills into the next column, unless that has a typical value. */
  private boolean canSplitLastUsedCell(CsvReader.Row row) {
    String cell = row.getCell(minimumCellCount);
    return countExtraCells(row) > 0
        && (cell.isEmpty()
            || !profile.hasDistinctValues(RowFeatures.computeShape(cell), minimumCellCount));
  }

  /** Like {@link #scoreShape}, but returns 2 if the column has this value. */
  private int scoreValue(String cell, int index) {
    return !cell.isEmpty() && profile.countValue(cell, index) > 0 ? 2 : scoreShape(cell, index);
  }

  /** Returns 1 if the column has cells like this one, else 0. */
  private int scoreShape(String cell, int index) {
    return (cell.isEmpty() ? !isAlwaysFilled(index) : profile.hasSimilarValues(cell, index))
        ? 1
        : 0;
  }
}
