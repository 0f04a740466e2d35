package org.mixvote.board.mempool;

import org.mixvote.board.state.Entry;

/** An entry in the mempool. Its times are monotonic and carry across heights. */
public final class PendingEntry {
  final int sourceIndex;
  final long sequenceNumber;

  /** The source in whose share the entry is forwarded. */
  int queueIndex;

  private final Entry entry;
  private final long arrivalMillis;
  private long overdueMillis;
  private long firstSendMillis = Long.MAX_VALUE;

  PendingEntry(
      Entry entry, int sourceIndex, long sequenceNumber, long arrivalMillis, long overdueMillis) {
    this.entry = entry;
    this.sourceIndex = sourceIndex;
    this.sequenceNumber = sequenceNumber;
    this.queueIndex = sourceIndex;
    this.arrivalMillis = arrivalMillis;
    this.overdueMillis = overdueMillis;
  }

  public Entry getEntry() {
    return entry;
  }

  public long getArrivalMillis() {
    return arrivalMillis;
  }

  /** Returns the time from which a fresh proposal must not omit the entry. */
  public long getOverdueMillis() {
    return overdueMillis;
  }

  /** Returns when this replica first sent the entry to a leader, or {@link Long#MAX_VALUE}. */
  public long getFirstSendMillis() {
    return firstSendMillis;
  }

  void limitOverdueMillis(long latestMillis) {
    overdueMillis = Math.min(overdueMillis, latestMillis);
  }

  void recordSend(long nowMillis) {
    firstSendMillis = Math.min(firstSendMillis, nowMillis);
  }
}
