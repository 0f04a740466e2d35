package org.mixvote.administration.input;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.common.MalformedDataException;

/** Finds the header of a CSV file below any title lines, and streams every row below it. */
public final class CsvReader {
  private static final int MAXIMUM_HEADER_LINE_NUMBER = 100;
  private static final int MAXIMUM_HEADER_LINE_COUNT = 200;
  private static final int MAXIMUM_HEADER_LENGTH = 1 << 14;
  private static final int MAXIMUM_ROW_LENGTH = 1 << 20;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  /**
   * The header line.
   *
   * @param lineNumber 0 if the file has no header
   * @param names in the form of {@link CsvTable#normalizeColumnName}
   * @param cellCount includes empty cells after the last name
   */
  public record Header(int lineNumber, char separator, List<String> names, int cellCount) {
    public boolean isPresent() {
      return lineNumber > 0;
    }

    /** Describes why the cells of {@code row} cannot be matched to the columns. */
    public Optional<String> findSyntaxError(Row row, int minimumCellCount) {
      if (row.isMisquoted()) {
        return Optional.of(
            "has a quoted cell that is not closed properly; double each quote inside a cell");
      }
      return row.cells().size() < minimumCellCount || countUsedCells(row.cells()) > names.size()
          ? Optional.of(
              "has %s cells, but the %s has %s"
                  .formatted(
                      row.cells().size(), isPresent() ? "header" : "first row", names.size()))
          : Optional.empty();
    }
  }

  /**
   * A row, which spans several lines if a quoted cell does.
   *
   * @param lines the row's text in the file
   * @param isMisquoted whether the line could not be split, and is the only cell
   */
  public record Row(
      long firstLineNumber, List<String> lines, List<String> cells, boolean isMisquoted) {
    public long lastLineNumber() {
      return firstLineNumber + lines.size() - 1;
    }

    /** Returns a cell without its padding. A cell beyond the row's end is empty. */
    public String getCell(int columnIndex) {
      return columnIndex < cells.size() ? CsvTable.stripPadding(cells.get(columnIndex)) : "";
    }

    public boolean isEmpty() {
      return countUsedCells(cells) == 0;
    }
  }

  private final RowLengthLimiter limiter;
  private final BufferedReader reader;
  private final Header header;
  private final List<String> titleLines;
  private final int consumedLineCount;

  private CsvReader(
      RowLengthLimiter limiter,
      BufferedReader reader,
      Header header,
      List<String> titleLines,
      int consumedLineCount) {
    this.titleLines = titleLines;
    this.consumedLineCount = consumedLineCount;
    this.limiter = limiter;
    this.reader = reader;
    this.header = header;
  }

  /** Reads up to the first line for whose column names {@code missingColumnFinder} returns none. */
  public static CsvReader open(Reader input, UnaryOperator<List<String>> missingColumnFinder)
      throws IOException {
    RowLengthLimiter limiter = new RowLengthLimiter(input);
    BufferedReader reader = new BufferedReader(limiter);
    List<String> fewestMissingNames = missingColumnFinder.apply(List.of());
    int closestLineNumber = 0;
    List<String> titleLines = new ArrayList<>();
    for (int lineNumber = 1; lineNumber <= MAXIMUM_HEADER_LINE_NUMBER; lineNumber++) {
      limiter.startRow(lineNumber);
      String line = reader.readLine();
      if (line == null) {
        break;
      }
      for (char separator : SEPARATORS) {
        reader.mark(2 * MAXIMUM_ROW_LENGTH);
        List<String> headerLines = readHeaderLines(line, separator, reader);
        List<String> names = splitHeader(String.join("\n", headerLines), separator);
        List<String> missingNames = missingColumnFinder.apply(names);
        if (missingNames.isEmpty()) {
          return new CsvReader(
              limiter,
              reader,
              new Header(
                  lineNumber, separator, names.subList(0, countUsedCells(names)), names.size()),
              titleLines,
              titleLines.size() + headerLines.size());
        }
        reader.reset();
        if (missingNames.size() < fewestMissingNames.size()) {
          fewestMissingNames = missingNames;
          closestLineNumber = lineNumber;
        }
      }
      titleLines.add(line);
    }
    String names = String.join(", ", fewestMissingNames);
    throw new MalformedDataException(
        closestLineNumber == 0
            ? "found no header line with the columns " + names
            : "line %s: the header has no column %s".formatted(closestLineNumber, names));
  }

  /** Names the columns by their numbers, from 1. The separator splits the first row most often. */
  public static CsvReader openWithoutHeader(Reader input) throws IOException {
    RowLengthLimiter limiter = new RowLengthLimiter(input);
    BufferedReader reader = new BufferedReader(limiter);
    limiter.startRow(1);
    reader.mark(2 * MAXIMUM_ROW_LENGTH);
    String line = "";
    while (line != null && line.isBlank()) {
      line = reader.readLine();
    }
    if (line == null) {
      throw new MalformedDataException("has no rows");
    }
    reader.reset();
    Header header = new Header(0, ',', List.of(), 0);
    for (char separator : SEPARATORS) {
      int cellCount = splitHeader(line, separator).size();
      if (cellCount > header.cellCount()) {
        List<String> names =
            IntStream.rangeClosed(1, cellCount).mapToObj(Integer::toString).toList();
        header = new Header(0, separator, names, cellCount);
      }
    }
    return new CsvReader(limiter, reader, header, List.of(), 0);
  }

  public Header getHeader() {
    return header;
  }

  /** Returns the lines above the header, each as a row. */
  public List<Row> listTitleRows() throws IOException {
    return splitLines(titleLines, 1);
  }

  /** Reads each of {@code lines} as a row of its own, whatever quotes it leaves open. */
  public List<Row> splitLines(List<String> lines, long firstLineNumber) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (String line : lines) {
      long lineNumber = firstLineNumber + rows.size();
      rows.add(
          splitStrictly(line, header.separator())
              .map(cells -> new Row(lineNumber, List.of(line), cells, false))
              .orElseGet(() -> splitMisquotedLine(line, lineNumber)));
    }
    return rows;
  }

  /** Passes every row below the header to {@code consumer}, empty ones included. */
  public void readRows(IOConsumer<Row> consumer) throws IOException {
    CsvLines lines = new CsvLines(reader, consumedLineCount);
    while (!readWellFormedRows(lines, consumer)) {
      consumer.accept(splitMisquotedLine(lines.takeLines().getFirst(), lines.getLineNumber()));
    }
  }

  /** Returns true at the end of the file, and false after a line with a misplaced quote. */
  private boolean readWellFormedRows(CsvLines lines, IOConsumer<Row> consumer) throws IOException {
    long lineNumber = lines.getLineNumber() + 1;
    limiter.startRow(lineNumber);
    try (CSVParser parser = configureFormat(header.separator()).get().parse(lines)) {
      for (CSVRecord record : parser) {
        consumer.accept(
            new Row(lineNumber, lines.takeLines(), Arrays.asList(record.values()), false));
        lineNumber = lines.getLineNumber() + 1;
        limiter.startRow(lineNumber);
      }
      return true;
    } catch (UncheckedIOException exception) {
      if (!(exception.getCause() instanceof CSVException)) {
        throw exception.getCause();
      }
      if (lines.getLineNumber() > lineNumber) {
        throw new MalformedDataException(
            "line " + lineNumber + ": a quoted cell is not closed properly", exception);
      }
      return false;
    }
  }

  /** Some registers enclose every cell in quotes without doubling those inside. */
  private Row splitMisquotedLine(String line, long lineNumber) {
    if (line.length() > 1 && line.startsWith("\"") && line.endsWith("\"")) {
      String[] cells =
          line.substring(1, line.length() - 1)
              .split(Pattern.quote("\"" + header.separator() + "\""), -1);
      if (cells.length == header.cellCount()) {
        return new Row(lineNumber, List.of(line), List.of(cells), false);
      }
    }
    return new Row(lineNumber, List.of(line), List.of(line), true);
  }

  private static CSVFormat.Builder configureFormat(char separator) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(separator != '\t');
  }

  /** Returns the cells of {@code text}, or empty if a quote is misplaced or left open. */
  private static Optional<List<String>> splitStrictly(String text, char separator)
      throws IOException {
    try (CSVParser parser = CSVParser.parse(text, configureFormat(separator).get())) {
      return Optional.of(parser.stream().flatMap(CSVRecord::stream).toList());
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns {@code firstLine} and the lines to which its quoted cells extend. A cell with a line
   * break and several separators encloses rows instead: then {@code reader} is reset to its mark.
   */
  private static List<String> readHeaderLines(
      String firstLine, char separator, BufferedReader reader) throws IOException {
    List<String> lines = new ArrayList<>(List.of(firstLine));
    int quoteCount = countOccurrences(firstLine, '"');
    int length = firstLine.length();
    while (quoteCount % 2 == 1
        && lines.size() < MAXIMUM_HEADER_LINE_COUNT
        && length < MAXIMUM_HEADER_LENGTH) {
      String line = reader.readLine();
      if (line == null) {
        break;
      }
      lines.add(line);
      quoteCount += countOccurrences(line, '"');
      length += line.length();
    }
    List<String> multilineCells =
        splitStrictly(String.join("\n", lines), separator).orElse(List.of()).stream()
            .filter(cell -> cell.contains("\n"))
            .toList();
    if (countOccurrences(String.join("", multilineCells), '\n') == lines.size() - 1
        && multilineCells.stream().allMatch(cell -> countOccurrences(cell, separator) < 2)) {
      return lines;
    }
    reader.reset();
    return List.of(firstLine);
  }

  private static int countOccurrences(String text, char character) {
    return (int) text.chars().filter(other -> other == character).count();
  }

  private static List<String> splitHeader(String line, char separator) throws IOException {
    // A title, or the header under a wrong separator, need not be well-formed.
    CSVFormat lenientFormat =
        configureFormat(separator).setLenientEof(true).setTrailingData(true).get();
    try (CSVParser parser = CSVParser.parse(line, lenientFormat)) {
      return parser.stream().flatMap(CSVRecord::stream).map(CsvTable::normalizeColumnName).toList();
    }
  }

  private static int countUsedCells(List<String> cells) {
    int count = cells.size();
    while (count > 0 && CsvTable.stripPadding(cells.get(count - 1)).isEmpty()) {
      count--;
    }
    return count;
  }

  /** Keeps an unclosed quote from loading the rest of a large file into one cell. */
  private static final class RowLengthLimiter extends FilterReader {
    private long lineNumber;
    private int characterCount;

    RowLengthLimiter(Reader input) {
      super(input);
    }

    void startRow(long firstLineNumber) {
      lineNumber = firstLineNumber;
      characterCount = 0;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (characterCount > MAXIMUM_ROW_LENGTH) {
        throw new MalformedDataException(
            "line %s: the row has more than %s characters; check for a quoted cell that is not closed"
                .formatted(lineNumber, MAXIMUM_ROW_LENGTH));
      }
      int readCount = super.read(buffer, offset, length);
      characterCount += Math.max(0, readCount);
      return readCount;
    }
  }
}
