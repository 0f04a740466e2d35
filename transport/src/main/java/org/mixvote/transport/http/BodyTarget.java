package org.mixvote.transport.http;

import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the body of a successful response goes, and its size limit.
 *
 * @param stream is written on the event loop; without one, the {@link Response} holds the body
 */
record BodyTarget(long maximumByteCount, @Nullable OutputStream stream) {
  static BodyTarget ofArray(int maximumByteCount) {
    return new BodyTarget(maximumByteCount, null);
  }
}
