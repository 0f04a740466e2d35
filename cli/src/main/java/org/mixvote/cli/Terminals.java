package org.mixvote.cli;

import java.io.Console;
import java.util.Optional;

/** Finds the terminal of a command that a person runs. */
public final class Terminals {
  private Terminals() {}

  /** Returns nothing if standard input or standard output is redirected. */
  public static Optional<Console> findTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal);
  }
}
