package org.mixvote.testkit.simulation.invariant;

import java.util.function.Supplier;

/** The properties that the simulator checks. */
public enum Invariant {
  /** All replicas decide the same block at each height. */
  AGREEMENT,
  /** An honest replica's votes never contradict each other, across restarts and disks. */
  VOTE_CONSISTENCY,
  /** Every certified checkpoint, and every one that an honest replica signs, is of the one log. */
  CHECKPOINT_CONSISTENCY,
  /** An honest replica has fsynced every certified entry. */
  DURABILITY,
  /** A receipt names a certified entry, and a permanently rejected entry is never logged. */
  SUBMISSION_RESULT,
  /** An honest replica never declares its intact disk stale. */
  INTACT_DISK,
  /** No tick is beyond the allowed skew, no entry is logged twice, and nonces are rate-limited. */
  BLOCK_VALIDITY,
  /** An honest replica prepares no invalid or unjustified proposal. */
  PROPOSAL_VALIDITY,
  /** Equal logs give equal election states. */
  STATE_DETERMINISM,
  /** The cascade's input is exactly the last logged ballot of each voter. */
  BALLOT_COUNTING,
  /** No revocation meets a ballot, and no court order a decryption share, of the same log. */
  ORDERS,
  /** No false verdict or result is decisive. */
  VERDICT_CORRECTNESS,
  /** The sealed cascade has the shuffle of every mixer that runs and neither cheats nor stalls. */
  MIXER_INCLUSION,
  /** No replica throws an exception. */
  NO_EXCEPTION,
  /** After healing, submissions resolve, replicas recover and the election finishes. */
  PROGRESS;

  public void require(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new InvariantViolationException(this, description.get(), null);
    }
  }
}
