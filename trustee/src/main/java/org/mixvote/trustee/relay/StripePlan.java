package org.mixvote.trustee.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Decides from whom each trustee requests each chunk of a lease holder's blobs. Sequence numbers
 * count the chunks of all those blobs. Immutable.
 */
public final class StripePlan {
  /** With fewer chunks, connecting all trustees to each other costs more than it saves. */
  private static final int MAXIMUM_TRUSTEES_PER_CHUNK = 4;

  /** If a third of the mixers are skipped, a ninth of their chunks have no substitute. */
  private static final int SUBSTITUTE_COUNT = 2;

  /** The chunks that are still on their way when the holder has sent its last one. */
  private static final int RACED_CHUNKS_PER_RELAY = 3;

  private final TrusteeId holder;
  private final RelayAssignment assignment;
  private final List<TrusteeId> receivers;
  private final List<TrusteeId> relays;
  private final List<TrusteeId> replicas;
  private final int weakQuorumSize;

  StripePlan(Manifest manifest, TrusteeId holder, RelayAssignment assignment) {
    this.holder = holder;
    this.assignment = assignment;
    this.receivers = manifest.getTrustees().stream().filter(id -> !id.equals(holder)).toList();
    this.relays = receivers.stream().filter(id -> !isExcluded(id)).toList();
    this.replicas = manifest.getCommittee(Role.REPLICA).getMembers();
    this.weakQuorumSize = manifest.getLogIdentity().getWeakQuorumSize();
  }

  /** Returns whether a blob of a shuffle is large enough to be relayed. */
  public static boolean isStriped(Manifest manifest, BlobReference reference) {
    return reference.getChunkCount() * MAXIMUM_TRUSTEES_PER_CHUNK >= manifest.getTrustees().size();
  }

  TrusteeId getHolder() {
    return holder;
  }

  RelayAssignment getAssignment() {
    return assignment;
  }

  List<TrusteeId> getReceivers() {
    return receivers;
  }

  boolean isSuccessor(TrusteeId trustee) {
    return assignment.successor().equals(Optional.of(trustee));
  }

  /** Returns the first element of {@link #listSources}. */
  TrusteeId getFirstSource(TrusteeId receiver, int sequenceNumber) {
    TrusteeId relay = getRelay(sequenceNumber);
    return relay.equals(receiver) ? holder : relay;
  }

  /** Returns how many chunks of each blob the successor may request from the holder. */
  int getRacedChunkLimit() {
    return RACED_CHUNKS_PER_RELAY * relays.size();
  }

  List<TrusteeId> getRelays() {
    return relays;
  }

  /** Returns the trustee whose stripe contains {@code sequenceNumber}. */
  TrusteeId getRelay(int sequenceNumber) {
    return relays.get(sequenceNumber % relays.size());
  }

  /**
   * Returns the mixers that pass a chunk on in place of its relay; every trustee draws the same.
   */
  List<TrusteeId> listSubstitutes(int sequenceNumber) {
    TrusteeId relay = getRelay(sequenceNumber);
    List<TrusteeId> candidates = new ArrayList<>(relays);
    candidates.removeIf(candidate -> !candidate.isMixer() || candidate.equals(relay));
    Collections.shuffle(candidates, new SplittableRandom(sequenceNumber));
    return candidates.stream().limit(SUBSTITUTE_COUNT).toList();
  }

  /**
   * Returns the sources that {@code receiver} tries, in order. Besides a chunk's relay, only its
   * first f + 1 backups may ask the holder. One of them is honest, and all trustees together can
   * draw f + 2 copies from the holder.
   */
  List<TrusteeId> listSources(TrusteeId receiver, int sequenceNumber) {
    TrusteeId relay = getRelay(sequenceNumber);
    boolean isOwnStripe = relay.equals(receiver);
    List<TrusteeId> backups = new ArrayList<>(replicas);
    backups.remove(relay);
    // A rotation would give the whole load of faulty replicas to the replica after them.
    Collections.shuffle(backups, new SplittableRandom(~sequenceNumber));
    backups.sort(Comparator.comparing(this::isExcluded));
    Set<TrusteeId> sources = new LinkedHashSet<>();
    sources.add(getFirstSource(receiver, sequenceNumber));
    if (receiver.isMixer()) {
      if (!isOwnStripe) {
        // A substitute asks only earlier ones, so that no two wait for each other.
        listSubstitutes(sequenceNumber).stream()
            .takeWhile(substitute -> !substitute.equals(receiver))
            .forEach(sources::add);
      }
      backups.stream().limit(weakQuorumSize).forEach(sources::add);
    } else if (!isOwnStripe) {
      List<TrusteeId> firstBackups = backups.stream().limit(weakQuorumSize).toList();
      if (firstBackups.contains(receiver)) {
        backups.stream().limit(1).filter(backup -> !backup.equals(receiver)).forEach(sources::add);
        sources.add(holder);
      } else {
        sources.addAll(firstBackups);
      }
    }
    return List.copyOf(sources);
  }

  private boolean isExcluded(TrusteeId trustee) {
    return assignment.excludedRelays().contains(trustee);
  }
}
