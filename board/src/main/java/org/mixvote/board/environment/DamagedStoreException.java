package org.mixvote.board.environment;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Stored data is missing, or does not match its checksum or hash. */
public final class DamagedStoreException extends UncheckedIOException {
  public DamagedStoreException(String message) {
    this(new IOException(message));
  }

  public DamagedStoreException(String message, Throwable cause) {
    this(new IOException(message + ": " + cause.getMessage(), cause));
  }

  /** Callers rethrow {@code cause}, so it carries the whole message. */
  public DamagedStoreException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
