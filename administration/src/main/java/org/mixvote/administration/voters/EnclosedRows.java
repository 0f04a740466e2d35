package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;

/** Tells a cell with line breaks from rows that two stray quotes have joined into one. */
final class EnclosedRows {
  private static final int ADDRESS_PART_COUNT = 3;
  private static final Pattern DIGITS = Pattern.compile("\\p{N}+");
  private static final Pattern LETTERS = Pattern.compile("\\p{L}+");

  private final VoterColumns columns;
  private final CsvReader.Header header;
  private final int minimumCellCount;
  private final int requiredCellCount;
  private final int idIndex;
  private final Pattern separator;

  EnclosedRows(VoterColumns columns, RowSelector selector) {
    this.columns = columns;
    minimumCellCount = selector.getMinimumCellCount();
    requiredCellCount = selector.getRequiredCellCount();
    header = columns.getHeader();
    idIndex = columns.getIndexes(FieldName.of(VoterField.ID)).getFirst();
    separator = Pattern.compile(Pattern.quote(String.valueOf(header.separator())));
  }

  /** A line of an address can look like a row, as "12, rue Haute, Lyon" does. */
  boolean isCertain(CsvReader.Row row) {
    if (row.lines().size() == 1) {
      return false;
    }
    if (countMatchingCells(row) > ADDRESS_PART_COUNT) {
      return true;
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
            || countMatchingCells(row) > 0
            || row.cells().stream()
                .anyMatch(
                    cell ->
                        cell.contains("\n") && splitLine(cell).size() >= header.names().size()));
  }

  /** Counts the cells of the later lines that have the form of the row itself. */
  private int countMatchingCells(CsvReader.Row row) {
    if (row.cells().stream()
        .noneMatch(cell -> cell.contains("\n") && splitLine(cell).size() >= requiredCellCount)) {
      return 0;
    }
    List<String> firstCells = new ArrayList<>(splitLine(row.lines().getFirst()));
    firstCells.addAll(row.cells().stream().skip(firstCells.size()).toList());
    return row.lines().stream()
        .skip(1)
        .map(this::splitLine)
        .filter(cells -> hasSameForm(cells, firstCells))
        .mapToInt(List::size)
        .sum();
  }

  /**
   * Compares ids, digits and leading spaces: in prose, unlike in most rows, one follows each comma.
   */
  private boolean hasSameForm(List<String> cells, List<String> firstCells) {
    return Math.min(cells.size(), firstCells.size()) >= requiredCellCount
        && !readNameCells(cells).isEmpty()
        && formatShape(cells.get(idIndex)).equals(formatShape(firstCells.get(idIndex)))
        && IntStream.range(0, requiredCellCount)
            .filter(index -> !cells.get(index).isBlank() && !firstCells.get(index).isBlank())
            .allMatch(
                index ->
                    !cells.get(index).startsWith(" ")
                        && DIGITS.matcher(cells.get(index)).find()
                            == DIGITS.matcher(firstCells.get(index)).find());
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
    return readNameCells(cells).stream().anyMatch(DIGITS.asPredicate());
  }

  private List<String> readNameCells(List<String> cells) {
    return columns.readNameCells(new CsvReader.Row(0, List.of(), cells, false));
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
