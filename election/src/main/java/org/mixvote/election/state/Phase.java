package org.mixvote.election.state;

/** The stages of an election, in order. */
public enum Phase {
  KEY_CEREMONY,
  AWAITING_OPENING,
  VOTING,
  /**
   * The closing time fell in or shortly after an outage. A postponement restores the earlier phase.
   */
  SUSPENDED,
  MIXING,
  /** The cascade is sealed, and decryption waits for the end of the embargo. */
  EMBARGOED,
  DECRYPTION,
  FINISHED
}
