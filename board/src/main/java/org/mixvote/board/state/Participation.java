package org.mixvote.board.state;

/** The stages that a replica passes through after every start. */
public enum Participation {
  /** Fewer than 2f peers have replied to this start's nonce. */
  JOINING(0),
  /** The log is shorter than a certified checkpoint that a peer has shown. */
  CATCHING_UP(1),
  /** The disk was old, empty or damaged: the replica signs nothing until its nonce is logged. */
  AWAITING_NONCE(2),
  VOTING(3);

  private final int code;

  Participation(int code) {
    this.code = code;
  }

  /** Returns the value on the wire. */
  public int getCode() {
    return code;
  }

  public boolean isCaughtUp() {
    return this == AWAITING_NONCE || this == VOTING;
  }
}
