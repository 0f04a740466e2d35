package org.mixvote.administration.voters;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** Checks that the cells of a row belong to the header's columns. */
final class RowStructure {
  private static final int MINIMUM_HEADER_LETTER_COUNT = 2;

  private final CsvReader.Header header;
  private final List<String> foldedNames;
  private final List<Integer> idIndexes;
  private final int requiredCellCount;
  private final boolean allowsShortRows;

  /** {@code requiredCellCount} applies even if {@code allowsShortRows} is set. */
  RowStructure(VoterColumns columns, int requiredCellCount, boolean allowsShortRows) {
    this.requiredCellCount = requiredCellCount;
    this.allowsShortRows = allowsShortRows;
    header = columns.getHeader();
    foldedNames = header.names().stream().map(Spelling::foldKey).toList();
    idIndexes = columns.getIndexes(FieldName.of(VoterField.ID));
  }

  /** Completes "the row" with the reason why its cells do not match the columns. */
  Optional<String> findError(CsvReader.Row row) {
    if (row.isMisquoted()) {
      return header.findSyntaxError(row, requiredCellCount);
    }
    if (repeatsHeader(row)) {
      return Optional.of("repeats the header");
    }
    int cellCount = row.cells().size();
    if (cellCount > header.cellCount()) {
      return describeCellCount(
          row,
          "check for an unquoted separator"
              + (header.isPresent() && row.getCell(cellCount - 1).isEmpty()
                  ? ", or end the header with a separator if every row ends with one"
                  : ""));
    }
    if (cellCount < requiredCellCount) {
      return describeCellCount(row, "check for a missing separator");
    }
    if (cellCount < header.cellCount() && !allowsShortRows) {
      return describeCellCount(
          row,
          "check for a missing separator, or pass --allow-short-rows if the export omits empty cells at the end of a row");
    }
    return header
        .findSyntaxError(row, requiredCellCount)
        .map(_ -> "has a value after the last named column; check for an unquoted separator");
  }

  private Optional<String> describeCellCount(CsvReader.Row row, String advice) {
    return Optional.of(
        "has %s cells, but the %s has %s; %s"
            .formatted(
                row.cells().size(),
                header.isPresent() ? "header" : "first row",
                header.cellCount(),
                advice));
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
}
