package org.mixvote.replica.duty;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;

/**
 * The time that this replica has waited for running mixers, under the rules with an allowance. It
 * passes only between certified views, so an outage costs no mixer more than one gap. Not
 * thread-safe.
 */
final class Allowances {
  /** The time for which a lease was live. The first two turns have the same {@code turnGroup}. */
  private record Charge(TrusteeId holder, int turnGroup, long durationMs) {}

  private final long allowanceMs;
  private final long maximumGapMs;
  private final Map<Integer, Charge> chargesByLeaseNumber = new HashMap<>();
  private long absenceWaitMs;
  private long viewTimeMs;
  private Optional<Lease> viewLease = Optional.empty();
  private boolean wasAwaitingAbsentMixers;

  /** {@code maximumGapMs} bounds the time between blocks that faulty leaders can cause. */
  Allowances(long allowanceMs, long maximumGapMs) {
    this.allowanceMs = allowanceMs;
    this.maximumGapMs = maximumGapMs;
  }

  /** Charges the time since the previous view to what both views wait for. */
  void recordView(Cascade cascade, boolean isAwaitingAbsentMixers, long timeMs) {
    long gapMs = computeGapMs(timeMs);
    if (cascade.getLease().isPresent() && cascade.getLease().equals(viewLease)) {
      Lease lease = viewLease.orElseThrow();
      chargesByLeaseNumber.merge(
          lease.number(),
          new Charge(lease.holder(), getTurnGroup(cascade, lease), gapMs),
          (known, _) -> new Charge(known.holder(), known.turnGroup(), known.durationMs() + gapMs));
    }
    if (isAwaitingAbsentMixers && wasAwaitingAbsentMixers) {
      absenceWaitMs += gapMs;
    }
    viewTimeMs = timeMs;
    viewLease = cascade.getLease();
    wasAwaitingAbsentMixers = isAwaitingAbsentMixers;
  }

  /**
   * Returns how much longer the holder of the live {@code lease} may keep it. Voided leases are
   * refunded. With {@code hasShuffle}, so is the longest time for which leaders can censor its
   * entry. The gap since the last view counts as the next view would charge it, so that leaders
   * gain nothing by withholding that view.
   */
  long computeRemainingMs(Cascade cascade, Lease lease, boolean hasShuffle, long timeMs) {
    int turnGroup = getTurnGroup(cascade, lease);
    long usedMs =
        chargesByLeaseNumber.entrySet().stream()
            .filter(charge -> !isVoided(cascade, charge.getKey()))
            .map(Map.Entry::getValue)
            .filter(
                charge -> charge.holder().equals(lease.holder()) && charge.turnGroup() == turnGroup)
            .mapToLong(Charge::durationMs)
            .sum();
    long openGapMs = viewLease.equals(Optional.of(lease)) ? computeGapMs(timeMs) : 0;
    // Below a floor turns double, so that a mixer of any speed eventually finishes.
    long turnMs = turnGroup > CascadeRules.LAST_REGULAR_TURN ? lease.durationMs() : 0;
    return allowanceMs + turnMs + (hasShuffle ? maximumGapMs : 0) - usedMs - openGapMs;
  }

  /** Returns what remains of the one allowance that all absent mixers share. */
  long computeRemainingAbsenceMs() {
    return allowanceMs - absenceWaitMs;
  }

  /** Returns how much more time can be charged without a new view. */
  long computeChargeableMs(long timeMs) {
    return maximumGapMs - computeGapMs(timeMs);
  }

  private long computeGapMs(long timeMs) {
    return Math.min(timeMs - viewTimeMs, maximumGapMs);
  }

  /** {@code cascade} may be older than the newest view. */
  private static boolean isVoided(Cascade cascade, int leaseNumber) {
    List<LeaseRecord> history = cascade.getLeaseHistory();
    return leaseNumber < history.size() && history.get(leaseNumber).isVoided();
  }

  private static int getTurnGroup(Cascade cascade, Lease lease) {
    return Math.max(CascadeRules.LAST_REGULAR_TURN, cascade.getTurn(lease.holder()));
  }
}
