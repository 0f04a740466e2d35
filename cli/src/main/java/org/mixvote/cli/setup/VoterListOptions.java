package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.voters.FieldName;
import org.mixvote.administration.voters.ImportReport;
import org.mixvote.administration.voters.ImportSummary;
import org.mixvote.administration.voters.IsoCodes;
import org.mixvote.administration.voters.ListOptions;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.common.MalformedDataException;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A voter list, and how to read it. */
final class VoterListOptions {
  @Parameters(paramLabel = "VOTER_LIST", description = "The electoral register, as CSV.")
  Path listFile;

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description =
          "The CSV file for each rejected row and warning. An earlier report is replaced.")
  Path reportFile;

  @Option(
      names = "--column",
      paramLabel = "FIELD=HEADER",
      description =
          "The column of a field, as in id=AHV-Nr. Repeat it to join columns in order. FIELD= leaves the field unused.")
  @Nullable List<String> columns;

  @Option(
      names = "--where",
      paramLabel = "HEADER=VALUE",
      description = "Keep only the rows that have one of the given values in each named column.")
  @Nullable List<String> filters;

  @Option(
      names = "--ignore-column",
      paramLabel = "HEADER",
      description = "A column that gives no field and does not decide who may vote.")
  @Nullable List<String> ignoredColumns;

  @Mixin CsvOptions csv;

  @Option(
      names = "--country",
      paramLabel = "CODE",
      description =
          "The country of addresses that name none, such as US. By default it is inferred.")
  @Nullable String country;

  @Option(
      names = "--expect-rejected",
      paramLabel = "COUNT",
      description = "Go on without exactly this many rejected rows, after reading the report.")
  long expectedRejectedCount;

  VoterList getVoterList(OutputOptions output) {
    Map<FieldName, List<String>> headersByField = groupPairs("--column", columns, FieldName::parse);
    headersByField.values().forEach(headers -> headers.removeIf(String::isEmpty));
    return new VoterList(
        listFile,
        new ListOptions(
            headersByField,
            groupPairs("--where", filters, header -> header),
            Objects.requireNonNullElse(ignoredColumns, List.of()),
            csv.encoding,
            !csv.hasNoHeader,
            csv.allowsShortRows,
            Optional.ofNullable(country).map(VoterListOptions::parseCountry)),
        new Progress(output::printProgress)::reportCount);
  }

  private static String parseCountry(String text) {
    return IsoCodes.findCountry(text)
        .orElseThrow(
            () ->
                new UsageException(
                    "--country is \"%s\", expected a code such as US".formatted(text)));
  }

  /** Groups the values of KEY=VALUE arguments by key, in their order. */
  private static <K> Map<K, List<String>> groupPairs(
      String optionName, @Nullable List<String> pairs, Function<String, K> keyParser) {
    Map<K, List<String>> valuesByKey = new LinkedHashMap<>();
    for (String pair : Objects.requireNonNullElse(pairs, List.<String>of())) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2) {
        throw new UsageException(
            "%s is \"%s\", expected an equals sign".formatted(optionName, pair));
      }
      try {
        valuesByKey
            .computeIfAbsent(keyParser.apply(parts[0]), _ -> new ArrayList<>())
            .add(parts[1]);
      } catch (MalformedDataException exception) {
        throw new UsageException(optionName + ": " + exception.getMessage());
      }
    }
    return valuesByKey;
  }

  /** Replaces an earlier report, and refuses any other existing file. */
  void prepareReportFile() throws IOException {
    ImportReport.deleteEarlierReport(reportFile);
    OutputFiles.prepareNewFiles(reportFile);
  }

  Optional<String> findRejectionError(ImportSummary summary) {
    if (summary.acceptedCount() == 0) {
      return Optional.of(listFile + ": no row is accepted");
    }
    return summary.rejectedCount() == expectedRejectedCount
        ? Optional.empty()
        : Optional.of(
            "%s: the rejected row count is %s, expected %s; correct the list, or pass --expect-rejected %s"
                .formatted(
                    listFile,
                    summary.rejectedCount(),
                    expectedRejectedCount,
                    summary.rejectedCount()));
  }
}
