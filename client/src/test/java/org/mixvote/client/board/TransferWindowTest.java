package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final Duration TARGET_DURATION = Duration.ofSeconds(10);

  private long timeNanos;
  private final TransferWindow window = new TransferWindow(TARGET_DURATION, () -> timeNanos);

  @Test
  void fastTransfersEnlargeTheWindowAndASlowOneHalvesIt() throws IOException {
    runFastTransfers(7);
    runTransfer(Duration.ofSeconds(7));
    runTransfer(Duration.ofSeconds(11));

    assertThat(measureSize()).isEqualTo(4);
  }

  @Test
  void windowIsOneTransferAfterAnIdlePeriod() throws IOException {
    runFastTransfers(7);
    timeNanos += 2 * TARGET_DURATION.toNanos();

    assertThat(measureSize()).isEqualTo(1);
  }

  @Test
  void failuresReleaseTheirRoomAndNeverEnlargeOrCloseTheWindow() throws IOException {
    for (Duration duration : new Duration[] {Duration.ofSeconds(30), Duration.ZERO}) {
      assertThatThrownBy(
              () ->
                  window.runTransfer(
                      () -> {
                        timeNanos += duration.toNanos();
                        throw new IOException("injected failure");
                      }))
          .hasMessage("injected failure");
    }

    assertThat(measureSize()).isEqualTo(1);
  }

  private void runFastTransfers(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      runTransfer(Duration.ofSeconds(1));
    }
  }

  private void runTransfer(Duration duration) throws IOException {
    window.runTransfer(
        () -> {
          timeNanos += duration.toNanos();
          return new byte[0];
        });
  }

  /** Nests transfers on an interrupted thread, so that the first one that must wait throws. */
  private int measureSize() throws IOException {
    Thread.currentThread().interrupt();
    try {
      return window.runTransfer(() -> new byte[measureSize() + 1]).length;
    } catch (InterruptedIOException _) {
      return 0;
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
