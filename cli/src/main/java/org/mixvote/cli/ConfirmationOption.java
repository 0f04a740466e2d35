package org.mixvote.cli;

import java.io.Console;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The question that precedes a signature. */
public final class ConfirmationOption {
  @Option(
      names = "--yes",
      description = "Sign without asking, after reading the output of 'show' or 'check'.")
  boolean isConfirmed;

  /** Prints {@code text}, and throws unless the user agrees to it. */
  public void requireConfirmation(String text, OutputOptions output) throws IOException {
    output.printProgress(text.stripTrailing());
    if (isConfirmed) {
      return;
    }
    Console console =
        Terminals.findTerminal()
            .orElseThrow(
                () ->
                    new UsageException(
                        "there is no terminal on which to confirm; pass --yes to sign the text above"));
    if (!String.valueOf(console.readLine(Locale.ROOT, "Type yes to sign: "))
        .strip()
        .equalsIgnoreCase("yes")) {
      throw new IOException("the answer was not yes, so nothing is signed");
    }
  }
}
