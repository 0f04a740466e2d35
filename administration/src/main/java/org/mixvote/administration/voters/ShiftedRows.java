package org.mixvote.administration.voters;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.administration.voters.ShiftDetector.Shift;

/**
 * Finds the rows with cells in other columns in a sample of rows. Unusual values alone give a
 * warning. A rejection also needs a wrong cell count, or a filter's value in another column.
 */
final class ShiftedRows {
  /** Rows above this score are left out of the profile, so that they cannot confirm each other. */
  private static final double SUSPECT_SCORE = Math.log(2);

  private static final int REJECTION_MISMATCH_COUNT = 3;
  private static final int MINIMUM_REFERENCE_ROW_COUNT = 20;

  /** {@code cause} completes a sentence that starts with "the row". */
  record Finding(boolean isRejection, String cause) {}

  private final CsvReader.Header header;
  private final RowSelector selector;
  private final int columnCount;
  private final List<RowFeatures> rows;
  private final Map<Integer, List<RowFeatures>> rowsByCellCount;
  private final boolean isRectangular;
  private final Set<RowFeatures> suspectRows;
  private final int usualCellCount;
  private final boolean keepsEmptyCells;
  private final ShiftDetector detector;
  private final ExclusionCheck exclusionCheck;

  /** {@code sample} has no row with a syntax error. */
  ShiftedRows(CsvReader.Header header, RowSelector selector, List<CsvReader.Row> sample) {
    this.header = header;
    this.selector = selector;
    columnCount = header.names().size();
    rows = sample.stream().map(row -> new RowFeatures(row, header.separator())).toList();
    rowsByCellCount = rows.stream().collect(Collectors.groupingBy(RowFeatures::getCellCount));
    isRectangular = rowsByCellCount.size() == 1 && rows.getFirst().getCellCount() >= columnCount;
    exclusionCheck = new ExclusionCheck(selector, rows, columnCount);
    suspectRows = findSuspectRows();
    List<RowFeatures> otherRows = rows.stream().filter(row -> !suspectRows.contains(row)).toList();
    usualCellCount = selectUsualCellCount(otherRows);
    keepsEmptyCells =
        rows.stream().filter(this::hasEmptyLastColumn).count()
            > otherRows.stream().filter(row -> row.getCellCount() < columnCount).count();
    detector = createDetector(otherRows);
  }

  /** Returns at most one finding for each row, by its first line number. */
  Map<Long, Finding> checkRows() {
    Map<Long, Finding> findings = new HashMap<>();
    rowsByCellCount.forEach(
        (cellCount, group) -> {
          boolean isWrongCount = isWrongCellCount(cellCount, group);
          Finding countFinding =
              new Finding(isWrongCount, describeCellCount(header, cellCount, usualCellCount));
          for (RowFeatures row : isWrongCount ? group : listAmbiguousRows(cellCount, group)) {
            findings.put(row.getRow().firstLineNumber(), countFinding);
          }
          if (!isWrongCount) {
            for (RowFeatures row : group) {
              Shift shift = findShift(row);
              checkExclusion(row, shift)
                  .or(() -> checkValues(row, shift))
                  .ifPresent(finding -> findings.put(row.getRow().firstLineNumber(), finding));
            }
          }
        });
    return findings;
  }

  private ShiftDetector createDetector(Collection<RowFeatures> referenceRows) {
    return new ShiftDetector(new ColumnProfile(referenceRows, columnCount), columnCount, selector);
  }

  private Set<RowFeatures> findSuspectRows() {
    Set<RowFeatures> referenceRows = Set.copyOf(selectReferenceRows());
    ShiftDetector initialDetector = createDetector(referenceRows);
    return rows.stream()
        .filter(
            row ->
                !isRectangular
                    || row.hasAnyLeadingSpace()
                    || checkExclusion(row, Shift.NONE).isPresent())
        .filter(
            row ->
                initialDetector.findShift(row, referenceRows.contains(row) ? 1 : 0).score()
                    > SUSPECT_SCORE)
        .collect(Collectors.toSet());
  }

  /** Prefers the rows whose text and cell count show no sign of a shift. */
  private List<RowFeatures> selectReferenceRows() {
    List<RowFeatures> unspacedRows =
        rows.stream().filter(row -> !row.hasAnyLeadingSpace()).toList();
    List<RowFeatures> candidates = unspacedRows.isEmpty() ? rows : unspacedRows;
    List<RowFeatures> fullRows =
        candidates.stream().filter(row -> row.getCellCount() == header.cellCount()).toList();
    // Where empty cells are omitted, many short rows are ordinary, and a split row can be full.
    double maximumOtherShare = fullRows.stream().anyMatch(this::hasEmptyLastColumn) ? 0.75 : 0.1;
    int otherCount = candidates.size() - fullRows.size();
    return otherCount <= Math.max(1, maximumOtherShare * candidates.size()) ? fullRows : candidates;
  }

  private int selectUsualCellCount(List<RowFeatures> referenceRows) {
    return referenceRows.stream()
        .map(RowFeatures::getCellCount)
        .distinct()
        .max(
            Comparator.<Integer>comparingInt(
                    count -> rowsByCellCount.getOrDefault(count, List.of()).size())
                .thenComparing(count -> count == header.cellCount()))
        .orElse(header.cellCount());
  }

  private boolean hasEmptyLastColumn(RowFeatures row) {
    return row.getCellCount() >= columnCount && row.getTrimmedCellCount() < columnCount;
  }

  /** No count is wrong in a list that omits empty cells, as its other short rows show. */
  private boolean isUnusualCellCount(int cellCount) {
    return usualCellCount >= columnCount && cellCount != usualCellCount;
  }

  private boolean isWrongCellCount(int cellCount, List<RowFeatures> group) {
    return isUnusualCellCount(cellCount)
        && (keepsEmptyCells
            || rowsByCellCount.values().stream()
                    .filter(other -> !matchesMost(other, suspectRows::contains))
                    .count()
                == 1)
        && matchesMost(group, this::hasMismatches);
  }

  /** Each sign that omitted empty cells do not explain the row's count is a mismatch too. */
  private boolean hasMismatches(RowFeatures row) {
    Shift shift = findShift(row);
    return shift.isSignificant()
        && detector.countMismatches(row, shift)
                + Stream.of(
                        keepsEmptyCells || row.getCellCount() > usualCellCount,
                        keepsEmptyCells
                            || rows.size() - suspectRows.size() >= MINIMUM_REFERENCE_ROW_COUNT,
                        row.endsWithEmptyCell(),
                        checkExclusion(row, shift).isPresent())
                    .filter(Boolean::booleanValue)
                    .count()
            >= REJECTION_MISMATCH_COUNT;
  }

  /**
   * Returns the rows of a rare or unexplained count that fit the usual rows as well when shifted.
   */
  private List<RowFeatures> listAmbiguousRows(int cellCount, List<RowFeatures> group) {
    boolean isRare = group.size() <= Math.max(1, rows.size() / 100);
    if (!isUnusualCellCount(cellCount) || !(isRare || keepsEmptyCells)) {
      return List.of();
    }
    ShiftDetector usualDetector =
        createDetector(rowsByCellCount.getOrDefault(usualCellCount, List.of()));
    List<RowFeatures> matches =
        group.stream()
            .filter(row -> usualDetector.findShift(row, 0, cellCount - usualCellCount).score() >= 0)
            .toList();
    return isRare
            || matches.size() == group.size()
            || (cellCount < columnCount
                && group.stream().anyMatch(row -> findShift(row).isSignificant())
                && group.stream().anyMatch(RowFeatures::endsWithEmptyCell))
        ? matches
        : List.of();
  }

  private Shift findShift(RowFeatures row) {
    return suspectRows.contains(row) ? detector.findShift(row, 0) : Shift.NONE;
  }

  private Optional<Finding> checkValues(RowFeatures row, Shift shift) {
    // In a list with one cell count, a leading space and the moved cells must each be significant.
    boolean isShifted =
        isRectangular
            ? row.hasAnyLeadingSpace()
                && shift.score()
                    >= ShiftDetector.LEADING_SPACE_SCORE + ShiftDetector.SIGNIFICANT_SCORE
            : shift.isSignificant();
    if (!isShifted) {
      return Optional.empty();
    }
    return Optional.of(
        new Finding(
            false,
            "may have cells in the wrong columns, starting with \"%.40s\" in the column \"%s\"; check for %s"
                .formatted(
                    row.getCell(shift.index()),
                    header.names().get(shift.index()),
                    describeSeparator(shift.distance()))));
  }

  private Optional<Finding> checkExclusion(RowFeatures row, Shift shift) {
    OptionalInt excludingIndex = selector.findExcludingIndex(row.getRow());
    if (excludingIndex.isEmpty()) {
      return Optional.empty();
    }
    int filterIndex = excludingIndex.getAsInt();
    OptionalInt misplacedIndex = exclusionCheck.findMisplacedValue(row, filterIndex, isRectangular);
    if (misplacedIndex.isEmpty()) {
      return Optional.empty();
    }
    int index = misplacedIndex.getAsInt();
    return Optional.of(
        new Finding(
            !exclusionCheck.sharesValues(filterIndex, index)
                && shift.isSignificant()
                && shift.index() <= Math.min(index, filterIndex - 1)
                && shift.distance() == index - filterIndex
                && exclusionCheck.confirmsShift(row, filterIndex, shift.distance()),
            "has \"%.40s\" in the column \"%s\" and gets no credential, but cell %s is \"%.40s\"; check for %s"
                .formatted(
                    row.getCell(filterIndex),
                    header.names().get(filterIndex),
                    index + 1,
                    row.getCell(index),
                    describeSeparator(index - filterIndex))));
  }

  static String describeCellCount(CsvReader.Header header, int cellCount, int usualCellCount) {
    return "has %s cells, but %s %s; check for %s"
        .formatted(
            cellCount,
            header.isPresent() && usualCellCount == header.cellCount()
                ? "the header has"
                : "most rows have",
            usualCellCount,
            describeSeparator(cellCount - usualCellCount));
  }

  private static String describeSeparator(int distance) {
    return distance > 0 ? "an unquoted separator" : "a missing separator";
  }

  private static boolean matchesMost(List<RowFeatures> group, Predicate<RowFeatures> predicate) {
    return 2 * group.stream().filter(predicate).count() > group.size();
  }
}
