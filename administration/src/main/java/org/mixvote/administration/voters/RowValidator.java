package org.mixvote.administration.voters;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.manifest.Roll;
import org.mixvote.math.Parallelism;

/** Validates and hashes rows on all cores, a batch at a time. */
final class RowValidator {
  private static final int BATCH_SIZE = 1 << 14;
  private static final int MAXIMUM_BATCH_CHARACTER_COUNT = 1 << 22;
  private static final int SAMPLE_SIZE = 1000;
  private static final int MINIMUM_RANGE_SIZE = 256;
  private static final int MAXIMUM_ROW_COUNT = Roll.MAXIMUM_SIZE;

  /** An excluded row is validated only if its voter is on the issued roll. */
  private record SelectedRow(
      CsvReader.Row row, Optional<String> structureError, boolean isExcluded) {}

  private final VoterColumns columns;
  private final RowSelector selector;
  private final AssignmentKey key;
  private final Optional<IssuedRoll> issuedRoll;
  private final EnclosedRows enclosedRows;
  private final RowStructure structure;
  private final ExclusionCheck exclusionCheck;
  private final ImportReport report;
  private final ExternalSorter candidates;
  private final BatchPipeline<SelectedRow> pipeline = new BatchPipeline<>(this::validateBatch);
  private Optional<String> country;
  private @Nullable VoterParser parser;
  private int batchCharacterCount;
  private long rowCount;
  private long emptyCount;

  RowValidator(
      VoterColumns columns,
      RowSelector selector,
      ListOptions options,
      AssignmentKey key,
      Optional<IssuedRoll> issuedRoll,
      ImportReport report,
      ExternalSorter candidates) {
    this.columns = columns;
    this.selector = selector;
    country = options.country();
    this.key = key;
    this.issuedRoll = issuedRoll;
    enclosedRows = new EnclosedRows(columns, selector);
    structure =
        new RowStructure(columns, selector.getRequiredCellCount(), options.allowsShortRows());
    exclusionCheck = new ExclusionCheck(selector, columns, options.allowsShortRows(), report);
    this.report = report;
    this.candidates = candidates;
  }

  /**
   * Adds each selected row of {@code csv} either to the candidates or to the rejected rows. Sorts
   * them first, so that no sample of rows depends on the file's order.
   */
  void validateRows(CsvReader csv, Path temporaryDirectory, ProgressListener progress)
      throws IOException {
    try (pipeline;
        RowSorter sorter = new RowSorter(columns, temporaryDirectory, progress)) {
      csv.readRows(row -> splitRow(csv, row, sorter));
      sorter.drainRows(this::selectRow);
      sorter.drainRepeatedRows(this::selectRow);
      pipeline.submitBatch();
    }
    exclusionCheck.reportDeferredWarnings();
    for (CsvReader.Row row : csv.listTitleRows()) {
      if (resemblesVoter(row)) {
        report.addWarning(
            row.firstLineNumber(),
            "the line resembles a voter's row, but is skipped because it is above the header");
      }
    }
  }

  /** Returns the given country, or the one that the first batch implies. */
  Optional<String> getCountry() {
    return country;
  }

  long getRowCount() {
    return rowCount;
  }

  long getEmptyCount() {
    return emptyCount;
  }

  /** Reads the lines of {@code row} one by one if stray quotes have joined them. */
  private void splitRow(CsvReader csv, CsvReader.Row row, RowSorter sorter) throws IOException {
    if (enclosedRows.isCertain(row) && issuedRoll.flatMap(roll -> roll.findVoter(row)).isEmpty()) {
      for (CsvReader.Row line : csv.splitLines(row.lines(), row.firstLineNumber())) {
        addRow(line, sorter);
      }
      return;
    }
    if (enclosedRows.isPossible(row)) {
      report.addWarning(
          row.firstLineNumber(),
          "a quoted cell extends to line %s and may contain other voters' rows"
              .formatted(row.lastLineNumber()));
    }
    addRow(row, sorter);
  }

  private void addRow(CsvReader.Row row, RowSorter sorter) throws IOException {
    rowCount++;
    if (row.isEmpty()) {
      emptyCount++;
      return;
    }
    Constraints.requireRange("the row count", rowCount - emptyCount, 0, MAXIMUM_ROW_COUNT);
    sorter.addRow(row);
  }

  /**
   * A malformed row is never excluded, because its filtered cells may be those of other columns.
   */
  private void selectRow(CsvReader.Row row) throws IOException {
    if (issuedRoll.isEmpty()) {
      structure.requireSameColumnOrder(row);
    }
    Optional<String> structureError = structure.findError(row);
    if (structureError.isEmpty()) {
      exclusionCheck.observeRow(row);
    }
    boolean isExcluded = structureError.isEmpty() && !selector.selectRow(row);
    if (isExcluded && issuedRoll.flatMap(roll -> roll.findVoter(row)).isEmpty()) {
      if (issuedRoll.isEmpty()) {
        addExcludedRow(row);
      } else {
        issuedRoll.get().recordUnmatchedRow(row, /* isMalformed= */ false);
      }
      return;
    }
    int batchSize = pipeline.addElement(new SelectedRow(row, structureError, isExcluded));
    batchCharacterCount += countCharacters(row);
    if (batchSize == BATCH_SIZE || batchCharacterCount > MAXIMUM_BATCH_CHARACTER_COUNT) {
      pipeline.submitBatch();
      batchCharacterCount = 0;
    }
  }

  private void addExcludedRow(CsvReader.Row row) throws IOException {
    String id;
    try {
      id = VoterCells.parseId(columns.readCells(row, FieldName.of(VoterField.ID)));
    } catch (MalformedDataException _) {
      // No accepted row can have this id.
      return;
    }
    List<String> cells = selector.readFilteredCells(row);
    List<String> deathNotes = cells.stream().filter(DeathNotes::isContainedIn).toList();
    Voter voter =
        new Voter(
            id,
            VoterCells.joinUnchecked(columns.readNameCells(row)),
            List.of(VoterCells.joinUnchecked(deathNotes.isEmpty() ? cells : deathNotes)),
            "");
    candidates.addRecord(
        Candidate.encode(Candidate.Kind.EXCLUDED, voter, row.firstLineNumber(), key));
  }

  private boolean resemblesVoter(CsvReader.Row row) {
    try {
      return parser != null
          && selector.getRequiredCellCount() <= row.cells().size()
          && parser.parseRow(row).voter().id().matches("\\P{L}+|\\S*\\d\\S*");
    } catch (MalformedDataException _) {
      return false;
    }
  }

  private static int countCharacters(CsvReader.Row row) {
    return row.lines().stream().mapToInt(String::length).sum();
  }

  private void validateBatch(List<SelectedRow> batch) throws IOException {
    if (parser == null) {
      List<CsvReader.Row> rows = selectSample(batch);
      country = country.or(() -> CountryInference.inferCountry(columns, rows));
      parser = new VoterParser(columns, country, ListConventions.infer(columns, rows));
    }
    VoterParser batchParser = parser;
    IORunnable[] results = new IORunnable[batch.size()];
    Parallelism.forEachRange(
        results.length,
        MINIMUM_RANGE_SIZE,
        (from, to) -> {
          for (int index = from; index < to; index++) {
            results[index] = validateRow(batchParser, batch.get(index));
          }
        });
    for (IORunnable result : results) {
      result.run();
    }
  }

  /** Excluded rows come last, and only for ids without a selected row in {@code batch}. */
  private List<CsvReader.Row> selectSample(List<SelectedRow> batch) {
    List<CsvReader.Row> rows =
        batch.stream()
            .filter(selected -> selected.structureError().isEmpty() && !selected.isExcluded())
            .map(SelectedRow::row)
            .limit(SAMPLE_SIZE)
            .toList();
    Set<Hash> idHashes =
        rows.stream().map(row -> RowSorter.hashRow(columns, row)).collect(Collectors.toSet());
    Stream<CsvReader.Row> excludedRows =
        batch.stream()
            .filter(SelectedRow::isExcluded)
            .map(SelectedRow::row)
            .filter(row -> !idHashes.contains(RowSorter.hashRow(columns, row)));
    return Stream.concat(rows.stream(), excludedRows).limit(SAMPLE_SIZE).toList();
  }

  /** Thread-safe. Returns the action that records the result, which is not. */
  private IORunnable validateRow(VoterParser rowParser, SelectedRow selected) {
    CsvReader.Row row = selected.row();
    long lineNumber = row.firstLineNumber();
    Optional<Voter> issuedVoter = issuedRoll.flatMap(roll -> roll.findVoter(row));
    if (issuedRoll.isPresent() && issuedVoter.isEmpty()) {
      issuedRoll.get().recordUnmatchedRow(row, selected.structureError().isPresent());
    }
    try {
      if (selected.structureError().isPresent()) {
        throw new MalformedDataException("the row " + selected.structureError().get());
      }
      VoterParser.ParsedRow parsed = rowParser.parseRow(row);
      if (issuedRoll.isPresent() && issuedVoter.isEmpty()) {
        issuedRoll.get().recordValidUnmatchedRow(row);
        throw new MalformedDataException("the roll parts have no voter with this id and name");
      }
      return prepareCandidate(Candidate.Kind.VALID, parsed, issuedVoter, selected);
    } catch (MalformedDataException rejection) {
      String cause =
          rejection.getMessage()
              + (row.lastLineNumber() > lineNumber
                  ? " (the row extends to line " + row.lastLineNumber() + ")"
                  : "");
      if (issuedVoter.isEmpty()) {
        return () -> report.rejectRow(lineNumber, cause);
      }
      VoterParser.ParsedRow unchecked =
          new VoterParser.ParsedRow(
              rowParser.parseUnchecked(row, issuedVoter.get()),
              List.of(cause + "; the voter is on the issued roll, so proofread the envelope"));
      return prepareCandidate(
          selected.structureError().isPresent()
              ? Candidate.Kind.MALFORMED
              : Candidate.Kind.UNCHECKED,
          unchecked,
          issuedVoter,
          selected);
    }
  }

  private IORunnable prepareCandidate(
      Candidate.Kind kind,
      VoterParser.ParsedRow parsed,
      Optional<Voter> issuedVoter,
      SelectedRow selected) {
    long lineNumber = selected.row().firstLineNumber();
    List<String> warnings = selected.isExcluded() ? List.of() : parsed.warnings();
    byte[] candidate =
        issuedVoter.isPresent()
            ? Candidate.encodeIssued(
                selected.isExcluded() ? Candidate.Kind.EXCLUDED : kind,
                parsed.voter(),
                issuedVoter.get(),
                lineNumber,
                key)
            : Candidate.encode(kind, parsed.voter(), lineNumber, key);
    return () -> {
      candidates.addRecord(candidate);
      for (String warning : warnings) {
        report.addWarning(lineNumber, warning);
      }
    };
  }
}
