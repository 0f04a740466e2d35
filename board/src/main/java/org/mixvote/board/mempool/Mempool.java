package org.mixvote.board.mempool;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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
  private final SequencedSet<PendingEntry> leaderQueue = new LinkedHashSet<>();
  private final SequencedSet<PendingEntry> broadcastQueue = new LinkedHashSet<>();
  private final BitSet nonceSigners = new BitSet();

  public Mempool(ReplicaContext context) {
    this.context = context;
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
            entry, sourceIndex, nowMillis, isLocal ? Long.MAX_VALUE : nowMillis + remainingMillis);
    entries.put(entry.getLeafHash(), pending);
    leaderQueue.add(pending);
    if (isLocal) {

      broadcastQueue.add(pending);
    }
    return true;
  }

  void remove(Entry entry) {
    PendingEntry pending = entries.remove(entry.getLeafHash());
    if (pending != null) {
      quotas.get(pending.sourceIndex).release(entry);
      leaderQueue.remove(pending);
      broadcastQueue.remove(pending);
      Preverifier.findNonceSigner(entry).ifPresent(nonceSigners::clear);
    }
  }

  /** Marks all entries as not yet sent to the leader. */
  void resetLeaderQueue() {
    leaderQueue.clear();
    leaderQueue.addAll(entries.values());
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
    leaderQueue.remove(pending);
  }

  /**
   * Returns the number of entries not yet sent to the leader or, on the leader, to its followers.
   */
  int getUnsentCount() {
    return leaderQueue.size();
  }

  List<Entry> takeLeaderBatch(int maximumCount) {
    EntryBatch batch = new EntryBatch(maximumCount);
    while (batch.hasCapacity() && !leaderQueue.isEmpty()) {
      batch.add(leaderQueue.removeFirst().getEntry());
    }
    return batch.toList();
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
