package org.mixvote.board.mempool;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;

/**
 * The entries that have passed preverification and are not in the log, in order of arrival. Each
 * source has its own quota, so no peer can displace the entries of another.
 */
public final class Mempool {
  private final ReplicaContext context;
  private final List<Quota> quotas;
  private final SequencedMap<Hash, PendingEntry> entries = new LinkedHashMap<>();
  private final UnsentEntries unsentEntries;
  private final SequencedSet<PendingEntry> broadcastQueue = new LinkedHashSet<>();
  private final SequencedSet<PendingEntry> relayQueue = new LinkedHashSet<>();
  private final BitSet nonceSigners = new BitSet();
  private long addedCount;

  public Mempool(ReplicaContext context) {
    this.context = context;
    this.unsentEntries = new UnsentEntries(context);
    this.quotas = context.createPerReplica(() -> new Quota(context.getLimits()));
  }

  public boolean contains(Entry entry) {
    return entries.containsKey(entry.getLeafHash());
  }

  /** Returns the {@code candidates} that are not pending, and so may be unverified or logged. */
  public List<Entry> findAbsentEntries(List<Entry> candidates) {
    return candidates.stream().filter(entry -> !contains(entry)).toList();
  }

  public int getEntryCount() {
    return entries.size();
  }

  /** Returns a read-only view, oldest first. */
  public SequencedCollection<PendingEntry> getPendingEntries() {
    return Collections.unmodifiableSequencedCollection(entries.sequencedValues());
  }

  /**
   * Adds an entry that is neither pending nor logged. Returns false if the quota of {@code
   * sourceIndex} is exhausted, or if it is a second rejoin nonce of one replica.
   *
   * @param isAged whether half of the censorship timeout has already elapsed at the source
   */
  boolean tryAdd(Entry entry, int sourceIndex, boolean isAged) {
    OptionalInt nonceSigner = Preverifier.findNonceSigner(entry);
    if ((nonceSigner.isPresent() && nonceSigners.get(nonceSigner.getAsInt()))
        || !quotas.get(sourceIndex).tryAcquire(entry)) {
      return false;
    }
    nonceSigner.ifPresent(nonceSigners::set);
    BoardTimeouts timeouts = context.getTimeouts();
    long nowMillis = context.getNowMillis();
    long remainingMillis =
        isAged ? timeouts.getBroadcastAgeMillis() : timeouts.censorshipTimeoutMillis();
    boolean isLocal = sourceIndex == context.getReplicaIndex();
    PendingEntry pending =
        new PendingEntry(
            entry,
            sourceIndex,
            addedCount++,
            nowMillis,
            isLocal ? Long.MAX_VALUE : nowMillis + remainingMillis);
    entries.put(entry.getLeafHash(), pending);
    unsentEntries.addEntry(pending);
    if (isLocal) {

      broadcastQueue.add(pending);
      relayQueue.add(pending);
    }
    return true;
  }

  void remove(Entry entry) {
    PendingEntry pending = entries.remove(entry.getLeafHash());
    if (pending != null) {
      quotas.get(pending.sourceIndex).release(entry);
      unsentEntries.removeEntry(pending);
      broadcastQueue.remove(pending);
      relayQueue.remove(pending);
      Preverifier.findNonceSigner(entry).ifPresent(nonceSigners::clear);
    }
  }

  /** Marks all entries as not yet sent to the leader. */
  void resetLeaderQueue() {
    unsentEntries.replaceEntries(entries.values());
  }

  /** Marks all local entries as not yet broadcast. */
  void resetBroadcastQueue() {
    broadcastQueue.clear();
    entries.values().stream()
        .filter(pending -> pending.sourceIndex == context.getReplicaIndex())
        .forEach(broadcastQueue::add);
  }

  /**
   * Notes that this replica, as the leader, has put {@code pending} in a block, so that it needs no
   * preview.
   */
  public void markProposed(PendingEntry pending) {
    unsentEntries.removeEntry(pending);
  }

  /** Returns the local entries that {@link RelaySender} has not sent, oldest first. */
  SequencedSet<PendingEntry> getRelayQueue() {
    return relayQueue;
  }

  /** Returns {@link PendingEntry#getFirstSendMillis}, or its value for unsent if not pending. */
  long getFirstSendMillis(Entry entry) {
    PendingEntry pending = entries.get(entry.getLeafHash());
    return pending == null ? Long.MAX_VALUE : pending.getFirstSendMillis();
  }

  UnsentEntries getUnsentEntries() {
    return unsentEntries;
  }

  /** Forwards a peer's pending entry as a local one, since a client has submitted it here too. */
  void adoptEntry(Entry entry) {
    PendingEntry pending = Objects.requireNonNull(entries.get(entry.getLeafHash()));
    if (pending.queueIndex != context.getReplicaIndex() && unsentEntries.removeEntry(pending)) {
      pending.queueIndex = context.getReplicaIndex();
      unsentEntries.addEntry(pending);
    }
  }

  long getNextBroadcastMillis() {
    return broadcastQueue.isEmpty() ? Long.MAX_VALUE : getAgedMillis(broadcastQueue.getFirst());
  }

  /**
   * Returns aged local entries that have not been broadcast. The second half of their censorship
   * timeout starts now, so a replica that was slow to send them does not blame the leader.
   */
  List<Entry> takeBroadcastBatch(int maximumCount) {
    List<Entry> batch = collectAgedEntries(broadcastQueue, maximumCount);
    long overdueMillis = context.getNowMillis() + context.getTimeouts().getBroadcastAgeMillis();
    batch.forEach(_ -> broadcastQueue.removeFirst().limitOverdueMillis(overdueMillis));
    return batch;
  }

  List<Entry> getOldestAgedEntries(int maximumCount) {
    return collectAgedEntries(entries.sequencedValues(), maximumCount);
  }

  private List<Entry> collectAgedEntries(
      SequencedCollection<PendingEntry> candidates, int maximumCount) {
    long nowMillis = context.getNowMillis();
    EntryBatch batch = new EntryBatch(maximumCount);
    for (PendingEntry pending : candidates) {
      if (!batch.hasCapacity() || getAgedMillis(pending) > nowMillis) {
        break;
      }
      batch.add(pending.getEntry());
    }
    return batch.toList();
  }

  private long getAgedMillis(PendingEntry pending) {
    return pending.getArrivalMillis() + context.getTimeouts().getBroadcastAgeMillis();
  }
}
