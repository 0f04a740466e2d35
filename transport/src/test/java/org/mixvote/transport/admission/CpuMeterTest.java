package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  @TempDir private Path directory;

  @Test
  void stolenTimeCountsAsUsedAndWaitingForADiskDoesNot() throws IOException {
    Path file = Files.writeString(directory.resolve("stat"), "cpu  5 0 5 900 0 0 0 0 0 0\n");
    CpuMeter meter = new CpuMeter(file, () -> 0);

    Files.writeString(file, "cpu  35 0 15 915 5 0 10 30 20 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n");

    assertThat(meter.measureUtilization()).isEqualTo(0.8);
  }

  @Test
  void processTimeServesWithoutTheFile() {
    CpuMeter meter = new CpuMeter(directory.resolve("absent"), System::nanoTime);

    assertThat(meter.measureUtilization()).isPositive().isFinite();
  }
}
