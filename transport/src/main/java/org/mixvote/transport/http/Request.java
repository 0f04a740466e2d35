package org.mixvote.transport.http;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.transport.admission.ClientId;

/** A request whose body has been read completely. Usable from any thread. */
public final class Request {
  private final Map<String, String> pathParameters;
  private final Map<String, String> queryParameters = new HashMap<>();
  private final MultiMap headers;
  private final byte[] body;
  private final ClientId client;
  private final @Nullable SSLSession tlsSession;
  private volatile boolean isAbandoned;

  Request(
      HttpServerRequest request, ClientId client, Map<String, String> pathParameters, byte[] body) {
    this.pathParameters = pathParameters;
    this.headers = request.headers();
    this.body = body;
    this.client = client;
    this.tlsSession = request.sslSession();
    try {
      request.params().forEach(queryParameters::putIfAbsent);
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("the query has an invalid percent-encoding", exception);
    }
  }

  /** Returns the path segment that matched {@code :name} or {@code *name}, not percent-decoded. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  /** Returns a non-negative decimal path parameter, or throws {@link MalformedDataException}. */
  public long getLongPathParameter(String name) {
    return parseLong(name, getPathParameter(name));
  }

  public Optional<String> getQueryParameter(String name) {
    return Optional.ofNullable(queryParameters.get(name));
  }

  /** Returns a non-negative decimal query parameter, or throws {@link MalformedDataException}. */
  public long getLongQueryParameter(String name, long defaultValue) {
    String value = queryParameters.get(name);
    return value == null ? defaultValue : parseLong(name, value);
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  public byte[] getBody() {
    return body;
  }

  /** Returns the node key on a node listener, and otherwise the client's address. */
  public ClientId getClientId() {
    return client;
  }

  public Optional<SSLSession> getTlsSession() {
    return Optional.ofNullable(tlsSession);
  }

  /**
   * Throws an error with status 503 if the client has left, so that no more work is done for it.
   */
  void requireWaitingClient() {
    if (isAbandoned) {
      throw new HttpStatusException(503, "overloaded", "the client left before the request's turn");
    }
  }

  void markAbandoned() {
    isAbandoned = true;
  }

  private static long parseLong(String name, String value) {
    if (value.isEmpty()
        || value.length() > 18
        || !value.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      throw new MalformedDataException(
          "parameter %s is \"%s\", expected 1 to 18 decimal digits".formatted(name, value));
    }
    return Long.parseLong(value);
  }
}
