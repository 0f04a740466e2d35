package org.mixvote.election.state.cascade;

import java.util.OptionalLong;

/**
 * A granted lease. It is live until it expires, is voided or has its holder's shuffle.
 *
 * @param isVoided whether an earlier step was rejected while this one was live or undecided
 */
public record LeaseRecord(
    Lease lease, OptionalLong endTimeMs, boolean hasExpired, boolean isVoided) {
  LeaseRecord toVoided(long timeMs) {
    return new LeaseRecord(lease, OptionalLong.of(endTimeMs.orElse(timeMs)), false, true);
  }
}
