package org.mixvote.cli.export;

import picocli.CommandLine.Command;

/** Groups the conversions of an archive into other tools' formats. */
@Command(
    name = "export",
    description = "Export the result, a deposit for a court, or the shuffles for another verifier.",
    subcommands = {
      ExportResultCommand.class,
      ExportDepositCommand.class,
      ExportVerificatumCommand.class,
      ExportOwnShuffleCommand.class
    })
public final class ExportCommand {}
