package org.mixvote.election.manifest;

import java.time.Duration;
import java.util.Optional;

/**
 * How much longer the count can take, under the rules with an allowance, if as many mixers and
 * replicas collude as it tolerates. It assumes that a first turn suffices for an honest replica's
 * shuffle and for a verdict.
 *
 * @param delay the bound on a board that logs entries promptly
 * @param delayWithFaultyLeaders the bound if leaders also delay every entry by a block gap
 */
public record StallBound(
    Duration allowance,
    int mixerCount,
    int replicaCount,
    Duration delay,
    Duration delayWithFaultyLeaders) {
  /** Two expiries or an expiry and a shuffle, and then the verdicts. */
  private static final int ENTRIES_PER_COLLUDER = 3;

  /** Returns nothing for {@code settings} of a version without an allowance. */
  public static Optional<StallBound> find(
      RuleSettings settings, Timeouts timeouts, Committee mixers, Committee replicas) {
    return settings.findAllowanceMs(mixers).stream()
        .mapToObj(
            allowanceMs -> compute(allowanceMs, settings.cascade(), timeouts, mixers, replicas))
        .findFirst();
  }

  private static StallBound compute(
      long allowanceMs,
      CascadeSettings cascade,
      Timeouts timeouts,
      Committee mixers,
      Committee replicas) {
    int mixerCount = mixers.size() - mixers.threshold();
    int faultCount = replicas.size() / 3;
    // Every colluding replica, and the honest ones that shuffle in place of the mixers.
    int shufflingReplicaCount = faultCount + replicas.shuffleFloor();
    long delayMs =
        mixerCount * (allowanceMs + cascade.firstTurnMs())
            // The last colluder is absent, and sends heartbeats.
            + timeouts.graceMs()
            + allowanceMs
            + shufflingReplicaCount * (cascade.firstTurnMs() + cascade.secondTurnMs());
    int entryCount =
        mixers.threshold() + ENTRIES_PER_COLLUDER * (mixerCount + shufflingReplicaCount);
    return new StallBound(
        Duration.ofMillis(allowanceMs),
        mixerCount,
        faultCount,
        Duration.ofMillis(delayMs),
        Duration.ofMillis(delayMs + entryCount * timeouts.computeBlockGapMs(faultCount)));
  }
}
