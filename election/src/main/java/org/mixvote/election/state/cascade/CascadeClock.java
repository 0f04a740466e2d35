package org.mixvote.election.state.cascade;

import java.util.Collections;
import java.util.SortedMap;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;

/**
 * The grace and the deadline, in board uptime since the close.
 *
 * @param idleMs the part of {@code elapsedMs} without a lease or a shuffle under review
 * @param expiryTimesMs the value of {@code elapsedMs} at each trustee's latest expiry
 */
record CascadeClock(
    CascadeRules rules, long elapsedMs, long idleMs, SortedMap<TrusteeId, Long> expiryTimesMs) {
  static CascadeClock createInitial(CascadeRules rules) {
    return new CascadeClock(rules, 0, 0, Collections.emptySortedMap());
  }

  long getRemainingGraceMs(TrusteeId trustee) {
    long usedMs =
        rules.isGraceShared() ? idleMs : elapsedMs - expiryTimesMs.getOrDefault(trustee, 0L);
    return Math.max(0, rules.graceMs() - usedMs);
  }

  /** Tells whether a first {@code Ready} of {@code trustee} is late enough to imply a waiver. */
  boolean impliesWaiver(TrusteeId trustee) {
    return rules.allowsWaivers() && trustee.isMixer() && elapsedMs > rules.graceMs();
  }

  /**
   * Tells whether a first {@code Ready} of {@code trustee} is too late for the manifest's order.
   */
  boolean isPastQueueWindow(TrusteeId trustee) {
    return trustee.isMixer() && elapsedMs > rules.queueWindowMs();
  }

  boolean isPastDeadline() {
    return elapsedMs > rules.deadlineMs();
  }

  CascadeClock withUptime(long addedMs, boolean isIdle) {
    return new CascadeClock(
        rules, elapsedMs + addedMs, isIdle ? idleMs + addedMs : idleMs, expiryTimesMs);
  }

  CascadeClock withExpiry(TrusteeId holder) {
    return new CascadeClock(
        rules, elapsedMs, idleMs, ImmutableCollections.putEntry(expiryTimesMs, holder, elapsedMs));
  }
}
