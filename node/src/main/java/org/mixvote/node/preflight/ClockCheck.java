package org.mixvote.node.preflight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.transport.Futures;

/** Judges the local clock against the board's or, while no board runs, by its synchronization. */
final class ClockCheck {
  private static final String REMEDY =
      "synchronize the clock with NTP, for example 'timedatectl set-ntp true'";
  private static final long COMMAND_TIMEOUT_SECONDS = 5;

  private ClockCheck() {}

  /** Judges the median of {@code offsetsMs}: local times minus each ready replica's newest tick. */
  static Finding checkOffsets(List<Long> offsetsMs, Timeouts timeouts) {
    long medianMs = offsetsMs.stream().sorted().toList().get(offsetsMs.size() / 2);
    // The newest tick is up to one interval old.
    long errorMs = medianMs < 0 ? -medianMs : Math.max(0, medianMs - timeouts.tickIntervalMs());
    return new Finding(
        "clock",
        Verdict.of(errorMs > timeouts.clockSkewMs(), errorMs > timeouts.clockSkewMs() / 4),
        "%s ms %s the board's newest tick; the election allows a skew of %s ms"
            .formatted(
                Math.abs(medianMs), medianMs < 0 ? "behind" : "ahead of", timeouts.clockSkewMs()),
        REMEDY);
  }

  static Finding checkSynchronization() throws InterruptedIOException {
    boolean isSynchronized = isSynchronized();
    return new Finding(
        "clock",
        Verdict.of(false, !isSynchronized),
        "timedatectl %s a synchronized clock; no other replica is ready for a comparison"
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
