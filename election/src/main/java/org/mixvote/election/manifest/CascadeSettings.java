package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

/**
 * The manifest's {@code rules.cascade} object. The order of the components is part of the format.
 *
 * @param deadlineMs the uptime since the close after which no mixer's second turn starts
 * @param commitmentLeadMs how long before the closing time commitments end; 0 for no cut-off
 */
public record CascadeSettings(
    long firstTurnMs, long secondTurnMs, long deadlineMs, long commitmentLeadMs) {
  /** The largest {@code deadlineMs}: 7 days. */
  public static final long NO_DEADLINE_MS = Timeouts.MAXIMUM_MS;

  /**
   * The times for up to 4,000,000 voters. A deadline or a commitment cut-off would omit running
   * mixers, so there is neither.
   */
  public static final CascadeSettings BASE = new CascadeSettings(13_000, 19_000, NO_DEADLINE_MS, 0);

  private static final double BASE_ROLL_SIZE = 4_000_000;

  /** Shared among the mixers that can stall without stopping the count. */
  private static final long TOTAL_ALLOWANCE_MS = 1_056_000;

  /**
   * 1.5 times the 59 s step of the minimum machine when its predecessor and relays withhold
   * everything (journal/decisions/lease-allowance.md).
   */
  private static final long MINIMUM_ALLOWANCE_MS = 90_000;

  public CascadeSettings {
    requireRange("first_turn_ms", firstTurnMs, 1, Timeouts.MAXIMUM_MS);
    requireRange("second_turn_ms", secondTurnMs, 1, Timeouts.MAXIMUM_MS);
    requireRange("deadline_ms", deadlineMs, 1, Timeouts.MAXIMUM_MS);
    requireRange("commitment_lead_ms", commitmentLeadMs, 0, Timeouts.MAXIMUM_MS);
  }

  /** Returns {@link #BASE}, lengthened for a larger roll. */
  public static CascadeSettings createDefault(int rollSize) {
    return BASE.scaleTimes(Math.clamp(rollSize, 1, Roll.MAXIMUM_SIZE) / BASE_ROLL_SIZE);
  }

  /** Multiplies both turns and the deadline by {@code factor}, if that is above 1. */
  public CascadeSettings scaleTimes(double factor) {
    return new CascadeSettings(
        scaleTime(firstTurnMs, factor),
        scaleTime(secondTurnMs, factor),
        scaleTime(deadlineMs, factor),
        commitmentLeadMs);
  }

  /** Returns the default allowance, which grows with the turns, and so with the roll. */
  public long computeDefaultAllowanceMs(Committee mixers) {
    long baseMs =
        Math.max(
            MINIMUM_ALLOWANCE_MS,
            TOTAL_ALLOWANCE_MS / Math.max(1, mixers.size() - mixers.shuffleFloor()));
    return scaleTime(
        baseMs, (double) (firstTurnMs + secondTurnMs) / (BASE.firstTurnMs + BASE.secondTurnMs));
  }

  private static long scaleTime(long timeMs, double factor) {
    return Math.clamp(Math.round(timeMs * factor), timeMs, Timeouts.MAXIMUM_MS);
  }
}
