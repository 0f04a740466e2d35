package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProofDimensionsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 6, 1, 2, 0",
    "2, 6, 2, 2, 1",
    "3, 0, 2, 2, 0",
    "10, 6, 4, 3, 2",
    "1001, 1, 32, 32, 1",
    "1025, 6, 64, 17, 6",
    "4000000, 1, 64, 62500, 1",
    "67108864, 0, 64, 1048576, 0"
  })
  void dimensionsAndSizeMatchTheSpecification(
      int ballotCount, int roundLimit, int m, int n, int r) {
    ProofDimensions dimensions = ProofDimensions.derive(ballotCount, roundLimit);
    long l = m >> r;
    long byteCount =
        m > 1
            ? 33 * (5L * m + 6L * r + l + 7) + 32 * ((4 + l) * n + l + 6)
            : 297 + 32 * (3L * n + 4);

    assertThat(
            List.of(
                dimensions.getRowCount(), dimensions.getColumnCount(), dimensions.getRoundCount()))
        .containsExactly(m, n, r);
    assertThat((long) dimensions.getRecordCount()).isEqualTo(Math.ceilDiv(byteCount, 32));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "67108865, 1", "10, -1", "10, 7"})
  void valuesOutsideTheLimitsAreRefused(int ballotCount, int roundLimit) {
    assertThatThrownBy(() -> ProofDimensions.derive(ballotCount, roundLimit))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
