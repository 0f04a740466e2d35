package org.mixvote.node.preflight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.transport.Futures;

/**
 * Judges the local clock against the replicas' or, while too few answer, by its synchronization.
 */
final class ClockCheck {
  private static final String REMEDY =
      "synchronize the clock with NTP, for example 'timedatectl set-ntp true'";
  private static final long COMMAND_TIMEOUT_SECONDS = 5;

  private ClockCheck() {}

  /**
   * Judges {@code offsetMs}, by which this clock is ahead of the median of the replicas' clocks.
   */
  static Finding checkOffset(long offsetMs, Timeouts timeouts) {
    long errorMs = Math.abs(offsetMs);
    return new Finding(
        "clock",
        Verdict.of(errorMs > timeouts.clockSkewMs(), errorMs > timeouts.clockSkewMs() / 4),
        "%s ms %s the replicas' median; the election allows a skew of %s ms"
            .formatted(errorMs, offsetMs < 0 ? "behind" : "ahead of", timeouts.clockSkewMs()),
        REMEDY);
  }

  static Finding checkSynchronization() throws InterruptedIOException {
    boolean isSynchronized = isSynchronized();
    return new Finding(
        "clock",
        Verdict.of(false, !isSynchronized),
        "timedatectl %s a synchronized clock; too few replicas answer for a comparison"
            .formatted(isSynchronized ? "reports" : "does not report"),
        REMEDY);
  }

  private static boolean isSynchronized() throws InterruptedIOException {
    try {
      Process process =
          new ProcessBuilder("timedatectl", "show", "--property=NTPSynchronized", "--value")
              .start();
      try {
        return process.waitFor(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            && new String(process.getInputStream().readAllBytes(), UTF_8).startsWith("yes");
      } finally {
        process.destroyForcibly();
      }
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    } catch (IOException _) {
      // This system has no systemd.
      return false;
    }
  }
}
