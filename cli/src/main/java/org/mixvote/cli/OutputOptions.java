package org.mixvote.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import org.mixvote.election.json.LowerCaseEnumModule;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a command's result to standard output and its progress to standard error. */
public final class OutputOptions {
  static final String JSON_OPTION = "--json";

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = JSON_OPTION, description = "Print the result as one JSON object.")
  boolean json;

  /** Prints {@code jsonValue} if {@code --json} was given, and {@code text} otherwise. */
  public void printResult(Object jsonValue, String text) {
    command
        .commandLine()
        .getOut()
        .println(json ? formatJson(jsonValue) : removeControlCharacters(text.stripTrailing()));
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(removeControlCharacters(message));
  }

  /** Keeps text from servers and files from acting as commands to the terminal. */
  private static String removeControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n]]", " ");
  }

  /** Formats a record or map with snake_case keys, in ASCII so that no locale can alter it. */
  public static String formatJson(Object value) {
    try {
      return JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .addModule(new LowerCaseEnumModule())
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .build()
          .writeValueAsString(value);
    } catch (JsonProcessingException exception) {
      throw new IllegalStateException("cannot serialize " + value.getClass(), exception);
    }
  }
}
