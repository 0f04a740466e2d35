package org.mixvote.testkit.fault;

import org.mixvote.election.participant.Role;

/**
 * A step of a node. All but {@code CONSENSUS} and {@code RELAY} end with its trustee's log entry.
 */
public enum Operation {
  DEAL(FaultPhase.CEREMONY),
  CONSENSUS(FaultPhase.VOTING),
  SHUFFLE(FaultPhase.MIXING),
  VERDICT(FaultPhase.MIXING),
  RELAY(FaultPhase.MIXING),
  DECRYPTION_SHARE(FaultPhase.DECRYPTION),
  RESULT(FaultPhase.DECRYPTION);

  private final FaultPhase phase;

  Operation(FaultPhase phase) {
    this.phase = phase;
  }

  public FaultPhase getPhase() {
    return phase;
  }

  public boolean isPerformedBy(Role role) {
    return role == Role.REPLICA || (this != CONSENSUS && this != VERDICT && this != RESULT);
  }

  /** Returns whether the entries of the fastest trustees make those of the others obsolete. */
  public boolean endsAtThreshold() {
    return this != DEAL && this != SHUFFLE;
  }
}
