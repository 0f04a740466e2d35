package org.mixvote.node.benchmark;

import java.util.Locale;

/** The parts of a trustee's work that the benchmark times. */
public enum Step {
  /** Generators, permutation commitment with its proof, and re-encryption factors. */
  PRECOMPUTE,
  VERIFY_COMMITMENT,
  /** Keep list, output list and its proof. */
  SHUFFLE,
  VERIFY_SHUFFLE,
  DECRYPTION_SHARE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
