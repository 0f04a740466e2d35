package org.mixvote.node;

import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

/** The heap in which a node counts a full turnout without frequent collections. */
public final class HeapEstimate {
  private static final long BASE_BYTE_COUNT = 128L << 20;

  /**
   * Tables, segments, relayed chunks and the young generation, which stop growing with the roll.
   */
  private static final long BOUNDED_BYTES_PER_VOTER = 500;

  private static final int BOUNDED_VOTER_COUNT = 1_000_000;

  /** The state, two decoded lists, and the prover with its output (journal/node-memory.md). */
  private static final long MIXER_BYTES_PER_VOTER = 850;

  /** The state, the log's indexes, three decoded lists and a larger young generation. */
  private static final long REPLICA_BYTES_PER_VOTER = 850;

  /** The Terelius-Wikström proof also needs the commitments and the precomputed factors. */
  private static final long COMMITTED_BYTES_PER_VOTER = 3000;

  private HeapEstimate() {}

  public static long computeByteCount(Role role, ShuffleScheme scheme, int rollSize) {
    if (scheme.hasCommitments()) {
      return BASE_BYTE_COUNT + COMMITTED_BYTES_PER_VOTER * rollSize;
    }
    long bytesPerVoter = role == Role.MIXER ? MIXER_BYTES_PER_VOTER : REPLICA_BYTES_PER_VOTER;
    return BASE_BYTE_COUNT
        + BOUNDED_BYTES_PER_VOTER * Math.min(rollSize, BOUNDED_VOTER_COUNT)
        + bytesPerVoter * rollSize;
  }
}
