package org.mixvote.testkit.fault;

/** What a fault does to its node; testkit/README.md defines each action. */
public enum FaultAction {
  KILL,
  PAUSE,
  RESTART,
  SNAPSHOT_DISK,
  PARTITION,
  STALL,
  WITHHOLD,
  CHEAT,
  FILL_DISK,
  RUN_TWICE,
  HOLD_CONNECTIONS,
  LIMIT_DESCRIPTORS,
  FLOOD,
  POSTPONE,
  MARK_BALLOT;

  /** Returns whether operators or voters perform the action, so that it concerns no node. */
  public boolean isClientAction() {
    return this == POSTPONE || this == MARK_BALLOT;
  }

  /** Returns whether the node's own code deviates from the protocol. */
  public boolean isByzantine() {
    return this == STALL || this == WITHHOLD || this == CHEAT;
  }
}
