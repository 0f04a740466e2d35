package org.mixvote.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

class HeapEstimateTest {
  private static final long GIBIBYTE = 1L << 30;

  /** The largest amount that a node had resident outside its heap. */
  private static final long NATIVE_BYTE_COUNT = 850L << 20;

  @ParameterizedTest
  @ValueSource(ints = {4_000_000, 50_000_000, 1 << 26})
  void trusteeNeedsAtMostOneGibibyteAndAThousandBytesForEachVoter(int rollSize) {
    for (Role role : Role.values()) {
      assertThat(HeapEstimate.computeByteCount(role, new ShuffleScheme.BayerGroth(1), rollSize))
          .isBetween(500L * rollSize, GIBIBYTE + 1000L * rollSize - NATIVE_BYTE_COUNT);
    }
  }
}
