package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuplicateKeyDetectorTest {
  private static final Hash FIRST = Hash.compute(new byte[] {1});
  private static final Hash SECOND = Hash.compute(new byte[] {2});

  /** The second process appears at time 30, so only a living first one has a reply of time 45. */
  @ParameterizedTest
  @CsvSource({"20, false", "45, true"})
  void lateRequestCountsOnlyIfItsSenderOverlapped(long lastReplyMillis, boolean isExpected) {
    DuplicateKeyDetector detector = new DuplicateKeyDetector();
    detector.recordRequest(FIRST, 0, 10);
    detector.recordRequest(FIRST, 10, 20);
    detector.recordRequest(SECOND, 0, 30);
    detector.recordRequest(SECOND, 30, 40);

    detector.recordRequest(FIRST, lastReplyMillis, 50);
    detector.recordRequest(SECOND, 40, 60);

    assertThat(detector.hasDuplicateKey(60)).isEqualTo(isExpected);
  }
}
