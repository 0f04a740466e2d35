package org.mixvote.administration.voters;

import static java.util.Objects.requireNonNull;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.common.MalformedDataException;

/** Applies the row filters, and detects unused columns that may state who is eligible. */
final class RowSelector {
  private static final int MAXIMUM_VALUE_COUNT = 20;
  private static final Pattern STATUS_HEADER =
      Pattern.compile(
          """
          statu[st]|eligib|deceased|death|^dead|activ|removed|removal|deleted|cancel|purge|marker|franchise
          |aktiv|storben|todes|sterbe|wegzug|weggezogen|(stimm|wahl)(be)?recht
          |^etat$|actif|deces|decede|radie|radiation|droitdevote|decesso|dirittodivoto
          """,
          Pattern.COMMENTS);
  private static final Pattern INELIGIBLE_VALUE =
      Pattern.compile(
          """
          (deceased|died|removed|deleted|cancell?ed|purged|inactive|ineligible|not\\ eligible|moved
          |(ver|ge)storben|weggezogen|gelöscht|inaktiv|d[eé]c[eé]d[eé]e?|radiée?|inactif|decedut[oa])(?!\\p{L})
          |(dead|(?-i:INA))$
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

  private static final Pattern INVISIBLE_OR_FINAL_PERIOD = Pattern.compile("\\p{Cf}|\\.$");

  private record Filter(Set<String> acceptedValues, ValueCounts excludedValues) {}

  private final CsvReader.Header header;
  private final Map<Integer, Filter> filters = new TreeMap<>();
  private final Map<Integer, ValueCounts> observedValues = new TreeMap<>();
  private final Map<Integer, String> ineligibleValues = new TreeMap<>();
  private final Map<Integer, String> deathNotes = new TreeMap<>();
  private final List<Integer> unusedIndexes;
  private final int minimumCellCount;
  private final int requiredCellCount;
  private long excludedCount;

  RowSelector(VoterColumns columns, ListOptions options) {
    header = columns.getHeader();
    options
        .filters()
        .forEach(
            (name, values) ->
                filters
                    .computeIfAbsent(
                        columns.getIndex(name),
                        _ -> new Filter(new HashSet<>(), new ValueCounts(MAXIMUM_VALUE_COUNT)))
                    .acceptedValues()
                    .addAll(values.stream().map(RowSelector::normalizeValue).toList()));
    Set<Integer> usedIndexes = new HashSet<>(columns.collectUsedIndexes());
    usedIndexes.addAll(filters.keySet());
    minimumCellCount = Collections.max(usedIndexes) + 1;
    requiredCellCount =
        1
            + filters.keySet().stream()
                .filter(index -> !acceptsValue(index, ""))
                .reduce(columns.findLastRequiredIndex(), Math::max);
    unusedIndexes =
        IntStream.range(0, header.names().size())
            .filter(index -> !usedIndexes.contains(index))
            .boxed()
            .toList();
    // A column "State" may hold a status instead of a part of the address.
    for (List<Integer> indexes :
        List.of(unusedIndexes, columns.getIndexes(FieldName.of(VoterField.STATE)))) {
      indexes.forEach(index -> observedValues.put(index, new ValueCounts(MAXIMUM_VALUE_COUNT)));
    }
    observedValues.keySet().removeAll(filters.keySet());
    options.ignoredColumns().forEach(name -> observedValues.remove(columns.getIndex(name)));
  }

  /** Returns the number of cells up to the last column that is used. */
  int getMinimumCellCount() {
    return minimumCellCount;
  }

  /** Returns the number of cells that a row has even if it omits the empty ones at its end. */
  int getRequiredCellCount() {
    return requiredCellCount;
  }

  /** Tests {@code cell} against the filter of the column {@code index}, if it has one. */
  boolean acceptsValue(int index, String cell) {
    Filter filter = filters.get(index);
    return filter == null || filter.acceptedValues().contains(normalizeValue(cell));
  }

  /**
   * Tests whether {@code matcher} finds a value of the column's filter in a longer {@code cell}.
   */
  boolean containsValue(int index, String cell, BiPredicate<String, String> matcher) {
    String text = normalizeValue(cell);
    return requireNonNull(filters.get(index)).acceptedValues().stream()
        .anyMatch(value -> !value.isEmpty() && !value.equals(text) && matcher.test(text, value));
  }

  /** Returns the index of the first column whose filter excludes {@code row}. */
  OptionalInt findExcludingIndex(CsvReader.Row row) {
    for (int index : filters.keySet()) {
      if (!acceptsValue(index, row.getCell(index))) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }

  Set<Integer> getFilterIndexes() {
    return filters.keySet();
  }

  private boolean hasStatusHeader(int index) {
    return index < header.names().size()
        && STATUS_HEADER.matcher(Spelling.foldKey(header.names().get(index))).find();
  }

  /** Returns the cells of {@code row} that the filters test. */
  List<String> readFilteredCells(CsvReader.Row row) {
    return filters.keySet().stream().map(row::getCell).toList();
  }

  /** Counts a well-formed {@code row}, and returns whether to validate it. */
  boolean selectRow(CsvReader.Row row) {
    OptionalInt excludingIndex = findExcludingIndex(row);
    if (excludingIndex.isPresent()) {
      int index = excludingIndex.getAsInt();
      requireNonNull(filters.get(index)).excludedValues().addValue(row.getCell(index));
      excludedCount++;
      return false;
    }
    observedValues.forEach(
        (index, counts) -> {
          String cell = row.getCell(index);
          if (counts.addValue(cell)) {
            if (INELIGIBLE_VALUE.matcher(cell).lookingAt()) {
              ineligibleValues.putIfAbsent(index, cell);
            } else if (DeathNotes.isContainedIn(cell)) {
              deathNotes.putIfAbsent(index, cell);
            }
          }
        });
    return true;
  }

  /** Refuses the list if an unused column distinguishes the selected rows by their status. */
  void requireNoUnusedStatus() {
    List<String> causes = describeUnusedStatusColumns();
    if (!causes.isEmpty()) {
      throw new MalformedDataException(
          String.join("; ", causes)
              + "; select the eligible rows with one --where HEADER=VALUE for each value, or pass --ignore-column HEADER");
    }
  }

  boolean hasUnusedStatus() {
    return !describeUnusedStatusColumns().isEmpty();
  }

  private List<String> describeUnusedStatusColumns() {
    List<String> causes = new ArrayList<>();
    observedValues.forEach(
        (index, counts) -> {
          String name = header.names().get(index);
          String value = ineligibleValues.get(index);
          if (value != null || (counts.toMap().size() > 1 && hasStatusHeader(index))) {
            causes.add(
                "the column \"%s\" looks like a status%s (%s)"
                    .formatted(
                        name,
                        value == null ? "" : ", such as \"%.40s\"".formatted(value),
                        ValueCounts.formatCounts(counts.toMap())));
          }
        });
    return causes;
  }

  /** Describes the unused columns that may hold a status or a part of the address. */
  List<String> listColumnWarnings() {
    List<String> warnings = new ArrayList<>();
    observedValues.forEach(
        (index, counts) -> {
          String name = header.names().get(index);
          String note = deathNotes.get(index);
          if (note != null) {
            warnings.add(UnusedColumns.describeStatus(name, "\"%.60s\"".formatted(note)));
          } else if (unusedIndexes.contains(index)) {
            UnusedColumns.findWarning(name, counts).ifPresent(warnings::add);
          }
        });
    return warnings;
  }

  /** Keeps other punctuation, which distinguishes codes such as 1 and -1. */
  private static String normalizeValue(String value) {
    return CsvTable.normalizeValue(
        INVISIBLE_OR_FINAL_PERIOD
            .matcher(Normalizer.normalize(value, Normalizer.Form.NFKC))
            .replaceAll(""));
  }

  long getExcludedCount() {
    return excludedCount;
  }

  /** Returns, by header, the number of rows that each value excluded. */
  Map<String, Map<String, Long>> countExcludedValues() {
    Map<String, Map<String, Long>> counts = new TreeMap<>();
    filters.forEach(
        (index, filter) -> counts.put(header.names().get(index), filter.excludedValues().toMap()));
    counts.values().removeIf(Map::isEmpty);
    return counts;
  }

  List<String> listUnusedNames() {
    return unusedIndexes.stream().map(header.names()::get).filter(name -> !name.isEmpty()).toList();
  }
}
