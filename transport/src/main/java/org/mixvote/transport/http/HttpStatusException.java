package org.mixvote.transport.http;

import io.netty.handler.codec.DateFormatter;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.DecodeException;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An error response, {@code {"error": CODE, "message": TEXT}}, on the server or the client. */
public final class HttpStatusException extends RuntimeException {
  /** The value of {@code Retry-After} in every response with status 429 or 503. */
  public static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  private static final Pattern SECONDS_PATTERN = Pattern.compile("[0-9]{1,12}");

  private final int statusCode;
  private final String errorCode;
  private final Map<String, String> details;
  private @Nullable Duration requestedDelay;
  private @Nullable String location;

  public HttpStatusException(int statusCode, String errorCode, String message) {
    this(statusCode, errorCode, message, Map.of());
  }

  /** Creates an error whose JSON object also has the members in {@code details}. */
  public HttpStatusException(
      int statusCode, String errorCode, String message, Map<String, String> details) {
    // No stack trace: a refusal must stay cheap under overload.
    super(message, null, false, false);
    this.statusCode = statusCode;
    this.errorCode = errorCode;
    this.details = Map.copyOf(details);
  }

  /** Parses an error response. A body in another format yields the code {@code http_error}. */
  static HttpStatusException fromResponse(int statusCode, MultiMap headers, Buffer body) {
    Map<String, String> members = parseStringMembers(body);
    String errorCode = Objects.requireNonNullElse(members.remove("error"), "http_error");
    String location = statusCode / 100 == 3 ? headers.get("location") : null;
    String message =
        Objects.requireNonNullElse(
            members.remove("message"),
            "HTTP status " + statusCode + (location == null ? "" : " redirects to " + location));
    HttpStatusException exception =
        new HttpStatusException(
            statusCode,
            removeControlCharacters(errorCode),
            removeControlCharacters(message),
            members);
    exception.location = location;
    exception.requestedDelay = parseRetryAfter(headers);
    return exception;
  }

  HttpStatusException withRequestedDelay(Duration delay) {
    HttpStatusException copy =
        new HttpStatusException(statusCode, errorCode, String.valueOf(getMessage()), details);
    copy.requestedDelay = delay;
    return copy;
  }

  /** Returns the unresolved target of a redirect. */
  Optional<String> getLocation() {
    return Optional.ofNullable(location);
  }

  /** Returns the response's {@code Retry-After}, which an untrusted server may make arbitrary. */
  Optional<Duration> getRequestedDelay() {
    return Optional.ofNullable(requestedDelay);
  }

  public int getStatusCode() {
    return statusCode;
  }

  public String getErrorCode() {
    return errorCode;
  }

  public Optional<String> getDetail(String name) {
    return Optional.ofNullable(details.get(name));
  }

  /** Returns how long a client should wait, if the server is overloaded or unavailable. */
  public Optional<Duration> getRetryAfter() {
    return statusCode == 429 || statusCode == 503
        ? Optional.of(
            getRequestedDelay()
                .filter(delay -> delay.compareTo(RETRY_AFTER) > 0)
                .orElse(RETRY_AFTER))
        : Optional.empty();
  }

  public Response toResponse() {
    JsonObject body = new JsonObject().put("error", errorCode).put("message", getMessage());
    details.forEach(body::put);
    Response response = Response.of(statusCode, Response.JSON_TYPE, body.toBuffer().getBytes());
    return getRetryAfter()
        .map(_ -> response.withHeader("retry-after", Long.toString(RETRY_AFTER.toSeconds())))
        .orElse(response);
  }

  /** The header holds seconds, or a date on the server's clock. */
  private static @Nullable Duration parseRetryAfter(MultiMap headers) {
    String value = Objects.requireNonNullElse(headers.get("retry-after"), "").strip();
    if (SECONDS_PATTERN.matcher(value).matches()) {
      return Duration.ofSeconds(Long.parseLong(value));
    }
    return parseDate(value)
        .map(time -> Duration.between(parseDate(headers.get("date")).orElseGet(Instant::now), time))
        .orElse(null);
  }

  private static Optional<Instant> parseDate(@Nullable String value) {
    return Optional.ofNullable(value).map(DateFormatter::parseHttpDate).map(Date::toInstant);
  }

  private static Map<String, String> parseStringMembers(Buffer body) {
    try {
      return new JsonObject(body)
          .stream()
              .filter(member -> member.getValue() instanceof String)
              .collect(
                  HashMap::new,
                  (members, member) -> members.put(member.getKey(), (String) member.getValue()),
                  HashMap::putAll);
    } catch (DecodeException | ClassCastException exception) {
      return new HashMap<>();
    }
  }

  /** Keeps a server's text from controlling the terminal that displays it. */
  private static String removeControlCharacters(String text) {
    return text.chars().anyMatch(Character::isISOControl) ? text.replaceAll("\\p{Cc}", " ") : text;
  }
}
