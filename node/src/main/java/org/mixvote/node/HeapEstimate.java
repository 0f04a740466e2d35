package org.mixvote.node;

import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

/** The heap in which a node counts a full turnout without frequent collections. */
public final class HeapEstimate {
  private static final long BASE_BYTE_COUNT = 128L << 20;

  /**
   * Tables, segments, relayed chunks and the young generation, which stop growing with the roll.
   */
  private static final long MIXER_BOUNDED_BYTES_PER_VOTER = 500;

  private static final long REPLICA_BOUNDED_BYTES_PER_VOTER = 900;
  private static final int BOUNDED_VOTER_COUNT = 1_000_000;

  /**
   * The state and two decoded lists, with a mixer's prover or a replica's third list
   * (journal/decisions/node-memory.md).
   */
  private static final long BYTES_PER_VOTER = 750;

  /** The Terelius-Wikström proof also needs the commitments and the precomputed factors. */
  private static final long COMMITTED_BYTES_PER_VOTER = 3000;

  private HeapEstimate() {}

  public static long computeByteCount(Role role, ShuffleScheme scheme, int rollSize) {
    if (scheme.hasCommitments()) {
      return BASE_BYTE_COUNT + COMMITTED_BYTES_PER_VOTER * rollSize;
    }
    long boundedBytesPerVoter =
        role == Role.MIXER ? MIXER_BOUNDED_BYTES_PER_VOTER : REPLICA_BOUNDED_BYTES_PER_VOTER;
    return BASE_BYTE_COUNT
        + boundedBytesPerVoter * Math.min(rollSize, BOUNDED_VOTER_COUNT)
        + BYTES_PER_VOTER * rollSize;
  }
}
