package org.mixvote.common;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/** Detects that the latest write has failed, or that one does not return. Thread-safe. */
public final class WriteMonitor {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  private final LongSupplier nanoClock;
  private final Queue<Long> pendingStartNanos = new ConcurrentLinkedQueue<>();
  private volatile Optional<IOException> lastFailure = Optional.empty();

  public WriteMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public void runWrite(Write write) throws IOException {
    Long startNanos = nanoClock.getAsLong();
    pendingStartNanos.add(startNanos);
    try {
      write.run();
      lastFailure = Optional.empty();
    } catch (IOException failure) {
      lastFailure = Optional.of(failure);
      throw failure;
    } finally {
      pendingStartNanos.remove(startNanos);
    }
  }

  public Optional<IOException> findFailure() {
    return Optional.ofNullable(pendingStartNanos.peek())
        .filter(startNanos -> nanoClock.getAsLong() - startNanos > TIMEOUT.toNanos())
        .map(_ -> new IOException("a write has not returned for " + TIMEOUT.toSeconds() + " s"))
        .or(() -> lastFailure);
  }
}
