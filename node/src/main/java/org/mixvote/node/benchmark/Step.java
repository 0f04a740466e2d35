package org.mixvote.node.benchmark;

import java.util.Locale;

/** The parts of a trustee's work that the benchmark times. */
public enum Step {
  /** The work that needs no input: generators, factors, and masks or a proven commitment. */
  PRECOMPUTE,
  /** Zero for a proof without commitments. */
  VERIFY_COMMITMENT,
  /** The output list and its proof, and a keep list if the proof has one. */
  SHUFFLE,
  VERIFY_SHUFFLE,
  DECRYPTION_SHARE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
