package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.administration.input.CsvReader;

/** The values in each column of a sample of rows, and whether they have letters or digits. */
final class ColumnProfile {
  private static final int HAS_LETTER = 1;
  private static final int HAS_DIGIT = 2;
  private static final int SHAPE_COUNT = 4;

  private final List<Set<String>> values = new ArrayList<>();
  private final int[][] shapeCounts;
  private final int rareShapeCount;

  ColumnProfile(List<CsvReader.Row> rows, int columnCount) {
    shapeCounts = new int[columnCount][SHAPE_COUNT];
    rareShapeCount = rows.size() / 200;
    for (int index = 0; index < columnCount; index++) {
      values.add(new HashSet<>());
      for (CsvReader.Row row : rows) {
        values.get(index).add(row.getCell(index));
        shapeCounts[index][computeShape(row.getCell(index))]++;
      }
    }
  }

  /**
   * Returns 2 if the column has this value, 1 if it has similar ones or the cell is empty, else 0.
   */
  int scoreCell(String cell, int columnIndex) {
    if (cell.isEmpty()) {
      return 1;
    }
    if (columnIndex >= values.size()) {
      return 0;
    }
    if (values.get(columnIndex).contains(cell)) {
      return 2;
    }
    return shapeCounts[columnIndex][computeShape(cell)] > rareShapeCount ? 1 : 0;
  }

  /** Like {@link #scoreCell}, but a known value counts no more than a similar one. */
  int scoreShape(String cell, int columnIndex) {
    return Math.min(1, scoreCell(cell, columnIndex));
  }

  boolean isAlwaysFilled(int columnIndex) {
    return !values.get(columnIndex).contains("");
  }

  private static int computeShape(String cell) {
    int shape = 0;
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      shape |=
          Character.isLetter(character) ? HAS_LETTER : Character.isDigit(character) ? HAS_DIGIT : 0;
    }
    return shape;
  }
}
