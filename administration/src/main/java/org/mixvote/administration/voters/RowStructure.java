package org.mixvote.administration.voters;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/**
 * Checks that a row's cells belong to the header's columns. Exports add or omit empty cells at the
 * end, so a row with an unusual cell count passes, but only if no shift of its cells fits as well.
 */
final class RowStructure {
  private static final int MAXIMUM_SHIFT = 8;
  private static final int MINIMUM_HEADER_LETTER_COUNT = 2;

  private final CsvReader.Header header;
  private final List<String> foldedNames;
  private final List<Integer> idIndexes;
  private final int minimumCellCount;
  private final int usualCellCount;
  private final boolean omitsEmptyCells;
  private final boolean addsEmptyCells;
  private final ColumnProfile profile;
  private final ColumnProfile shortRowProfile;

  /** The columns whose cells often follow a space, which then indicates no split. */
  private final List<Integer> paddedIndexes;

  /** {@code sample} has the list's first rows. */
  RowStructure(VoterColumns columns, int minimumCellCount, List<CsvReader.Row> sample) {
    this.minimumCellCount = minimumCellCount;
    header = columns.getHeader();
    foldedNames = header.names().stream().map(Spelling::foldKey).toList();
    idIndexes = columns.getIndexes(FieldName.of(VoterField.ID));
    List<CsvReader.Row> rows =
        sample.stream()
            .filter(row -> header.findSyntaxError(row, minimumCellCount).isEmpty())
            .toList();
    usualCellCount = selectUsualCellCount(rows);
    profile =
        new ColumnProfile(
            rows.stream().filter(this::hasUsualCellCount).toList(), header.names().size());
    List<CsvReader.Row> shortRows =
        rows.stream()
            .filter(row -> row.cells().size() < header.names().size())
            .filter(
                row ->
                    row.cells().size() >= usualCellCount
                        || !(lacksLastValue(row) || canBeShifted(row, true)))
            .toList();
    boolean keepsEmptyCells =
        rows.stream()
            .anyMatch(
                row ->
                    row.cells().size() == header.cellCount()
                        && row.getCell(header.cellCount() - 1).isEmpty());
    omitsEmptyCells = shortRows.size() > Math.max(1, keepsEmptyCells ? rows.size() / 100 : 0);
    addsEmptyCells =
        rows.stream()
                .filter(
                    row ->
                        row.cells().size() > Math.max(usualCellCount, header.cellCount())
                            && !canBeShifted(row, false))
                .count()
            > 1;
    shortRowProfile = new ColumnProfile(shortRows, header.names().size());
    paddedIndexes =
        IntStream.range(0, header.names().size())
            .filter(
                index ->
                    rows.stream().filter(row -> followsSpace(row, index)).count()
                        > Math.max(1, rows.size() / 20))
            .boxed()
            .toList();
  }

  /** Describes why the cells of {@code row} cannot be matched to the columns. */
  Optional<String> findError(CsvReader.Row row) {
    return header
        .findSyntaxError(row, minimumCellCount)
        .or(() -> repeatsHeader(row) ? Optional.of("repeats the header") : Optional.empty())
        .or(() -> findShiftError(row));
  }

  /** Refuses the list if {@code row} is the header of an appended file with other columns. */
  void requireSameColumnOrder(CsvReader.Row row) {
    if (!header.isPresent() || !canBeHeader(row.getCell(idIndexes.getFirst()))) {
      return;
    }
    long movedCount =
        IntStream.range(0, row.cells().size())
            .filter(index -> isMovedHeader(row.getCell(index), index))
            .count();
    if (movedCount > 1
        && row.cells().stream().allMatch(cell -> cell.isBlank() || canBeHeader(cell))) {
      throw new MalformedDataException(
          "line %s: the header repeats with another column order; give all rows the same columns"
              .formatted(row.firstLineNumber()));
    }
  }

  private boolean isMovedHeader(String cell, int index) {
    String key = Spelling.foldKey(cell);
    return !key.isEmpty()
        && foldedNames.contains(key)
        && !(index < foldedNames.size() && foldedNames.get(index).equals(key));
  }

  private boolean repeatsHeader(CsvReader.Row row) {
    return header.isPresent()
        && idIndexes.stream()
            .allMatch(
                index ->
                    row.getCell(index).chars().anyMatch(Character::isLetter)
                        && Spelling.foldKey(row.getCell(index)).equals(foldedNames.get(index)));
  }

  private static boolean canBeHeader(String cell) {
    return cell.chars().filter(Character::isLetter).count() >= MINIMUM_HEADER_LETTER_COUNT
        && cell.chars().filter(Character::isDigit).count() <= 2;
  }

  private Optional<String> findShiftError(CsvReader.Row row) {
    int cellCount = row.cells().size();
    if (omitsEmptyCells && hasSplitCell(row)) {
      return Optional.of("has values in the wrong columns; check for an unquoted separator");
    }
    boolean isCommon = cellCount < usualCellCount ? omitsEmptyCells : addsEmptyCells;
    if (hasUsualCellCount(row)
        || !((!isCommon && lacksLastValue(row)) || canBeShifted(row, isCommon))) {
      return Optional.empty();
    }
    return Optional.of(
        "has %s cells, but %s %s; check for %s"
            .formatted(
                cellCount,
                header.isPresent() && usualCellCount == header.cellCount()
                    ? "the header has"
                    : "most rows have",
                usualCellCount,
                cellCount > usualCellCount ? "an unquoted separator" : "a missing separator"));
  }

  private boolean hasUsualCellCount(CsvReader.Row row) {
    int cellCount = row.cells().size();
    return cellCount == usualCellCount
        || (header.isPresent() && cellCount > usualCellCount && cellCount <= header.cellCount());
  }

  /** Where empty cells are omitted, a split cell shows only in the values, never in the count. */
  private boolean hasSplitCell(CsvReader.Row row) {
    if (countCellsWithValues(row) <= minimumCellCount) {
      return false;
    }
    int shapeGain = 0;
    int valueGain = 0;
    for (int index = minimumCellCount - 1; index > 0; index--) {
      String cell = row.getCell(index);
      String nextCell = row.getCell(index + 1);
      shapeGain +=
          shortRowProfile.scoreShape(nextCell, index) - shortRowProfile.scoreShape(cell, index);
      valueGain +=
          shortRowProfile.scoreCell(nextCell, index) - shortRowProfile.scoreCell(cell, index);
      if (!nextCell.isEmpty()
          && (shapeGain > 1
              || (valueGain > 0
                  && !paddedIndexes.contains(index)
                  && followsSpace(row, index)
                  && !followsSpace(row, index + 1)))) {
        return true;
      }
    }
    return false;
  }

  /** A comma in prose is followed by a space, as in "Roy, Jr.". */
  private boolean followsSpace(CsvReader.Row row, int index) {
    return !row.getCell(index).isEmpty()
        && row.lines().getFirst().contains(header.separator() + " " + row.getCell(index));
  }

  private boolean lacksLastValue(CsvReader.Row row) {
    return row.cells().size() < usualCellCount
        && IntStream.range(countCellsWithValues(row), minimumCellCount)
            .anyMatch(profile::isAlwaysFilled);
  }

  /** Counts the cells up to the last that is not empty. */
  private int countCellsWithValues(CsvReader.Row row) {
    int count = Math.min(row.cells().size(), header.names().size());
    while (count > 0 && row.getCell(count - 1).isEmpty()) {
      count--;
    }
    return count;
  }

  /**
   * Tests whether the cells from some used column on fit other columns as well. If the row's cell
   * count {@code isCommon} in the list, their shapes must fit better.
   */
  private boolean canBeShifted(CsvReader.Row row, boolean isCommon) {
    int excess = row.cells().size() - usualCellCount;
    // An unquoted separator in the last used column spills into the next one.
    int lastStartIndex = excess > 0 ? minimumCellCount : minimumCellCount - 1;
    for (int shift = 1; shift <= Math.min(Math.abs(excess), MAXIMUM_SHIFT); shift++) {
      int gain = 0;
      for (int index = countCellsWithValues(row) - 1; index >= 0; index--) {
        String cell = row.getCell(index);
        gain +=
            (excess > 0
                    ? scoreCell(row.getCell(index + shift), index, isCommon)
                    : scoreCell(cell, index + shift, isCommon))
                - scoreCell(cell, index, isCommon);
        if (index <= lastStartIndex && gain >= (isCommon ? 1 : 0)) {
          return true;
        }
      }
    }
    return false;
  }

  private int scoreCell(String cell, int index, boolean usesOnlyShape) {
    if (cell.isEmpty() && index < minimumCellCount && profile.isAlwaysFilled(index)) {
      return 0;
    }
    return usesOnlyShape ? profile.scoreShape(cell, index) : profile.scoreCell(cell, index);
  }

  /** Returns the header's count if a quarter of {@code rows} have it, else the commonest count. */
  private int selectUsualCellCount(List<CsvReader.Row> rows) {
    Map<Integer, Long> rowCounts =
        rows.stream()
            .collect(Collectors.groupingBy(row -> row.cells().size(), Collectors.counting()));
    return 4 * rowCounts.getOrDefault(header.cellCount(), 0L) >= rows.size()
        ? header.cellCount()
        : Collections.max(
                rowCounts.entrySet(),
                Map.Entry.<Integer, Long>comparingByValue()
                    .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder())))
            .getKey();
  }
}
