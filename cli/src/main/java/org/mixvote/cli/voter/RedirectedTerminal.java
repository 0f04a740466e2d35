package org.mixvote.cli.voter;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import org.jspecify.annotations.Nullable;

/**
 * A terminal on standard input while standard output is redirected, for which the JDK has no
 * console.
 */
record RedirectedTerminal(LineInput lines) implements LineInput {
  /** Returns {@code standardInput} itself unless it is a terminal. */
  static LineInput wrapInput(LineInput standardInput) {
    if (!runStty("-g")) {
      return standardInput;
    }
    return new RedirectedTerminal(standardInput);
  }

  @Override
  public boolean isInteractive() {
    return true;
  }

  @Override
  public @Nullable String readLine(String prompt, boolean isSecret) throws IOException {
    if (!isSecret) {
      return lines.readLine(prompt, isSecret);
    }
    Thread restorer = new Thread(() -> runStty("echo"));
    Runtime.getRuntime().addShutdownHook(restorer);
    try {
      if (!runStty("-echo")) {
        throw new IOException("cannot turn off the terminal's echo");
      }
      return lines.readLine(prompt, isSecret);
    } finally {
      runStty("echo");
      Runtime.getRuntime().removeShutdownHook(restorer);
    }
  }

  /** Returns whether {@code stty} exists and succeeds on standard input. */
  private static boolean runStty(String argument) {
    try {
      return new ProcessBuilder("stty", argument)
              .redirectInput(Redirect.INHERIT)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException _) {
      return false;
    }
  }
}
