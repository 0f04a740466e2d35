package org.mixvote.transport.http;

import java.io.IOException;

/** The cause of a failed request whose successful response exceeds the caller's limit. */
public final class ResponseSizeException extends IOException {
  ResponseSizeException(String message) {
    super(message);
  }
}
