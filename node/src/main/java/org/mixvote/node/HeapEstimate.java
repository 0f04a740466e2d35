package org.mixvote.node;

import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

/** The heap in which a node counts a full turnout without frequent collections. */
public final class HeapEstimate {
  private static final long BASE_BYTE_COUNT = 128L << 20;

  /** The state, two decoded lists, the relay's chunks and the prover (journal/node-memory.md). */
  private static final long MIXER_BYTES_PER_VOTER = 1300;

  /** Also a third list, the log's indexes and the decryption shares of one shard. */
  private static final long REPLICA_BYTES_PER_VOTER = 1650;

  /** The Terelius-Wikström proof also needs the commitments and the precomputed factors. */
  private static final long COMMITTED_BYTES_PER_VOTER = 3000;

  private HeapEstimate() {}

  public static long computeByteCount(Role role, ShuffleScheme scheme, int rollSize) {
    long bytesPerVoter = role == Role.MIXER ? MIXER_BYTES_PER_VOTER : REPLICA_BYTES_PER_VOTER;
    return BASE_BYTE_COUNT
        + rollSize * (scheme.hasCommitments() ? COMMITTED_BYTES_PER_VOTER : bytesPerVoter);
  }
}
