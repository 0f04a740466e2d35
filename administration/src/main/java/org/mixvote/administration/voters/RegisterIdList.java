package org.mixvote.administration.voters;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/**
 * A spreadsheet with one register id in each row, read by the rules of a {@link VoterList}.
 *
 * @param idColumns the headers whose cells are joined into the id; if empty, it is recognized
 * @param hasHeader if false, the columns are named by their numbers, from 1
 * @param allowsShortRows whether a row may omit the empty cells at its end
 */
public record RegisterIdList(
    Path file,
    List<String> idColumns,
    Charset encoding,
    boolean hasHeader,
    boolean allowsShortRows) {

  /** For {@link #requireVoters}. */
  private static final int MAXIMUM_VOTER_COUNT = 5_000_000;

  private static final FieldName ID_FIELD = FieldName.of(VoterField.ID);
  private static final Pattern SEPARATOR = Pattern.compile("[,;|]");

  /**
   * A row that is not empty.
   *
   * @param id as the list spells it, or empty if there is an {@code error}
   * @param otherCells one for each requested column; empty text if the list lacks that column
   */
  public record Row(long lineNumber, String id, List<String> otherCells, Optional<String> error) {}

  /**
   * Passes each row to {@code consumer} in file order, with its cells of {@code otherColumns}.
   * Callers keep the rows in memory, and bound it by {@code maximumRowCount}.
   */
  public void readRows(
      List<String> otherColumns,
      int maximumRowCount,
      ProgressListener progress,
      IOConsumer<Row> consumer)
      throws IOException {
    TextFiles.parseFile(
        file,
        VoterList.MAXIMUM_BYTE_COUNT,
        encoding,
        VoterList.ENCODING_ADVICE,
        progress,
        reader -> {
          readRows(openCsv(reader), otherColumns, maximumRowCount, consumer);
          return file;
        });
  }

  /** Returns the roll indexes of all rows, or refuses the first row without exactly one voter. */
  public BitSet requireVoters(VoterStore voters) throws IOException {
    List<Row> rows = new ArrayList<>();
    readRows(List.of(), MAXIMUM_VOTER_COUNT, ProgressListener.NONE, rows::add);
    Map<RegisterId, List<NumberedVoter>> votersById =
        voters.findVoters(rows.stream().map(row -> RegisterId.of(row.id())).toList());
    BitSet rollIndexes = new BitSet();
    for (Row row : rows) {
      List<NumberedVoter> matches = votersById.getOrDefault(RegisterId.of(row.id()), List.of());
      if (matches.size() != 1) {
        throw new MalformedDataException(
            "%s: line %s: %s"
                .formatted(
                    file,
                    row.lineNumber(),
                    row.error()
                        .orElse(
                            "%s voters have the id \"%s\"".formatted(matches.size(), row.id()))));
      }
      rollIndexes.set(matches.getFirst().rollIndex());
    }
    return rollIndexes;
  }

  private CsvReader openCsv(Reader reader) throws IOException {
    UnaryOperator<List<String>> missingColumnFinder =
        names ->
            idColumns.isEmpty()
                ? listIdHeaders(names).isEmpty() ? List.of("id") : List.of()
                : idColumns.stream()
                    .filter(column -> listHeaders(names, column).isEmpty())
                    .toList();
    try {
      if (hasHeader) {
        return CsvReader.open(reader, missingColumnFinder);
      }
      CsvReader csv = CsvReader.openWithoutHeader(reader);
      if (!missingColumnFinder.apply(csv.getHeader().names()).isEmpty()) {
        throw new MalformedDataException("has " + csv.getHeader().cellCount() + " columns");
      }
      return csv;
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          exception.getMessage()
              + "; --id-column HEADER selects the id's column, or NUMBER with --no-header",
          exception);
    }
  }

  private void readRows(
      CsvReader csv, List<String> otherColumns, int maximumRowCount, IOConsumer<Row> consumer)
      throws IOException {
    CsvReader.Header header = csv.getHeader();
    List<String> idHeaders = idColumns.isEmpty() ? listIdHeaders(header.names()) : idColumns;
    if (idColumns.isEmpty() && idHeaders.size() > 1) {
      throw new MalformedDataException(
          "line %s: the columns %s all look like the id; select one with --id-column"
              .formatted(header.lineNumber(), idHeaders));
    }
    VoterColumns columns =
        new VoterColumns(
            header,
            new ListOptions(
                Map.of(ID_FIELD, idHeaders),
                Map.of(),
                header.names(),
                encoding,
                hasHeader,
                allowsShortRows,
                Optional.empty()));
    List<Optional<Integer>> otherIndexes =
        otherColumns.stream()
            .map(
                name -> listHeaders(header.names(), name).stream().findAny().map(columns::getIndex))
            .toList();
    RowStructure structure =
        new RowStructure(columns, columns.findLastRequiredIndex() + 1, allowsShortRows);
    AtomicInteger rowCount = new AtomicInteger();
    csv.readRows(
        row -> {
          if (row.isEmpty()) {
            return;
          }
          if (rowCount.incrementAndGet() > maximumRowCount) {
            throw new MalformedDataException(
                "has more than %s rows; sort it by id and split it".formatted(maximumRowCount));
          }
          structure.requireSameColumnOrder(row);
          consumer.accept(
              parseRow(
                  columns,
                  structure,
                  row,
                  otherIndexes.stream().map(index -> index.map(row::getCell).orElse("")).toList()));
        });
  }

  private static Row parseRow(
      VoterColumns columns, RowStructure structure, CsvReader.Row row, List<String> otherCells) {
    Optional<String> error =
        structure
            .findError(row)
            .or(() -> findEnclosedRows(columns.getHeader(), row))
            .map(cause -> "the row " + cause);
    String id = "";
    try {
      if (error.isEmpty()) {
        id = VoterCells.parseId(columns.readCells(row, ID_FIELD));
      }
    } catch (MalformedDataException exception) {
      error = Optional.of(String.valueOf(exception.getMessage()));
    }
    return new Row(row.firstLineNumber(), id, otherCells, error);
  }

  /** A cell between two stray quotes has at least the separators of one row. */
  private static Optional<String> findEnclosedRows(CsvReader.Header header, CsvReader.Row row) {
    return row.cells().stream()
        .filter(cell -> cell.strip().contains("\n"))
        .filter(
            cell ->
                cell.chars().filter(character -> character == header.separator()).count()
                    >= header.names().size() - 1)
        .findAny()
        .map(
            _ ->
                "has a quoted cell that extends to line %s and may contain other rows"
                    .formatted(row.lastLineNumber()));
  }

  private List<String> listIdHeaders(List<String> names) {
    if (!hasHeader) {
      return names.size() == 1 ? names : List.of();
    }
    return streamSplitHeaders(names)
        .filter(
            name ->
                Spelling.foldKey(name).equals("registerid")
                    || VoterField.ID.matchesHeader(Spelling.foldKey(name)))
        .toList();
  }

  private static List<String> listHeaders(List<String> names, String column) {
    return (SEPARATOR.matcher(column).find() ? names.stream() : streamSplitHeaders(names))
        .filter(name -> Spelling.foldKey(name).equals(Spelling.foldKey(column)))
        .toList();
  }

  /** Under the wrong separator, the header "id;" would pass as "id". */
  private static Stream<String> streamSplitHeaders(List<String> names) {
    return names.stream().filter(name -> !SEPARATOR.matcher(name).find());
  }
}
