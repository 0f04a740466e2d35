package org.mixvote.administration.voters;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.manifest.Roll;
import org.mixvote.math.Parallelism;

/** Validates and hashes rows on all cores, a batch at a time. */
final class RowValidator {
  private static final int BATCH_SIZE = 1 << 14;
  private static final int MAXIMUM_BATCH_CHARACTER_COUNT = 1 << 22;
  private static final int MINIMUM_RANGE_SIZE = 256;
  private static final int MAXIMUM_ROW_COUNT = Roll.MAXIMUM_SIZE;

  private final VoterColumns columns;
  private final RowSelector selector;
  private final AssignmentKey key;
  private final ImportReport report;
  private final ExternalSorter candidates;
  private final BatchPipeline<CsvReader.Row> pipeline = new BatchPipeline<>(this::validateBatch);
  private Optional<String> country;
  private @Nullable VoterParser parser;
  private int batchCharacterCount;
  private long rowCount;
  private long emptyCount;

  RowValidator(
      VoterColumns columns,
      RowSelector selector,
      Optional<String> country,
      AssignmentKey key,
      ImportReport report,
      ExternalSorter candidates) {
    this.columns = columns;
    this.selector = selector;
    this.country = country;
    this.key = key;
    this.report = report;
    this.candidates = candidates;
  }

  /** Adds each selected row of {@code csv} either to the candidates or to the rejected rows. */
  void validateRows(CsvReader csv) throws IOException {
    try (pipeline) {
      csv.readRows(this::addRow);
      pipeline.submitBatch();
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

  private void addRow(CsvReader.Row row) throws IOException {
    rowCount++;
    if (row.isEmpty()) {
      emptyCount++;
      return;
    }
    Constraints.requireRange("the row count", rowCount - emptyCount, 0, MAXIMUM_ROW_COUNT);
    if (!selector.selectRow(row)) {
      return;
    }
    int batchSize = pipeline.addElement(row);
    for (String cell : row.cells()) {
      batchCharacterCount += cell.length() + 1;
    }
    if (batchSize == BATCH_SIZE || batchCharacterCount > MAXIMUM_BATCH_CHARACTER_COUNT) {
      pipeline.submitBatch();
      batchCharacterCount = 0;
    }
  }

  private void validateBatch(List<CsvReader.Row> batch) throws IOException {
    if (parser == null) {
      country = country.or(() -> CountryInference.inferCountry(columns, batch));
      parser = new VoterParser(columns, country);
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

  /** Thread-safe. Returns the action that records the result, which is not. */
  private IORunnable validateRow(VoterParser rowParser, CsvReader.Row row) {
    long lineNumber = row.firstLineNumber();
    try {
      Optional<String> syntaxError = selector.findSyntaxError(row);
      if (syntaxError.isPresent()) {
        throw new MalformedDataException("the row " + syntaxError.get());
      }
      VoterParser.ParsedRow parsed = rowParser.parseRow(row);
      byte[] candidate = Candidate.encode(parsed.voter(), lineNumber, key);
      return () -> {
        candidates.addRecord(candidate);
        for (String warning : parsed.warnings()) {
          report.addWarning(lineNumber, warning);
        }
      };
    } catch (MalformedDataException rejection) {
      String cause =
          rejection.getMessage()
              + (row.lastLineNumber() > lineNumber
                  ? " (the row extends to line " + row.lastLineNumber() + ")"
                  : "");
      return () -> report.rejectRow(lineNumber, cause);
    }
  }
}
