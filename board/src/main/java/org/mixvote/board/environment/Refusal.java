package org.mixvote.board.environment;

/** The reasons for withholding a PREPARE from a justified proposal. */
public enum Refusal {
  /** The block does not extend this replica's log. */
  WRONG_PREVIOUS_ROOT,
  TOO_MANY_ENTRIES,
  NON_MONOTONIC_TICK,
  /** A fresh block names an author other than the round's leader. */
  WRONG_AUTHOR,
  /** A fresh block's tick is too far from the local clock. */
  CLOCK_SKEW,
  /** A fresh block's tick passes the deadline of an entry that this replica holds. */
  OMITTED_DUE_ENTRY,
  /** An entry is already in the block or the log, or is a replica's second nonce in the block. */
  DUPLICATE_ENTRY,
  INVALID_ENTRY,
  /** A fresh block omits a valid overdue entry without being full of older ones. */
  CENSORSHIP
}
