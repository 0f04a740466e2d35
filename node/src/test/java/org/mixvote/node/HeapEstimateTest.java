package org.mixvote.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

class HeapEstimateTest {
  private static final long GIBIBYTE = 1L << 30;

  /** The largest amount that a node had resident outside its heap. */
  private static final long NATIVE_BYTE_COUNT = 850L << 20;

  @Test
  void fourMillionVotersFitTheMemoryGoalsAndTheMinimumMachine() {
    assertThat(estimateHeap(Role.MIXER) + NATIVE_BYTE_COUNT).isLessThan(6 * GIBIBYTE);
    assertThat(estimateHeap(Role.REPLICA) + NATIVE_BYTE_COUNT).isLessThan(8 * GIBIBYTE);
    // The default heap limit is 70% of the memory.
    assertThat(estimateHeap(Role.MIXER)).isLessThan(8 * GIBIBYTE * 7 / 10);
  }

  private static long estimateHeap(Role role) {
    return HeapEstimate.computeByteCount(role, new ShuffleScheme.BayerGroth(1), 4_000_000);
  }
}
