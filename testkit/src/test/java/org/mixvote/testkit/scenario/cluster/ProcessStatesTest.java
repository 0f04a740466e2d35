package org.mixvote.testkit.scenario.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessStatesTest {
  @Test
  void returnsOnlyAfterTheLastWriteBeforeTheStop(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-c", "sleep 0.2; : > last-write; kill -STOP $$")
            .directory(directory.toFile())
            .start();
    try {
      ProcessStates.waitUntilStopped(process, Duration.ofMinutes(1));

      assertThat(directory.resolve("last-write")).exists();
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void timesOutUnlessTheProcessHasStoppedOrExited() throws IOException, InterruptedException {
    Process process = new ProcessBuilder("cat").start();
    try {
      assertThatIOException()
          .isThrownBy(() -> ProcessStates.waitUntilStopped(process, Duration.ofMillis(10)))
          .withMessageEndingWith("has not stopped after 10 ms");
    } finally {
      process.destroyForcibly().waitFor();
    }
    ProcessStates.waitUntilStopped(process, Duration.ZERO);
  }
}
