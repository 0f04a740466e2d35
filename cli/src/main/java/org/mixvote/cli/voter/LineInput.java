package org.mixvote.cli.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.Terminals;

/** The source of a voter's lines: a terminal, or standard input. */
interface LineInput {
  static LineInput openSystemInput() {
    return Terminals.findTerminal()
        .<LineInput>map(Terminal::new)
        .orElseGet(() -> RedirectedTerminal.wrapInput(new StandardInput()));
  }

  /** Tells whether a person can answer a further prompt. */
  boolean isInteractive();

  /** Returns null at the end of the input. */
  @Nullable String readLine(String prompt, boolean isSecret) throws IOException;

  record Terminal(Console console) implements LineInput {
    @Override
    public boolean isInteractive() {
      return true;
    }

    @Override
    public @Nullable String readLine(String prompt, boolean isSecret) {
      if (!isSecret) {
        return console.readLine(Locale.ROOT, "%s: ", prompt);
      }
      char[] secret = console.readPassword(Locale.ROOT, "%s: ", prompt);
      return secret == null ? null : new String(secret);
    }
  }

  final class StandardInput implements LineInput {
    private final BufferedReader reader =
        new BufferedReader(new InputStreamReader(System.in, UTF_8));

    @Override
    public boolean isInteractive() {
      return false;
    }

    @Override
    public @Nullable String readLine(String prompt, boolean isSecret) throws IOException {
      System.err.println(prompt + ":");
      return reader.readLine();
    }
  }
}
