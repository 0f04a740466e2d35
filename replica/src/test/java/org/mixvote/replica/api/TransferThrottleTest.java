package org.mixvote.replica.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferThrottleTest {
  @Test
  void limitsEachRequestAndTheTotalOnlyWhilePollsAreOpen() {
    AtomicBoolean arePollsOpen = new AtomicBoolean(true);
    TransferThrottle throttle = TransferThrottle.createForTrustees(arePollsOpen::get);
    long[] delaysMillis =
        LongStream.generate(() -> throttle.reserveDelayNanos(1_000_000, 0) / 1_000_000)
            .limit(500)
            .toArray();
    assertThat(delaysMillis).startsWith(400).endsWith(10_000);
    assertThat(delaysMillis[39]).isEqualTo(1000);
    arePollsOpen.set(false);
    assertThat(throttle.reserveDelayNanos(1_000_000, 0)).isZero();
  }
}
