package org.mixvote.election.result;

import java.util.Locale;

/** How an election ended. */
public enum Outcome {
  /** A quorum of replicas posted the same tally. */
  CERTIFIED,
  /** Polls closed below the manifest's minimum ballot count, so nothing is decrypted. */
  TOO_FEW_BALLOTS,
  /** A quorum of replica operators ended the election before any decryption. */
  CANCELLED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
