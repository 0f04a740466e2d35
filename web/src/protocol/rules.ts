/** The parameters in which manifest versions differ, except those of the cascade's turns. */
import { requireCheck } from "./encoding";

export type ShuffleScheme =
  { proof: "bayer-groth"; round_limit: number } | { proof: "terelius-wikstrom" };

/** The keys of manifest.json from which the rules derive. */
export interface RuleSource {
  format_version: number;
  timeouts: {
    round_timeout_ms: number;
    censorship_timeout_ms: number;
    clock_skew_ms: number;
    tick_interval_ms: number;
  };
  /** Absent in version 1. */
  rules?: {
    key_deadline: string;
    suspension_window_ms: number;
    verifiable_shares?: true;
    shuffle?: ShuffleScheme;
    embargo_time?: string;
  };
}

export interface ElectionRules {
  /** The time before which no ceremony step times out. */
  keyDeadline: string;
  isConfirmedKeyFinal: boolean;
  /** Whether a mixer's deal counts only if its shares for absent mixers are proven. */
  requiresVerifiableShares: boolean;
  /** The lower bound of `maximum_tick_gap_ms`. */
  minimumTickGapMs: number;
  /** The longest gap between ticks that is not an outage. */
  outageThresholdMs: number;
  suspensionWindowMs: number;
  isFirstCounterRequired: boolean;
  /** Whether revocations, a delayed opening, an imposed embargo and a cancellation are valid. */
  hasCourtOrders: boolean;
  /** Whether plaintexts must follow the thresholds of decryption shares. */
  requiresLoggedShares: boolean;
  shuffle: ShuffleScheme;
  /** The first scheduled time before which nothing is decrypted. */
  embargoTime?: string;
}

export function deriveRules(
  { format_version, timeouts, rules }: RuleSource,
  faultCount: number,
): ElectionRules {
  const expectedVersion = !rules ? 1 : !rules.verifiable_shares ? 2 : !rules.shuffle ? 3 : 4;
  requireCheck(
    format_version === expectedVersion,
    "manifest.version",
    `format_version is ${format_version}, expected ${expectedVersion}`,
  );
  requireCheck(
    format_version === 4 || !rules?.shuffle,
    "manifest.version",
    `version ${format_version} has no key rules.shuffle`,
  );
  const shuffle = rules?.shuffle ?? { proof: "terelius-wikstrom" };
  const { round_timeout_ms, censorship_timeout_ms, clock_skew_ms, tick_interval_ms } = timeouts;
  if (!rules) {
    return {
      keyDeadline: "1970-01-01T00:00:00Z",
      isConfirmedKeyFinal: false,
      requiresVerifiableShares: false,
      minimumTickGapMs: tick_interval_ms,
      outageThresholdMs: Infinity,
      suspensionWindowMs: 0,
      isFirstCounterRequired: false,
      hasCourtOrders: false,
      requiresLoggedShares: true,
      shuffle,
    };
  }
  const firstRoundMs = Math.max(round_timeout_ms, Math.floor(censorship_timeout_ms / 2));
  const heightMs =
    tick_interval_ms + (faultCount + 1) * Math.max(round_timeout_ms, censorship_timeout_ms);
  return {
    keyDeadline: rules.key_deadline,
    isConfirmedKeyFinal: true,
    requiresVerifiableShares: Boolean(rules.verifiable_shares),
    minimumTickGapMs: 2 * clock_skew_ms + tick_interval_ms + firstRoundMs,
    outageThresholdMs: Math.max(40_000, 2 * (clock_skew_ms + heightMs)),
    suspensionWindowMs: rules.suspension_window_ms,
    isFirstCounterRequired: true,
    hasCourtOrders: format_version >= 4,
    requiresLoggedShares: format_version < 4,
    shuffle,
    embargoTime: rules.embargo_time,
  };
}
