package org.mixvote.administration.voters;

import java.util.List;
import java.util.regex.Pattern;
import org.mixvote.administration.input.CsvReader;

/** Tells a cell with line breaks from rows that two stray quotes have joined into one. */
final class EnclosedRows {
  private static final int ADDRESS_PART_COUNT = 3;
  private static final Pattern DIGITS = Pattern.compile("\\p{N}+");
  private static final Pattern LETTERS = Pattern.compile("\\p{L}+");

  private final VoterColumns columns;
  private final CsvReader.Header header;
  private final int minimumCellCount;
  private final int idIndex;
  private final Pattern separator;

  EnclosedRows(VoterColumns columns, int minimumCellCount) {
    this.columns = columns;
    this.minimumCellCount = minimumCellCount;
    header = columns.getHeader();
    idIndex = columns.getIndexes(FieldName.of(VoterField.ID)).getFirst();
    separator = Pattern.compile(Pattern.quote(String.valueOf(header.separator())));
  }

  /** A line of an address can look like a row, as "12, rue Haute, Lyon" does. */
  boolean isCertain(CsvReader.Row row) {
    if (row.lines().size() == 1) {
      return false;
    }
    int firstCellCount = splitLine(row.lines().getFirst()).size();
    long rowCount =
        listRowLikeLines(row).stream()
            .filter(cells -> cells.size() == header.cellCount() || cells.size() == firstCellCount)
            .count();
    if (rowCount == 0 || !hasMultilineAddress(row) || hasLoneQuotes(row)) {
      return rowCount > 0;
    }
    return rowCount > 1 && header.cellCount() > ADDRESS_PART_COUNT;
  }

  boolean isPossible(CsvReader.Row row) {
    return row.lines().size() > 1
        && (!listRowLikeLines(row).isEmpty()
            || row.cells().stream()
                .anyMatch(
                    cell ->
                        cell.contains("\n") && splitLine(cell).size() >= header.names().size()));
  }

  /** Returns the cells of the later lines that have enough of them, and an id like the row's. */
  private List<List<String>> listRowLikeLines(CsvReader.Row row) {
    List<String> firstCells = splitLine(row.lines().getFirst());
    if (firstCells.size() < minimumCellCount) {
      return List.of();
    }
    boolean isIdEnclosed =
        row.cells().stream().limit(idIndex + 1L).anyMatch(cell -> cell.contains("\n"));
    String idShape = formatShape(isIdEnclosed ? firstCells.get(idIndex) : row.getCell(idIndex));
    return row.lines().stream()
        .skip(1)
        .map(this::splitLine)
        .filter(
            cells ->
                cells.size() >= minimumCellCount && formatShape(cells.get(idIndex)).equals(idShape))
        .filter(cells -> !hasDigitInName(cells) || hasDigitInName(firstCells))
        .toList();
  }

  private boolean hasDigitInName(List<String> cells) {
    return columns.readNameCells(new CsvReader.Row(0, List.of(), cells, false)).stream()
        .anyMatch(DIGITS.asPredicate());
  }

  /** Two ditto marks give a cell that starts and ends at a boundary between cells. */
  private boolean hasLoneQuotes(CsvReader.Row row) {
    String boundary = String.valueOf(header.separator());
    return row.cells().stream()
        .anyMatch(
            cell ->
                cell.contains("\n")
                    && cell.endsWith(boundary)
                    && (cell.startsWith("\n") || cell.startsWith(boundary)));
  }

  private boolean hasMultilineAddress(CsvReader.Row row) {
    return columns.streamAddressIndexes().anyMatch(index -> row.getCell(index).contains("\n"));
  }

  private List<String> splitLine(String line) {
    return List.of(separator.split(line.replace("\"", ""), -1));
  }

  /** The shape of "AB-123" is "A-0". */
  private static String formatShape(String id) {
    return DIGITS.matcher(LETTERS.matcher(id.strip()).replaceAll("A")).replaceAll("0");
  }
}
