package org.mixvote.board.state;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.mixvote.tlog.cache.EntrySummary;

/** The deterministic application whose entries the board orders. An exception stops the board. */
public interface StateMachine {
  /**
   * Runs the expensive checks that do not depend on the order of entries, and returns the failures
   * by index in {@code entries}. Must be thread-safe and monotonic: an entry that passes once would
   * pass in every later state. Never receives ticks or rejoin nonces.
   */
  Map<Integer, Rejection> preverify(List<Entry> entries);

  /**
   * Starts a disposable extension of the applied state. Called on the consensus thread, for every
   * block and every submission. At most one is open at a time, and none during {@link #apply}.
   */
  Speculation beginSpeculation();

  /**
   * Applies one decided, durable block, whose tick has log index {@code firstIndex}. Called on the
   * consensus thread, or while the board opens. A quorum has validated the block, but this replica
   * may not have.
   */
  void apply(long firstIndex, List<Entry> entries);

  /** Applies a stored, hash-checked block that has passed {@link #apply}, while the board opens. */
  default void replay(long firstIndex, List<Entry> entries) {
    apply(firstIndex, entries);
  }

  /** Returns what {@link #replaySummaries} needs of an applied entry. A board entry stays whole. */
  default byte[] summarizeEntry(Entry entry) {
    return entry.getBytes();
  }

  /** Like {@link #replay}, for a block that this replica has summarized after applying it. */
  default void replaySummaries(long firstIndex, List<EntrySummary> summaries) {
    replay(firstIndex, summaries.stream().map(summary -> Entry.of(summary.copyBody())).toList());
  }

  default DueEntries getDueEntries() {
    return DueEntries.NONE;
  }

  /**
   * Returns the wall time from which a tick alone changes the applied state, so that an idle leader
   * proposes one then, and not only after the tick interval. Called on the consensus thread.
   */
  default OptionalLong findTransitionTimeMillis() {
    return OptionalLong.empty();
  }

  /**
   * Returns whether the applied state must stay available to clients without a quorum, which may
   * then never certify another checkpoint. Called on the consensus thread.
   */
  default boolean isFinal() {
    return false;
  }

  /** Returns whether the application has recorded a fork. Called while the board opens. */
  default boolean hasForkAlarm() {
    return false;
  }
}
