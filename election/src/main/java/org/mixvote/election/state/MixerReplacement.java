package org.mixvote.election.state;

import java.util.List;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;

/** The states in which replicas wait for an absent mixer that runs. No rule depends on them. */
public final class MixerReplacement {
  private MixerReplacement() {}

  /** Returns the absent mixers that need no commitment, have one or may still post one. */
  public static List<TrusteeId> listAbsentMixers(ElectionSnapshot snapshot) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    return snapshot.manifest().getCommittee(Role.MIXER).getMembers().stream()
        .filter(mixer -> cascade.getStatus(mixer) == CascadeStatus.ABSENT)
        .filter(
            mixer ->
                !snapshot.manifest().getShuffleScheme().hasCommitments()
                    || snapshot.findCommitment(mixer).isPresent()
                    || snapshot.admitsCommitments(Role.MIXER))
        .toList();
  }

  /** Tells whether a replica holds a lease that the return of an absent mixer suspends. */
  public static boolean isLeaseSuspendable(Cascade cascade) {
    return cascade
            .getLease()
            .map(Lease::holder)
            .filter(holder -> !holder.isMixer() && !hasExpiredLease(cascade, holder))
            .isPresent()
        && !cascade.isSecondTurnAtRisk();
  }

  private static boolean hasExpiredLease(Cascade cascade, TrusteeId holder) {
    return cascade.getLeaseHistory().stream()
        .anyMatch(granted -> granted.hasExpired() && granted.lease().holder().equals(holder));
  }
}
