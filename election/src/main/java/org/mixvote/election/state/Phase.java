package org.mixvote.election.state;

/** The stages of an election. */
public enum Phase {
  KEY_CEREMONY,
  AWAITING_OPENING,
  VOTING,
  /**
   * The closing time fell in or shortly after an outage. A postponement restores the earlier phase.
   */
  SUSPENDED,
  MIXING,
  DECRYPTION,
  FINISHED
}
