package org.mixvote.administration.voters;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for a voter list: each row below the header is accepted, rejected, excluded or empty.
 *
 * @param headerLineNumber 0 if the list has no header
 * @param excludedValues by header, the number of rows that each value excluded
 * @param country whose order an address without a country has, if it was given or inferred
 * @param firstFindings the start of the report, in words
 */
public record ImportSummary(
    int headerLineNumber,
    long rowCount,
    int acceptedCount,
    long rejectedCount,
    long excludedCount,
    long emptyCount,
    long warningCount,
    Map<String, Map<String, Long>> excludedValues,
    List<String> ignoredColumns,
    Map<String, Long> languages,
    @Nullable String country,
    List<List<String>> sampleEnvelopes,
    List<String> firstFindings) {
  public ImportSummary {
    if (rowCount != acceptedCount + rejectedCount + excludedCount + emptyCount) {
      throw new IllegalStateException(
          "rowCount %s is not the sum of %s accepted, %s rejected, %s excluded and %s empty rows"
              .formatted(rowCount, acceptedCount, rejectedCount, excludedCount, emptyCount));
    }
  }

  public String formatText(Path reportFile) {
    StringBuilder text =
        new StringBuilder(
            "%s rows%s: %s accepted, %s rejected, %s%s empty; %s warnings.\n"
                .formatted(
                    rowCount,
                    headerLineNumber == 0 ? "" : " below the header on line " + headerLineNumber,
                    acceptedCount,
                    rejectedCount,
                    excludedCount == 0 ? "" : excludedCount + " excluded, ",
                    emptyCount,
                    warningCount));
    excludedValues.forEach(
        (name, counts) ->
            text.append("Excluded by %s: %s\n".formatted(name, ValueCounts.formatCounts(counts))));
    if (!ignoredColumns.isEmpty()) {
      text.append("Ignored columns: %s\n".formatted(String.join(", ", ignoredColumns)));
    }
    if (!languages.isEmpty()) {
      text.append("Languages: %s\n".formatted(ValueCounts.formatCounts(languages)));
    }
    if (!sampleEnvelopes.isEmpty()) {
      text.append(
          "Sample envelopes, in the order of %s unless a row names its country (--country changes it):\n"
              .formatted(country == null ? "continental Europe" : country));
      sampleEnvelopes.forEach(
          lines -> text.append(String.join("\n", lines).indent(4)).append('\n'));
    }
    firstFindings.forEach(finding -> text.append("  ").append(finding).append('\n'));
    if (!firstFindings.isEmpty()) {
      text.append("%s lists every rejected row and warning.\n".formatted(reportFile));
    }
    return text.toString();
  }
}
