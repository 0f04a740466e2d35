package org.mixvote.cli.export;

import java.time.ZoneId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.result.CertifiedResult;
import org.mixvote.cli.TallyText;
import picocli.CommandLine.Option;

/** The format of an exported result. */
final class CertificateOptions {
  @Option(names = "--separator", description = "For the CSV file: comma or semicolon.")
  SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

  @Option(
      names = "--time-zone",
      paramLabel = "REGION",
      description =
          "For the certificates' times, such as Europe/Zurich. By default they have the manifest's UTC offsets.")
  @Nullable ZoneId zone;

  Optional<ZoneId> findZone() {
    return Optional.ofNullable(zone);
  }

  /** Returns the totals, or why there are none. */
  static String describeResult(CertifiedResult result) {
    if (!result.getNamedTallies().isEmpty()) {
      return TallyText.formatTally(result.getNamedTallies());
    }
    return result.isCancelled()
        ? "There is no result: the election was cancelled, and no ballot was decrypted.\n"
        : "There is no result: too few ballots were cast, and none was decrypted.\n";
  }
}
