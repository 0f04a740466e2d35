package org.mixvote.board.mempool;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.state.Entry;

/**
 * The pending entries not yet sent to the leader or, on the leader, to its followers. Each source
 * has its own queue, so that no peer's entries delay those of another source.
 */
final class UnsentEntries {
  private final ReplicaContext context;
  private final List<SequencedSet<PendingEntry>> queues;
  private int entryCount;

  UnsentEntries(ReplicaContext context) {
    this.context = context;
    this.queues = context.createPerReplica(LinkedHashSet::new);
  }

  int getEntryCount() {
    return entryCount;
  }

  boolean hasEntries(int sourceIndex) {
    return !queues.get(sourceIndex).isEmpty();
  }

  void addEntry(PendingEntry pending) {
    queues.get(pending.queueIndex).add(pending);
    entryCount++;
  }

  boolean removeEntry(PendingEntry pending) {
    boolean isRemoved = queues.get(pending.queueIndex).remove(pending);
    entryCount -= isRemoved ? 1 : 0;
    return isRemoved;
  }

  void replaceEntries(Collection<PendingEntry> entries) {
    queues.forEach(Set::clear);
    entryCount = 0;
    entries.forEach(this::addEntry);
  }

  /** Removes the oldest entry of {@code sourceIndex}, which the caller must send. */
  Entry takeEntry(int sourceIndex) {
    PendingEntry pending = queues.get(sourceIndex).removeFirst();
    entryCount--;
    pending.recordSend(context.getNowMillis());
    return pending.getEntry();
  }

  /** Removes entries of all sources in order of arrival, which is their order in a block. */
  List<Entry> takeOldestEntries(int maximumCount) {
    EntryBatch batch = new EntryBatch(maximumCount);
    while (batch.hasCapacity() && entryCount > 0) {
      batch.add(takeEntry(findOldestSource()));
    }
    return batch.toList();
  }

  private int findOldestSource() {
    int oldestIndex = 0;
    long oldestNumber = Long.MAX_VALUE;
    for (int index = 0; index < queues.size(); index++) {
      if (hasEntries(index) && queues.get(index).getFirst().sequenceNumber < oldestNumber) {
        oldestIndex = index;
        oldestNumber = queues.get(index).getFirst().sequenceNumber;
      }
    }
    return oldestIndex;
  }
}
