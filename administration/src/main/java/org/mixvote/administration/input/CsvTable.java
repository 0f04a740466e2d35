package org.mixvote.administration.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.common.MalformedDataException;

/**
 * Streams named columns of a CSV file as spreadsheets save it. The header is the first line that
 * has every required column, and it determines the separator. Title lines above it, empty rows,
 * other columns, column order, the header's letter case and padding do not matter.
 */
public final class CsvTable {

  /**
   * Digits, optionally grouped by a character that is never a decimal mark, and a zero fraction.
   */
  private static final Pattern INTEGER =
      Pattern.compile("\\+?(\\d{1,18}|\\d{1,3}(?:[\\h'’]\\d{3}){1,5})(?:[.,]00?)?");

  private static final Pattern SCIENTIFIC = Pattern.compile("\\d([.,]\\d{1,18})?[eE]\\+?\\d\\d?");
  private static final Pattern GROUP_SEPARATOR = Pattern.compile("\\D");

  /** One data row; {@code cells} has the required columns in the order in which they were named. */
  public record Row(long lineNumber, List<String> columnNames, List<String> cells) {
    /** Parses a cell as an integer from 0 to {@code maximum}. */
    public int parseInteger(int columnIndex, int maximum) {
      BigDecimal value =
          parseNumber(cells.get(columnIndex))
              .filter(number -> number.stripTrailingZeros().scale() <= 0)
              .orElseThrow(
                  () ->
                      createCellError(
                          columnIndex,
                          "a non-negative integer without a decimal mark or thousands separator"));
      if (value.compareTo(BigDecimal.valueOf(maximum)) > 0) {
        throw createCellError(columnIndex, "0 to " + maximum);
      }
      return value.intValueExact();
    }

    public MalformedDataException createCellError(int columnIndex, String expected) {
      return new MalformedDataException(
          "line %s: %s is \"%.80s\", expected %s"
              .formatted(
                  lineNumber, columnNames.get(columnIndex), cells.get(columnIndex), expected));
    }
  }

  private CsvTable() {}

  /** Passes every non-empty row below the header to {@code consumer}. */
  public static void readRows(
      BufferedReader reader, List<String> columnNames, Consumer<Row> consumer) throws IOException {
    List<String> requiredNames = columnNames.stream().map(CsvTable::normalizeColumnName).toList();
    CsvReader csv =
        CsvReader.open(
            reader, names -> requiredNames.stream().filter(name -> !names.contains(name)).toList());
    List<String> names = csv.getHeader().names();
    requireUniqueColumns(names, requiredNames, csv.getHeader().lineNumber());
    List<Integer> indexes = requiredNames.stream().map(names::indexOf).toList();
    int minimumCellCount = indexes.stream().reduce(0, Math::max) + 1;
    csv.readRows(
        row -> {
          if (row.isEmpty()) {
            return;
          }
          Optional<String> error = csv.getHeader().findSyntaxError(row, minimumCellCount);
          if (error.isPresent()) {
            throw new MalformedDataException(
                "line %s: %s".formatted(row.firstLineNumber(), error.get()));
          }
          consumer.accept(
              new Row(
                  row.firstLineNumber(), columnNames, indexes.stream().map(row::getCell).toList()));
        });
  }

  /** Returns the form in which typed values are compared: composed and in lower case. */
  public static String normalizeValue(String value) {
    return Normalizer.normalize(stripPadding(value), Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
  }

  /** Returns the form in which column names are compared: "Time ms" equals "time_ms". */
  public static String normalizeColumnName(String name) {
    return normalizeValue(name).replaceAll("[\\h\\v-]", "_");
  }

  private static Optional<BigDecimal> parseNumber(String cell) {
    Matcher integer = INTEGER.matcher(cell);
    if (integer.matches()) {
      return Optional.of(new BigDecimal(GROUP_SEPARATOR.matcher(integer.group(1)).replaceAll("")));
    }
    return SCIENTIFIC.matcher(cell).matches()
        ? Optional.of(new BigDecimal(cell.replace(',', '.')))
        : Optional.empty();
  }

  private static void requireUniqueColumns(
      List<String> names, List<String> requiredNames, int lineNumber) {
    for (String name : requiredNames) {
      if (names.indexOf(name) != names.lastIndexOf(name)) {
        throw new MalformedDataException(
            "line %s: the header has the column %s twice".formatted(lineNumber, name));
      }
    }
  }

  static String stripPadding(String cell) {
    return cell.replace('\u00a0', ' ').strip();
  }
}
