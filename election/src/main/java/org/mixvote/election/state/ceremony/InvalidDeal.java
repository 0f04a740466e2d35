package org.mixvote.election.state.ceremony;

import java.util.SortedSet;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;

/**
 * A logged deal that complaints have proved invalid.
 *
 * @param complainers the indexes of the members that proved their share invalid
 */
public record InvalidDeal(TrusteeId dealer, long logIndex, SortedSet<Integer> complainers) {
  InvalidDeal withComplainer(int memberIndex) {
    return new InvalidDeal(
        dealer, logIndex, ImmutableCollections.addElement(complainers, memberIndex));
  }
}
