package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteMonitorTest {
  @Test
  void blockedWriteIsAFailureUntilItReturns() throws IOException {
    AtomicLong nanos = new AtomicLong();
    WriteMonitor monitor = new WriteMonitor(nanos::get);

    monitor.runWrite(
        () -> {
          nanos.addAndGet(WriteMonitor.TIMEOUT.toNanos());
          assertThat(monitor.findFailure()).isEmpty();
          nanos.incrementAndGet();
          assertThat(monitor.findFailure()).isPresent();
        });

    assertThat(monitor.findFailure()).isEmpty();
  }
}
