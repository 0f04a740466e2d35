package org.mixvote.testkit.simulation.coalition;

/**
 * What a coalition cannot choose.
 *
 * @param boardDelayMs the longest that leaders delay an entry, and the longest gap between blocks
 * @param verdictMs from a logged shuffle to the honest replicas' verdicts
 * @param slowMixerCount how many honest mixers have the minimum machine
 * @param slowStepMs the step of such a mixer under attack
 */
public record Conditions(long boardDelayMs, long verdictMs, int slowMixerCount, long slowStepMs) {
  /** An honest target machine's step after that of another honest mixer, which it overlaps. */
  static final long OVERLAPPED_STEP_MS = 4500;

  /** Any other step of such a machine, which must first fetch its input. */
  static final long COLD_STEP_MS = 11_000;
}
