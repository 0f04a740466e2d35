package org.mixvote.transport.http;

import java.io.IOException;

/** A request that got no complete response. */
final class RequestFailedException extends IOException {
  RequestFailedException(String message, Throwable cause) {
    super(message, cause);
  }
}
