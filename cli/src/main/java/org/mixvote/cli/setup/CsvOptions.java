package org.mixvote.cli.setup;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** How a spreadsheet was saved. */
final class CsvOptions {
  @Option(
      names = "--no-header",
      description = "The list has no header: each HEADER is a column number, from 1.")
  boolean hasNoHeader;

  @Option(
      names = "--allow-short-rows",
      description =
          "The export omits empty cells at the end of a row. A missing or unquoted separator can then go unnoticed.")
  boolean allowsShortRows;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The list's encoding, such as windows-1252.")
  Charset encoding = StandardCharsets.UTF_8;
}
