package org.mixvote.election.manifest;

import java.util.OptionalLong;

/**
 * The parameters of the cascade's schedule, for every manifest version.
 *
 * @param microsecondsPerBallot what each ballot adds to a first turn, and twice to a second
 * @param maximumDoublingCount how often turns after the second double
 * @param maximumUndecidedCount the number of undecided shuffles at which no lease is granted
 * @param expiresByTick whether a tick ends a lease, instead of a quorum's {@code Overdue} entries
 * @param isGraceShared whether absent mixers share one grace, which runs only between steps
 * @param queueWindowMs the uptime since the close after which a mixer's first {@code Ready} joins
 *     the back of the queue
 * @param allowanceMs how long a running mixer may hold its first two turns together; if absent, it
 *     has the extension budget of earlier versions instead
 */
public record CascadeRules(
    long firstTurnMs,
    long secondTurnMs,
    long microsecondsPerBallot,
    int maximumDoublingCount,
    int maximumUndecidedCount,
    long graceMs,
    long deadlineMs,
    long commitmentLeadMs,
    boolean expiresByTick,
    boolean isGraceShared,
    boolean allowsWaivers,
    long queueWindowMs,
    OptionalLong allowanceMs) {
  /** The last turn of a trustee whose committee has reached its shuffle floor. */
  public static final int LAST_REGULAR_TURN = 2;

  /** As a multiple of the first and second turn together. */
  private static final int EXTENSION_BUDGET_FACTOR = 32;

  static CascadeRules ofFirstVersion(Timeouts timeouts, int faultCount) {
    long turnMs =
        timeouts.leaseBaseMs()
            + (faultCount + 1L) * timeouts.censorshipTimeoutMs()
            + timeouts.clockSkewMs();
    return new CascadeRules(
        turnMs,
        2 * turnMs,
        timeouts.leaseMicrosecondsPerBallot(),
        /* maximumDoublingCount= */ 3,
        /* maximumUndecidedCount= */ 1,
        timeouts.graceMs(),
        /* deadlineMs= */ Long.MAX_VALUE,
        /* commitmentLeadMs= */ 0,
        /* expiresByTick= */ true,
        /* isGraceShared= */ true,
        /* allowsWaivers= */ false,
        /* queueWindowMs= */ Long.MAX_VALUE,
        /* allowanceMs= */ OptionalLong.empty());
  }

  static CascadeRules of(CascadeSettings settings, Timeouts timeouts, OptionalLong allowanceMs) {
    return new CascadeRules(
        settings.firstTurnMs(),
        settings.secondTurnMs(),
        /* microsecondsPerBallot= */ 0,
        /* maximumDoublingCount= */ 5,
        /* maximumUndecidedCount= */ 4,
        timeouts.graceMs(),
        settings.deadlineMs(),
        settings.commitmentLeadMs(),
        /* expiresByTick= */ false,
        /* isGraceShared= */ false,
        /* allowsWaivers= */ true,
        /* queueWindowMs= */ allowanceMs.isPresent()
            ? timeouts.censorshipTimeoutMs()
            : Long.MAX_VALUE,
        allowanceMs);
  }

  /** Returns how long replicas wait in all, beyond its turns and grace, for a running mixer. */
  public long computeExtensionBudgetMs() {
    return EXTENSION_BUDGET_FACTOR * (firstTurnMs + secondTurnMs);
  }

  /** Returns how long one running mixer can delay the count, first absent and then leased. */
  public long computeLongestMixerDelayMs() {
    return graceMs
        + firstTurnMs
        + secondTurnMs
        + (allowanceMs.isPresent() ? 2 * allowanceMs.getAsLong() : computeExtensionBudgetMs());
  }

  /** Returns the duration of {@code turn}, from 1. A waiver adds the first turn to the second. */
  public long computeTurnMs(int turn, boolean hasWaiver, int ballotCount) {
    long proportionalMs = Math.ceilDiv(microsecondsPerBallot * ballotCount, 1000);
    if (turn == 1) {
      return firstTurnMs + proportionalMs;
    }
    long secondMs = secondTurnMs + 2 * proportionalMs + (hasWaiver ? firstTurnMs : 0);
    return secondMs << Math.min(turn - 2, maximumDoublingCount);
  }
}
