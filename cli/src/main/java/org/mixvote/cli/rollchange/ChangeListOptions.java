package org.mixvote.cli.rollchange;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.rollchange.ChangeKind;
import org.mixvote.administration.rollchange.ChangeList;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.setup.RegisterIdListOptions;
import org.mixvote.cli.setup.RegistrarDirectoryOption;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A spreadsheet of changes, the registrar that reads it, and the report on its rows. */
final class ChangeListOptions {
  @Parameters(
      index = "0",
      paramLabel = "LIST",
      description = "A CSV file with a register id and a 'change' in each row.")
  Path listFile;

  @Option(
      names = "--change",
      paramLabel = "KIND",
      description =
          "For rows without one: reissue, or a revocation for the reason paper or ineligible.")
  @Nullable ChangeKind defaultKind;

  @Mixin RegisterIdListOptions ids;
  @Mixin RegistrarDirectoryOption data;

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "The private CSV file to create, with the outcome of every row.")
  Path reportFile;

  @Option(names = "--separator", description = "For the report: comma or semicolon.")
  SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

  ChangeList readList(OutputOptions output) throws IOException {
    output.printProgress("Looking up the ids of " + listFile);
    return ChangeList.read(
        ids.createList(listFile),
        Optional.ofNullable(defaultKind),
        RegistrarDirectory.openVoters(data.getDirectory()));
  }

  ChangeList rejectRepeatedReissues(ChangeList list) throws IOException {
    return list.rejectRepeatedReissues(RegistrarDirectory.openReissueHistory(data.getDirectory()));
  }

  /** Writes the report, and prints its counts before {@code nextStep}. */
  void reportRows(ChangeList list, OutputOptions output, String nextStep) throws IOException {
    writeReport(list);
    OutcomeCounts counts =
        OutcomeCounts.of(list.rows().stream().map(ChangeList.Row::outcome).toList());
    output.printResult(
        Map.of("row_count", list.rows().size(), "outcomes", counts.toJsonValue()),
        "%sEvery row is in %s, which is personal data.\n%s"
            .formatted(counts.formatText(), reportFile, nextStep));
  }

  void writeReport(ChangeList list) throws IOException {
    list.writeReport(reportFile, separator);
  }
}
