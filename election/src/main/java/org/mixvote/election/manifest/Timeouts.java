package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

/**
 * The timing parameters on which all nodes must agree.
 *
 * @param roundTimeoutMs the shortest duration of a consensus round before a leader change
 * @param censorshipTimeoutMs how long a leader may omit a valid entry
 * @param clockSkewMs how far a proposed tick may be from a replica's clock
 * @param tickIntervalMs the time between the ticks of an idle board
 * @param maximumTickGapMs the most that one interval between ticks adds to the board's uptime
 * @param ceremonyTimeoutMs how long a ceremony step waits for the others once it has its floor
 * @param leaseBaseMs the constant part of the combination timeout, and of a version 1 lease
 * @param leaseMicrosecondsPerBallot the part of a version 1 lease that is proportional to the
 *     ballot count; the combination timeout has half of it
 * @param graceMs how long the cascade waits for an absent mixer
 */
public record Timeouts(
    long roundTimeoutMs,
    long censorshipTimeoutMs,
    long clockSkewMs,
    long tickIntervalMs,
    long maximumTickGapMs,
    long ceremonyTimeoutMs,
    long leaseBaseMs,
    long leaseMicrosecondsPerBallot,
    long graceMs) {
  static final long MAXIMUM_MS = 7L * 24 * 60 * 60 * 1000;

  public static final Timeouts DEFAULT =
      new Timeouts(500, 4000, 5000, 1000, 13_000, 600_000, 5000, 8, 30_000);

  public Timeouts {
    requireRange("round_timeout_ms", roundTimeoutMs, 1, MAXIMUM_MS);
    requireRange("censorship_timeout_ms", censorshipTimeoutMs, 1, MAXIMUM_MS);
    requireRange("clock_skew_ms", clockSkewMs, 1, MAXIMUM_MS);
    requireRange("tick_interval_ms", tickIntervalMs, 1, MAXIMUM_MS);
    requireRange("maximum_tick_gap_ms", maximumTickGapMs, tickIntervalMs, MAXIMUM_MS);
    requireRange("ceremony_timeout_ms", ceremonyTimeoutMs, 1, MAXIMUM_MS);
    requireRange("lease_base_ms", leaseBaseMs, 1, MAXIMUM_MS);
    requireRange("lease_microseconds_per_ballot", leaseMicrosecondsPerBallot, 0, 1_000_000);
    requireRange("grace_ms", graceMs, 1, MAXIMUM_MS);
  }

  /** Returns these timeouts with the smallest {@code maximumTickGapMs} that the others allow. */
  public Timeouts withMinimumTickGap() {
    return new Timeouts(
        roundTimeoutMs,
        censorshipTimeoutMs,
        clockSkewMs,
        tickIntervalMs,
        computeLeaderTickGapMs(),
        ceremonyTimeoutMs,
        leaseBaseMs,
        leaseMicrosecondsPerBallot,
        graceMs);
  }

  /**
   * Returns the longest gap between the ticks of a leader that stays in office: it crosses the skew
   * in both directions, and proposes as round 0 expires. A lower cap lets it slow the uptime. On a
   * board whose honest leaders are slow too, round 0 is longer, and so are waits in uptime.
   */
  long computeLeaderTickGapMs() {
    return 2 * clockSkewMs + tickIntervalMs + Math.max(roundTimeoutMs, censorshipTimeoutMs / 2);
  }

  /**
   * Returns a bound on the gap between ticks that {@code faultCount} replicas can cause: they cross
   * the skew in both directions, and delay each of the two blocks until an honest leader's round.
   */
  long computeCoalitionTickGapMs(int faultCount) {
    return 2 * (clockSkewMs + computeBlockGapMs(faultCount));
  }

  /** Returns a bound on the real time between blocks, if {@code faultCount} leaders delay one. */
  public long computeBlockGapMs(int faultCount) {
    return tickIntervalMs + (faultCount + 1L) * Math.max(roundTimeoutMs, censorshipTimeoutMs);
  }

  /** Returns how long a trustee waits for a shard's plaintexts before it tries the next replica. */
  public long computeCombinationTimeoutMs(int ballotCount) {
    return leaseBaseMs + leaseMicrosecondsPerBallot * ballotCount / 2000;
  }
}
