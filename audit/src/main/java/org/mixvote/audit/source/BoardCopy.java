package org.mixvote.audit.source;

import java.io.IOException;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.ForkException;

/** One untrusted copy of a board's resources: a directory, a mirror or a replica. Thread-safe. */
public interface BoardCopy {
  /** Decodes and authenticates a resource. */
  @FunctionalInterface
  interface Decoder<T> {
    T decodeResource(byte[] bytes) throws IOException;
  }

  /** Returns the file name or URL of {@code path}. */
  String getLocation(String path);

  /** Returns the content at {@code path}, or throws an exception that names its location. */
  byte[] readBytes(String path, int maximumByteCount) throws IOException;

  /** Tells whether this copy omits the blobs by design. */
  default boolean isLogOnly() {
    return false;
  }

  /** Releases the connections or files of this copy. */
  default void close() {}

  default <T> T readResource(String path, int maximumByteCount, Decoder<T> decoder)
      throws IOException {
    return decodeResource(path, readBytes(path, maximumByteCount), decoder);
  }

  /**
   * Applies {@code decoder}. Invalid content is an I/O failure of this copy, unless it proves a
   * fork.
   */
  default <T> T decodeResource(String path, byte[] bytes, Decoder<T> decoder) throws IOException {
    try {
      return decoder.decodeResource(bytes);
    } catch (ForkException exception) {
      throw exception;
    } catch (IOException | MalformedDataException | VerificationException exception) {
      String ruleName =
          exception instanceof VerificationException failure
              ? failure.getCheckName()
              : getContentRule(path);
      throw new ResourceException(
          ruleName, getLocation(path) + ": " + exception.getMessage(), exception);
    }
  }

  private static String getContentRule(String path) {
    if (path.startsWith("blob/")) {
      return path.endsWith("/descriptor") ? "blob.descriptor" : "blob.chunk";
    }
    return switch (path) {
      case BoardPaths.MANIFEST -> "manifest.content";
      case BoardPaths.CHECKPOINT -> "checkpoint.encoding";
      default -> path.startsWith("tile/entries/") ? "log.bundle" : "log.tile";
    };
  }
}
