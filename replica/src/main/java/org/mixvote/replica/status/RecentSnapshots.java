package org.mixvote.replica.status;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.mixvote.election.state.ElectionSnapshot;

/** The states after the newest blocks, up to the block with the outcome. Thread-safe. */
public final class RecentSnapshots {
  /** A peer asks for a block that is about a round trip old. */
  private static final int MAXIMUM_SNAPSHOT_COUNT = 128;

  private final NavigableMap<Long, ElectionSnapshot> snapshots = new TreeMap<>();

  /** Ignores blocks after the outcome, because each copy of a finished log ends at another one. */
  public synchronized void recordSnapshot(ElectionSnapshot snapshot) {
    if (snapshots.isEmpty() || snapshots.lastEntry().getValue().getOutcome().isEmpty()) {
      snapshots.put(snapshot.logSize(), snapshot);
    }
    if (snapshots.size() > MAXIMUM_SNAPSHOT_COUNT) {
      snapshots.pollFirstEntry();
    }
  }

  /** Returns the newest state with at most {@code maximumLogSize} entries. */
  synchronized Optional<ElectionSnapshot> findSnapshot(long maximumLogSize) {
    return Optional.ofNullable(snapshots.floorEntry(maximumLogSize)).map(Map.Entry::getValue);
  }
}
