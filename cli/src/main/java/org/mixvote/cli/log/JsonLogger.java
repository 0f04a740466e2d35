package org.mixvote.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.json.Json;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Writes each event of level INFO or higher as one JSON object on one line. */
final class JsonLogger extends LegacyAbstractLogger {
  /** {@code template} is the same for all events of one kind, and {@code arguments} fill it. */
  private record Event(
      String time,
      Level level,
      String logger,
      String thread,
      String message,
      String template,
      List<String> arguments,
      @Nullable String exception) {}

  private final transient Consumer<String> lineWriter;

  JsonLogger(String name, Consumer<String> lineWriter) {
    this.name = name;
    this.lineWriter = lineWriter;
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public boolean isInfoEnabled() {
    // A client can make Netty log one such line for each frame that it sends.
    return !name.startsWith("io.netty.");
  }

  @Override
  public boolean isWarnEnabled() {
    return true;
  }

  @Override
  public boolean isErrorEnabled() {
    return true;
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return JsonLogger.class.getName();
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String template,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    Event event =
        new Event(
            Instant.now().toString(),
            level,
            name,
            Thread.currentThread().getName(),
            MessageFormatter.basicArrayFormat(template, arguments),
            template,
            arguments == null ? List.of() : Arrays.stream(arguments).map(String::valueOf).toList(),
            failure == null ? null : formatStackTrace(failure));
    lineWriter.accept(new String(Json.encode(event), UTF_8));
  }

  private static String formatStackTrace(Throwable failure) {
    StringWriter text = new StringWriter();
    failure.printStackTrace(new PrintWriter(text));
    return text.toString();
  }
}
