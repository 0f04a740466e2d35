package org.mixvote.administration.voters;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.LongStream;
import org.mixvote.administration.input.CsvReader;

/**
 * Warns of an excluded row that has the filter's value in a neighbouring cell. Its cell count does
 * not show a shift if short rows are allowed, or if a spreadsheet has padded the row.
 */
final class ExclusionCheck {
  private static final int MAXIMUM_CODE_LENGTH = 2;

  private record ColumnPair(int filterIndex, int neighborIndex) {}

  private final RowSelector selector;
  private final CsvReader.Header header;
  private final Set<Integer> fieldIndexes;
  private final boolean allowsShortRows;
  private final ImportReport report;

  /** The pairs in which a selected row has the filter's value twice, as in two status columns. */
  private final Set<ColumnPair> sharingPairs = new HashSet<>();

  private final Map<ColumnPair, LongStream.Builder> lineNumbersByPair = new HashMap<>();

  ExclusionCheck(
      RowSelector selector, VoterColumns columns, boolean allowsShortRows, ImportReport report) {
    this.selector = selector;
    header = columns.getHeader();
    fieldIndexes = columns.collectUsedIndexes();
    this.allowsShortRows = allowsShortRows;
    this.report = report;
  }

  /** Takes a well-formed {@code row}, whether selected or excluded. */
  void observeRow(CsvReader.Row row) throws IOException {
    OptionalInt excludingIndex = selector.findExcludingIndex(row);
    if (excludingIndex.isPresent()) {
      checkExcludedRow(row, excludingIndex.getAsInt());
      return;
    }
    for (int filterIndex : selector.getFilterIndexes()) {
      for (int index = filterIndex - 1; index <= filterIndex + 1; index += 2) {
        ColumnPair pair = new ColumnPair(filterIndex, index);
        if (!sharingPairs.contains(pair) && hasFilterValue(row, pair)) {
          sharingPairs.add(pair);
          lineNumbersByPair.remove(pair);
        }
      }
    }
  }

  /** Call it once, after the last row. */
  void reportDeferredWarnings() throws IOException {
    for (Map.Entry<ColumnPair, LongStream.Builder> entry : lineNumbersByPair.entrySet()) {
      for (long lineNumber : entry.getValue().build().toArray()) {
        addWarning(lineNumber, entry.getKey());
      }
    }
  }

  private void checkExcludedRow(CsvReader.Row row, int filterIndex) throws IOException {
    for (int index = filterIndex - 1; index <= filterIndex + 1; index++) {
      ColumnPair pair = new ColumnPair(filterIndex, index);
      boolean hasValue = hasFilterValue(row, pair);
      if (hasValue ? isAlwaysSuspect(row, index) : allowsShortRows && isJoined(row, pair)) {
        addWarning(row.firstLineNumber(), pair);
        return;
      }
      if (hasValue && !sharingPairs.contains(pair)) {
        lineNumbersByPair
            .computeIfAbsent(pair, _ -> LongStream.builder())
            .add(row.firstLineNumber());
      }
    }
  }

  /** A name or address can equal a short code such as 1 or Y, but not a status word. */
  private boolean isAlwaysSuspect(CsvReader.Row row, int index) {
    int length = row.getCell(index).length();
    return (allowsShortRows && length > 0)
        || (fieldIndexes.contains(index) && length > MAXIMUM_CODE_LENGTH);
  }

  private boolean hasFilterValue(CsvReader.Row row, ColumnPair pair) {
    return pair.neighborIndex() >= 0
        && pair.neighborIndex() < header.names().size()
        && selector.acceptsValue(pair.filterIndex(), row.getCell(pair.neighborIndex()));
  }

  /** Tests for a missing separator directly before or after the filter's value. */
  private boolean isJoined(CsvReader.Row row, ColumnPair pair) {
    int index = pair.neighborIndex();
    return index >= 0
        && index <= pair.filterIndex()
        && row.cells().size() < header.cellCount()
        && selector.containsValue(
            pair.filterIndex(),
            row.getCell(index),
            index == pair.filterIndex() ? String::startsWith : String::endsWith);
  }

  private void addWarning(long lineNumber, ColumnPair pair) throws IOException {
    report.addWarning(
        lineNumber,
        "the column \"%s\" excludes the row, but cell %s contains a value that --where selects; check for %s"
            .formatted(
                header.names().get(pair.filterIndex()),
                pair.neighborIndex() + 1,
                pair.neighborIndex() > pair.filterIndex()
                    ? "an unquoted separator"
                    : "a missing separator"));
  }
}
