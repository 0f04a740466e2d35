package org.mixvote.testkit.simulation.environment;

/** The manifests that the simulator runs. */
public enum SimulatedRules {
  /** Manifest version 2, with a deadline, a short grace and a short revote interval. */
  VERSION_2,
  /** The same times in the current version. */
  SHORT_TIMES,
  /** The version, rules and timeouts of a new manifest. */
  DEFAULTS;

  /** The allowance of {@link #SHORT_TIMES}. */
  static final long SHORT_ALLOWANCE_MS = 40_000;

  private static final int VERSION_2_SEED_INTERVAL = 5;

  /** Every fifth seed keeps the rules with commitments, which stored elections still have. */
  public static SimulatedRules selectForSeed(long seed, boolean hasDefaultRules) {
    if (hasDefaultRules) {
      return DEFAULTS;
    }
    return Math.floorMod(seed + 1, VERSION_2_SEED_INTERVAL) == 0 ? VERSION_2 : SHORT_TIMES;
  }
}
