package org.mixvote.administration.voters;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/** A CSV export of the electoral register. Reading it takes memory independent of its row count. */
public record VoterList(Path file, ListOptions options, ProgressListener progress) {
  static final String ENCODING_ADVICE = ", or name its encoding, as in --encoding windows-1252";

  /** 1 KiB for each voter of the largest roll. */
  static final long MAXIMUM_BYTE_COUNT = 64L << 30;

  /** Checks every row, and creates {@code reportFile}. */
  public ImportSummary checkRows(Path reportFile) throws IOException {
    return readRows(
        AssignmentKey.generate(), Optional.empty(), reportFile, OutputStream.nullOutputStream());
  }

  /**
   * Like {@link #checkRows}, and writes the accepted voters to a new {@link VoterStore} file. With
   * an {@code issued} assignment, accepts its voters and no others: see {@link IssuedRoll}.
   */
  public ImportSummary importRows(
      AssignmentKey key, Optional<Assignment> issued, Path reportFile, Path storeFile)
      throws IOException {
    AtomicReference<ImportSummary> summary = new AtomicReference<>();
    DurableFiles.createSecretFile(
        storeFile, store -> summary.set(readRows(key, issued, reportFile, store)));
    return requireNonNull(summary.get());
  }

  private ImportSummary readRows(
      AssignmentKey key, Optional<Assignment> issued, Path reportFile, OutputStream store)
      throws IOException {
    VoterStore.writeHeader(store);
    return TextFiles.parseFile(
        file,
        MAXIMUM_BYTE_COUNT,
        options.encoding(),
        ENCODING_ADVICE,
        progress,
        reader -> sortRows(openCsv(reader), key, issued, reportFile, store));
  }

  private CsvReader openCsv(Reader reader) throws IOException {
    if (!options.hasHeader()) {
      CsvReader csv = CsvReader.openWithoutHeader(reader);
      List<String> missingNames = VoterColumns.listMissingColumns(csv.getHeader().names(), options);
      if (!missingNames.isEmpty()) {
        throw new MalformedDataException(
            "has no column %s; --column FIELD=NUMBER selects one of the columns 1 to %s"
                .formatted(String.join(", ", missingNames), csv.getHeader().cellCount()));
      }
      return csv;
    }
    try {
      return CsvReader.open(reader, names -> VoterColumns.listMissingColumns(names, options));
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          exception.getMessage()
              + "; --column FIELD=HEADER selects a column, or FIELD=NUMBER with --no-header",
          exception);
    }
  }

  private ImportSummary sortRows(
      CsvReader csv,
      AssignmentKey key,
      Optional<Assignment> issued,
      Path reportFile,
      OutputStream store)
      throws IOException {
    VoterColumns columns = new VoterColumns(csv.getHeader(), options);
    RowSelector selector = new RowSelector(columns, options);
    VoterSample sample = new VoterSample();
    Path directory = requireNonNull(reportFile.toAbsolutePath().getParent());
    try (ImportReport report = new ImportReport(directory);
        ExternalSorter candidates = new ExternalSorter(directory, "comparing ids", progress);
        ExternalSorter voters = new ExternalSorter(directory, "numbering voters", progress)) {
      IOConsumer<Candidate> consumer =
          accepted -> {
            voters.addRecord(accepted.getOrderedRecord());
            sample.addVoter(accepted.getLineNumber(), accepted.decodeVoter());
          };
      Optional<IssuedRoll> roll =
          issued.map(assignment -> new IssuedRoll(assignment, key, columns));
      RowValidator validator =
          new RowValidator(columns, selector, options, key, roll, report, candidates);
      validator.validateRows(csv, directory, progress);
      int acceptedCount;
      if (roll.isPresent()) {
        acceptedCount =
            roll.get().filterCandidates(candidates, selector.hasUnusedStatus(), report, consumer);
      } else {
        selector.requireNoUnusedStatus();
        try (DuplicateFilter filter = new DuplicateFilter(directory, progress, report, consumer)) {
          acceptedCount = filter.filterCandidates(candidates);
        }
      }
      for (String warning : selector.listColumnWarnings()) {
        report.addWarning(csv.getHeader().lineNumber(), warning);
      }
      voters.drainRecords(
          record -> RecordFile.writeRecord(store, Candidate.extractStoredRecord(record)));
      return new ImportSummary(
          csv.getHeader().lineNumber(),
          validator.getRowCount(),
          acceptedCount,
          report.getRejectedCount(),
          selector.getExcludedCount()
              - roll.map(IssuedRoll::getOverriddenExclusionCount).orElse(0L),
          validator.getEmptyCount(),
          report.getWarningCount(),
          selector.countExcludedValues(),
          selector.listUnusedNames(),
          sample.countLanguages(),
          validator.getCountry().orElse(null),
          sample.listEnvelopes(),
          report.writeFile(reportFile));
    }
  }
}
