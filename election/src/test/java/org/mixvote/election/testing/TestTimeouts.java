package org.mixvote.election.testing;

import static org.mixvote.election.manifest.Timeouts.DEFAULT;

import org.mixvote.election.manifest.Timeouts;

/** The default timeouts, except for the given values. */
public final class TestTimeouts {
  private TestTimeouts() {}

  public static Timeouts createWithGrace(long graceMs) {
    return create(DEFAULT.ceremonyTimeoutMs(), DEFAULT.leaseBaseMs(), graceMs);
  }

  public static Timeouts create(long ceremonyTimeoutMs, long leaseBaseMs, long graceMs) {
    return new Timeouts(
        DEFAULT.roundTimeoutMs(),
        DEFAULT.censorshipTimeoutMs(),
        DEFAULT.clockSkewMs(),
        DEFAULT.tickIntervalMs(),
        DEFAULT.maximumTickGapMs(),
        ceremonyTimeoutMs,
        leaseBaseMs,
        DEFAULT.leaseMicrosecondsPerBallot(),
        graceMs);
  }
}
