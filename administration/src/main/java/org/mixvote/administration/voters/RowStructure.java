package org.mixvote.administration.voters;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.administration.voters.ShiftedRows.Finding;
import org.mixvote.common.MalformedDataException;

/** Checks that the cells of a sample of rows belong to the header's columns. */
final class RowStructure {
  private static final int MINIMUM_HEADER_LETTER_COUNT = 2;

  private final CsvReader.Header header;
  private final List<String> foldedNames;
  private final List<Integer> idIndexes;
  private final int minimumCellCount;
  private final CellCountCheck cellCountCheck;
  private final Map<Long, Finding> shiftFindings;

  RowStructure(
      VoterColumns columns,
      RowSelector selector,
      CellCountCheck cellCountCheck,
      List<CsvReader.Row> sample) {
    this.cellCountCheck = cellCountCheck;
    minimumCellCount = selector.getMinimumCellCount();
    header = columns.getHeader();
    foldedNames = header.names().stream().map(Spelling::foldKey).toList();
    idIndexes = columns.getIndexes(FieldName.of(VoterField.ID));
    shiftFindings =
        new ShiftedRows(
                header, selector, sample.stream().filter(row -> findError(row).isEmpty()).toList())
            .checkRows();
  }

  /** Describes why the cells of {@code row}, which is in the sample, may not match the columns. */
  Optional<Finding> checkRow(CsvReader.Row row) {
    return findError(row)
        .or(() -> findCellCountError(row))
        .map(cause -> new Finding(true, cause))
        .or(() -> Optional.ofNullable(shiftFindings.get(row.firstLineNumber())));
  }

  private Optional<String> findCellCountError(CsvReader.Row row) {
    return cellCountCheck.hasWrongCellCount(row)
        ? Optional.of(ShiftedRows.describeCellCount(header, row.cells().size(), header.cellCount()))
        : Optional.empty();
  }

  private Optional<String> findError(CsvReader.Row row) {
    return header
        .findSyntaxError(row, minimumCellCount)
        .or(() -> repeatsHeader(row) ? Optional.of("repeats the header") : Optional.empty());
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
