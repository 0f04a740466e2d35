package org.mixvote.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;

class HeapWarmUpTest {
  @ParameterizedTest
  @CsvSource({"MIXER, 999999, 0", "MIXER, 1000000, 3134217728", "REPLICA, 4000000, 9731564544"})
  void growsOnlyForALargeRollAndStaysBelowTheLimit(
      Role role, int rollSize, long expectedByteCount) {
    assertThat(
            HeapWarmUp.computeByteCount(
                role, ShuffleScheme.TERELIUS_WIKSTROM, rollSize, 10_000_000_000L))
        .isEqualTo(expectedByteCount);
  }
}
