package org.mixvote.transport.admission;

import java.time.Duration;

/**
 * Limits on the connections of one listening socket.
 *
 * @param maximumCount open connections, unfinished handshakes included
 * @param maximumHandshakeCount unfinished TLS handshakes
 * @param maximumCountPerKey connections of one authenticated node key
 * @param idleTimeout time without a request in flight before a connection is closed; zero for none
 */
public record ConnectionLimits(
    int maximumCount, int maximumHandshakeCount, int maximumCountPerKey, Duration idleTimeout) {
  /** Netty accepts up to 16 sockets before it registers, and so can close, any of them. */
  private static final int MINIMUM_CLOSING_COUNT = 32;

  /** Returns the largest {@code maximumCount} that needs at most {@code descriptorCount}. */
  public static int computeMaximumCount(long descriptorCount) {
    return Math.clamp((descriptorCount - MINIMUM_CLOSING_COUNT) / 9 * 8, 0, Integer.MAX_VALUE);
  }

  /** Returns the idle timeout of a listener that is more than half full. */
  Duration computeShortIdleTimeout() {
    return idleTimeout.dividedBy(4);
  }

  /** Returns the limit on sockets, which includes evicted ones that are still closing. */
  public int countDescriptors() {
    return maximumCount + maximumCount / 8 + MINIMUM_CLOSING_COUNT;
  }
}
