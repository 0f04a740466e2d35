package org.mixvote.testkit.scenario.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Reads the states of a process's threads from Linux's /proc. */
final class ProcessStates {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Stopped, stopped by a tracer, zombie or dead. */
  private static final Pattern INACTIVE_STATE = Pattern.compile("\nState:\\s+[TtZX]");

  private ProcessStates() {}

  /**
   * Waits until every thread of {@code process} has stopped or exited: after SIGSTOP, each first
   * completes its current system call. Without /proc, it returns at once.
   */
  static void waitUntilStopped(Process process, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (hasActiveThread(process)) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new IOException(
            "process %s has not stopped after %s ms".formatted(process.pid(), timeout.toMillis()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean hasActiveThread(Process process) {
    File[] threadDirectories = new File("/proc/" + process.pid() + "/task").listFiles();
    return threadDirectories != null
        && Arrays.stream(threadDirectories).anyMatch(ProcessStates::isThreadActive);
  }

  private static boolean isThreadActive(File threadDirectory) {
    try {
      String status =
          Files.readString(threadDirectory.toPath().resolve("status"), StandardCharsets.ISO_8859_1);
      return !INACTIVE_STATE.matcher(status).find();
    } catch (IOException exception) {
      // The thread may have exited since the listing.
      return threadDirectory.exists();
    }
  }
}
