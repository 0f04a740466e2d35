package org.mixvote.board.consensus;

import java.util.Optional;
import java.util.Set;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.PendingEntry;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Speculation;

/** Detects a fresh block that omits a valid overdue entry without being full of older ones. */
final class CensorshipRule {
  private final ReplicaContext context;
  private final Mempool mempool;
  private final PeerTable peers;

  CensorshipRule(ReplicaContext context, Mempool mempool, PeerTable peers) {
    this.context = context;
    this.mempool = mempool;
    this.peers = peers;
  }

  /**
   * Tests {@code proposal}, given a {@code speculation} that ends with its block. Ages count up to
   * its {@code arrivalMillis}: the time that this replica took to verify it is not the leader's
   * delay.
   */
  boolean isViolated(
      Proposal proposal, long arrivalMillis, Set<Entry> payload, Speculation speculation) {
    // Rounds 0 to f include an honest leader. Later rounds are exempt, because after a partition
    // honest replicas disagree on ages, and could refuse each other's full blocks forever.
    if (!proposal.isFresh() || proposal.round() > context.getIdentity().getFaultCount()) {
      return false;
    }
    // Entries aged while they could not reach the leader. Faulty replicas cannot cause this
    // exemption, because the others are a quorum.
    if (arrivalMillis
        < peers.getQuorumAbsenceMillis() + context.getTimeouts().getBroadcastAgeMillis()) {
      return false;
    }
    return findOmittedEntry(arrivalMillis, payload, speculation)
        .filter(omitted -> !isFullOfOlderEntries(proposal.block(), payload, omitted))
        .isPresent();
  }

  private Optional<PendingEntry> findOmittedEntry(
      long proposalMillis, Set<Entry> payload, Speculation speculation) {
    long latestArrivalMillis = proposalMillis - context.getTimeouts().getBroadcastAgeMillis();
    for (PendingEntry pending : mempool.getPendingEntries()) {
      if (pending.getArrivalMillis() > latestArrivalMillis) {
        break;
      }
      if (pending.getOverdueMillis() <= proposalMillis
          && pending.getFirstSendMillis() <= latestArrivalMillis
          && !payload.contains(pending.getEntry())
          && speculation.tryAppend(pending.getEntry()).isEmpty()) {
        return Optional.of(pending);
      }
    }
    return Optional.empty();
  }

  /**
   * The leader receives entries up to a censorship timeout before this replica does, and some never
   * arrive here. So half of the payload must be older than {@code omitted}, within that tolerance.
   */
  private boolean isFullOfOlderEntries(Block block, Set<Entry> payload, PendingEntry omitted) {
    long latestArrivalMillis =
        omitted.getArrivalMillis() + context.getTimeouts().censorshipTimeoutMillis();
    long olderCount =
        mempool.getPendingEntries().stream()
            .takeWhile(pending -> pending.getArrivalMillis() <= latestArrivalMillis)
            .filter(pending -> payload.contains(pending.getEntry()))
            .count();
    return EntryBatch.isFull(block.getEntries(), context.getLimits().blockEntryCount())
        && 2 * olderCount >= payload.size();
  }
}
