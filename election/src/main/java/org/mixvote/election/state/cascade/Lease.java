package org.mixvote.election.state.cascade;

import org.mixvote.common.Hash;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;

/**
 * The exclusive right to shuffle the list {@code inputHash}.
 *
 * @param number the count of earlier leases of all trustees
 * @param attempt one more than the count of the holder's earlier leases, expired or voided
 * @param generation the index of {@code inputHash} among the distinct inputs leased to the holder;
 *     it selects the holder's re-encryption factors
 * @param expiryUptimeMs the board uptime of the grant plus {@code durationMs}; only an estimate
 *     unless leases expire by tick
 */
public record Lease(
    int number,
    TrusteeId holder,
    int attempt,
    Hash inputHash,
    int generation,
    long startTimeMs,
    long durationMs,
    long expiryUptimeMs) {
  /** Tells whether {@code shuffle} was logged under this lease. */
  public boolean isCompletedBy(Logged<ShuffleMessage> shuffle) {
    return holder.equals(shuffle.author()) && attempt == shuffle.message().attempt();
  }
}
