package org.mixvote.transport.http;

import java.time.Duration;

/**
 * The timeout of a bulk transfer. A fixed one would fail every attempt on a slow link, so each KiB
 * extends it by a second, for as long as the transfer makes progress.
 */
public final class TransferDeadline {
  private static final long NANOS_PER_BYTE = Math.ceilDiv(Duration.ofSeconds(1).toNanos(), 1024);

  /** Seven copies of the largest chunk take this long at 200 kbit/s. */
  private static final long MAXIMUM_EXTENSION_NANOS = Duration.ofMinutes(5).toNanos();

  private TransferDeadline() {}

  /** Returns the longest duration of a transfer of {@code byteCount} bytes. */
  public static Duration extendTimeout(Duration timeout, long byteCount) {
    return timeout.plusNanos(Math.min(byteCount * NANOS_PER_BYTE, MAXIMUM_EXTENSION_NANOS));
  }

  /**
   * Returns the time until a transfer expires that has run for {@code elapsedNanos}, the last
   * {@code idleNanos} of them without progress.
   */
  static long computeRemainingNanos(
      Duration timeout, long byteCount, long elapsedNanos, long idleNanos) {
    return Math.min(
        extendTimeout(timeout, byteCount).toNanos() - elapsedNanos,
        timeout.toNanos() - Math.min(idleNanos, elapsedNanos));
  }
}
