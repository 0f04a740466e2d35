package org.mixvote.trustee.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

class ConnectionDutyTest {
  private final ElectionDriver driver = new ElectionDriver(new TestElection(4, 3, 12));
  private int probeCount;
  private final ConnectionDuty duty =
      new ConnectionDuty(
          _ -> {
            probeCount++;
            throw new IOException("no quorum");
          });

  @Test
  void probesOnceInEachIntervalUntilTheCloseEvenIfProbesFail() {
    driver.openPolls();
    assertThat(countProbesAfter(0)).isEqualTo(1);
    assertThat(countProbesAfter(ConnectionDuty.INTERVAL_MS - 1000)).isEqualTo(1);
    assertThat(countProbesAfter(1000)).isEqualTo(2);

    driver.closePolls();

    assertThat(countProbesAfter(ConnectionDuty.INTERVAL_MS)).isEqualTo(2);
  }

  private int countProbesAfter(long durationMs) {
    driver.advanceUptime(durationMs);
    duty.handleSnapshot(driver.getSnapshot());
    return probeCount;
  }
}
