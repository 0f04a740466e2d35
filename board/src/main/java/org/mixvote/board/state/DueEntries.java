package org.mixvote.board.state;

import java.util.Optional;

/**
 * Entries that must be logged before the board time reaches a deadline. A block starts with its
 * tick, so after an outage across that deadline they need a block that does not advance the time.
 * Called on the consensus thread, while no speculation is open.
 */
public interface DueEntries {
  DueEntries NONE =
      new DueEntries() {
        @Override
        public boolean isDue(Entry entry, long earliestMillis, long latestMillis) {
          return false;
        }

        @Override
        public Optional<Entry> findDueEntry(long timeMillis) {
          return Optional.empty();
        }
      };

  /**
   * Returns whether {@code entry} has a deadline that {@code latestMillis} has reached, and has not
   * expired at {@code earliestMillis}. The entry has passed preverification.
   */
  boolean isDue(Entry entry, long earliestMillis, long latestMillis);

  /**
   * Returns an entry that this replica holds, that is valid after a tick 1 ms later than the last,
   * and that may be too late after a tick at {@code timeMillis}.
   */
  Optional<Entry> findDueEntry(long timeMillis);
}
