package org.mixvote.crypto.shuffle;

import org.mixvote.math.ScalarArray;

/** The secrets of a shuffle: {@code w'_i = w_permutation[i] + factors[i]·PK}. */
@SuppressWarnings("ArrayRecordComponent") // Large, and never compared or modified.
public record ShuffleWitness(int[] permutation, ScalarArray factors) {
  public ShuffleWitness {
    if (permutation.length != factors.size()) {
      throw new IllegalArgumentException(
          "permutation has %s elements, but factors has %s"
              .formatted(permutation.length, factors.size()));
    }
  }

  @Override
  public String toString() {
    return "ShuffleWitness[redacted]";
  }
}
