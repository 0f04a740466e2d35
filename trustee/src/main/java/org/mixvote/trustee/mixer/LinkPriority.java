package org.mixvote.trustee.mixer;

import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;

/** Gives the link of a mixer that is behind to its own input, for which every trustee waits. */
final class LinkPriority {
  private LinkPriority() {}

  /**
   * Tells whether the download of {@code blobId} waits, because it only serves the verification of
   * an earlier shuffle, and {@code mixer} holds the live lease or is next.
   */
  static boolean mustWait(ElectionSnapshot snapshot, TrusteeId mixer, Hash blobId) {
    return snapshot
        .cascade()
        .filter(cascade -> !snapshot.isCancelled() && isShuffling(cascade, mixer))
        .filter(cascade -> !cascade.getNewestListHash().equals(blobId))
        .stream()
        .flatMap(cascade -> cascade.getAcceptedShuffles().stream())
        .flatMap(shuffle -> shuffle.getMessage().getBlobs().stream())
        .anyMatch(blob -> blob.reference().id().equals(blobId));
  }

  private static boolean isShuffling(Cascade cascade, TrusteeId mixer) {
    Optional<TrusteeId> holder = cascade.getLease().map(Lease::holder);
    return holder.isPresent()
        && (holder.get().equals(mixer) || cascade.predictNextHolder().equals(Optional.of(mixer)));
  }
}
