package org.mixvote.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWarmUpTest {
  @ParameterizedTest
  @CsvSource({"999999, 0", "1000000, 4000000000", "4000000, 9731564544"})
  void growsOnlyForALargeRollAndStaysBelowTheLimit(int rollSize, long expectedByteCount) {
    assertThat(HeapWarmUp.computeByteCount(rollSize, 10_000_000_000L)).isEqualTo(expectedByteCount);
  }
}
