package org.mixvote.transport.http;

import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds the error for a request line or headers that are too large or cannot be parsed. */
final class RequestHeadValidator {
  static final int MAXIMUM_LINE_BYTE_COUNT = 4096;
  static final int MAXIMUM_HEADER_BYTE_COUNT = 8192;

  /** The limit that HTTP/2 announces. Netty refuses a larger header list, without a body. */
  static final int MAXIMUM_DECODED_BYTE_COUNT = 32_768;

  private RequestHeadValidator() {}

  static Optional<HttpStatusException> findError(HttpServerRequest request) {
    Throwable failure = request.decoderResult().cause();
    if (failure instanceof TooLongHttpLineException
        || Objects.requireNonNullElse(request.uri(), "").length() > MAXIMUM_LINE_BYTE_COUNT) {
      return Optional.of(
          new HttpStatusException(
              414,
              "uri_too_long",
              "the request line exceeds " + MAXIMUM_LINE_BYTE_COUNT + " bytes"));
    }
    if (failure instanceof TooLongHttpHeaderException
        || countHeaderBytes(request) > MAXIMUM_HEADER_BYTE_COUNT) {
      return Optional.of(
          new HttpStatusException(
              431,
              "headers_too_large",
              "the headers exceed " + MAXIMUM_HEADER_BYTE_COUNT + " bytes"));
    }
    return Optional.ofNullable(failure)
        .map(
            cause ->
                new HttpStatusException(
                    400, "malformed", "the request is not valid HTTP: " + cause.getMessage()));
  }

  private static int countHeaderBytes(HttpServerRequest request) {
    int byteCount = 0;
    for (Map.Entry<String, String> header : request.headers()) {
      byteCount += header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }
}
