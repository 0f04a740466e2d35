package org.mixvote.administration.proposal;

/** What the replicas have established about a logged change. */
public enum ChangeState {
  IN_EFFECT,
  SUPERSEDED,
  UNKNOWN;

  public static ChangeState of(boolean isSuperseded) {
    return isSuperseded ? SUPERSEDED : IN_EFFECT;
  }
}
