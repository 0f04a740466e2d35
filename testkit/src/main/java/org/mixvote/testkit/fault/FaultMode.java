package org.mixvote.testkit.fault;

/** The variants of {@code withhold} and {@code cheat}; testkit/README.md defines each one. */
public enum FaultMode {
  SHUFFLE_OUTPUT(Operation.SHUFFLE),
  DECRYPTION_SHARE(Operation.DECRYPTION_SHARE),
  DROP_CIPHERTEXT(Operation.SHUFFLE),
  DUPLICATE_CIPHERTEXT(Operation.SHUFFLE),
  REPLACE_CIPHERTEXT(Operation.SHUFFLE),
  ALTER_PAIR_PRESERVING_PRODUCT(Operation.SHUFFLE),
  EQUIVOCATE(Operation.SHUFFLE),
  ACCEPT_INVALID_INPUT(Operation.SHUFFLE),
  INVALID_DECRYPTION_SHARE(Operation.DECRYPTION_SHARE),
  DECRYPT_UNMIXED_BALLOTS(Operation.SHUFFLE),
  INVALID_DEAL(Operation.DEAL),
  FALSE_COMPLAINT(Operation.DEAL),
  LATE_COMPLAINT(Operation.DEAL),
  INVALID_LAST_SHARE(Operation.DEAL),
  STRETCH_TICKS(Operation.CONSENSUS),
  STALL_RELAY(Operation.RELAY),
  CORRUPT_RELAY(Operation.RELAY),
  SLOW_RELAY(Operation.RELAY),
  FLOOD_TINY_ENTRIES(Operation.CONSENSUS),
  FLOOD_INVALID_DEALS(Operation.CONSENSUS),
  FLOOD_UNLISTED_BALLOTS(Operation.CONSENSUS),
  FLOOD_FORGED_VOTES(Operation.CONSENSUS),
  FLOOD_BLOCK_REQUESTS(Operation.CONSENSUS),
  FALSE_SEED(Operation.SHUFFLE),
  ANNOUNCE_DECOY(Operation.SHUFFLE),
  DELAY_BLOBS(Operation.RELAY),
  FALSE_VERDICT(Operation.VERDICT),
  FALSE_RESULT(Operation.RESULT);

  private final Operation operation;

  FaultMode(Operation operation) {
    this.operation = operation;
  }

  /** Returns the operation in which this mode takes effect. */
  public Operation getOperation() {
    return operation;
  }

  FaultAction getAction() {
    return this == SHUFFLE_OUTPUT || this == DECRYPTION_SHARE
        ? FaultAction.WITHHOLD
        : FaultAction.CHEAT;
  }
}
