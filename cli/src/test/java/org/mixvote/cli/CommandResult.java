package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.mixvote.election.json.Json;

/** The outcome of a command that ran in this process. */
record CommandResult(int exitStatus, String output, String errors) {
  /** Precedes every test election, so that no result depends on today's date. */
  static final Clock FIXED_CLOCK =
      Clock.fixed(Instant.parse("2026-01-01T00:00:00Z"), ZoneOffset.UTC);

  /** Runs the words of {@code template}, with each word "?" replaced by the next value. */
  static CommandResult runCommand(String template, Object... values) {
    return runCommand(FIXED_CLOCK, template, values);
  }

  static CommandResult runCommand(Clock clock, String template, Object... values) {
    Iterator<Object> remainingValues = List.of(values).iterator();
    String[] arguments =
        Arrays.stream(template.split(" ", -1))
            .map(word -> word.equals("?") ? remainingValues.next().toString() : word)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitStatus =
        Main.createCommandLine(clock, arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new CommandResult(exitStatus, output.toString(), errors.toString());
  }

  CommandResult assertSuccess() {
    assertThat(exitStatus).as("%s", this).isZero();
    return this;
  }

  CommandResult assertFailure(int expectedStatus, String... expectedTexts) {
    assertThat(exitStatus).as("%s", this).isEqualTo(expectedStatus);
    assertThat(errors + output).contains(expectedTexts).doesNotContain("\tat ");
    return this;
  }

  JsonNode parseJson() {
    return Json.decode(output.getBytes(UTF_8), JsonNode.class);
  }

  String getText(String key) {
    return parseJson().required(key).asText();
  }
}
