package org.mixvote.cli.setup;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.voters.RegisterIdList;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to read a spreadsheet of register ids. */
public final class RegisterIdListOptions {
  @Option(
      names = "--id-column",
      paramLabel = "HEADER",
      description = "The column of the register id. Repeat it to join columns, as in the import.")
  @Nullable List<String> idColumns;

  @Mixin CsvOptions csv;

  public RegisterIdList createList(Path file) {
    return new RegisterIdList(
        file,
        Objects.requireNonNullElse(idColumns, List.of()),
        csv.encoding,
        !csv.hasNoHeader,
        csv.allowsShortRows);
  }
}
