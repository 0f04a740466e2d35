package org.mixvote.testkit.simulation.plan;

/** The faults that the simulator injects. */
public enum Fault {
  MESSAGE_LOSS,
  MESSAGE_DELAY,
  MESSAGE_REORDERING,
  MESSAGE_DUPLICATION,
  /** Drops the COMMIT votes of round 0, so that prepared blocks are proposed again. */
  COMMIT_LOSS,
  PARTITION,
  ONE_WAY_PARTITION,
  CLOCK_SKEW,
  PAUSE,
  CRASH,
  /** Crashes a replica between a write and its fsync. */
  CRASH_BEFORE_FSYNC,
  CLUSTER_POWER_LOSS,
  /** A consequence of the crashes, which is counted but not separately enabled. */
  UNSYNCED_WRITE_LOSS,
  EMPTY_DISK,
  /** An old disk that the operator has declared as restored. */
  RESTORED_DISK,
  /** An old disk that nobody has declared. */
  UNDECLARED_ROLLBACK,
  DAMAGED_BLOCK,
  CHEATING_MIXER,
  STALLING_MIXER,
  TWINS,
  EQUIVOCATION,
  INVALID_PROPOSAL,
  CENSORSHIP,
  SLOW_LEADER,
  SELECTIVE_SILENCE,
  FALSE_VERDICT,
  FALSE_REJOIN_CLAIM,
  /** Shows a rejoining replica a genuine vote that its disk no longer holds. */
  PRUNED_VOTE_CLAIM,
  FALSE_CATCH_UP,
  NONCE_FLOOD,
  UNJUSTIFIED_PROPOSAL,
  SLOW_DISK,
  SLOW_LINK
}
