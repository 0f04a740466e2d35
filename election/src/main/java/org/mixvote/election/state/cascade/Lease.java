package org.mixvote.election.state.cascade;

import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;

/**
 * The exclusive right to shuffle the list {@code inputHash}.
 *
 * @param number the count of earlier leases of all trustees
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
    long expiryUptimeMs) {}
