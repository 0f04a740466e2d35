package org.mixvote.transport.http;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.DecodeException;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** An error response, {@code {"error": CODE, "message": TEXT}}, on the server or the client. */
public final class HttpStatusException extends RuntimeException {
  /** The value of {@code Retry-After} in every response with status 429 or 503. */
  public static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  private final int statusCode;
  private final String errorCode;
  private final Map<String, String> details;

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
  static HttpStatusException fromResponse(int statusCode, Buffer body) {
    Map<String, String> members = parseStringMembers(body);
    String errorCode = Objects.requireNonNullElse(members.remove("error"), "http_error");
    String message =
        Objects.requireNonNullElse(members.remove("message"), "HTTP status " + statusCode);
    return new HttpStatusException(
        statusCode, removeControlCharacters(errorCode), removeControlCharacters(message), members);
  }

  static HttpStatusException fromRedirect(int statusCode, String location) {
    return new HttpStatusException(
        statusCode,
        "http_error",
        "HTTP status %s redirects to %s".formatted(statusCode, removeControlCharacters(location)));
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
    return statusCode == 429 || statusCode == 503 ? Optional.of(RETRY_AFTER) : Optional.empty();
  }

  public Response toResponse() {
    JsonObject body = new JsonObject().put("error", errorCode).put("message", getMessage());
    details.forEach(body::put);
    Response response = Response.of(statusCode, Response.JSON_TYPE, body.toBuffer().getBytes());
    return getRetryAfter()
        .map(delay -> response.withHeader("retry-after", Long.toString(delay.toSeconds())))
        .orElse(response);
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
