package org.mixvote.transport.admission;

import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Schedules the TLS handshakes of one event loop, to which it is confined. Clients are served in
 * round-robin order, established connections keep half of the loop's time, and the excess is
 * refused before any cryptography.
 */
final class HandshakeQueue {
  private static final long MINIMUM_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAXIMUM_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  interface Handshake {
    void processMessages();

    void refuseHandshake();
  }

  private final FairShareTable<Handshake> handshakes = new FairShareTable<>();
  private final ScheduledExecutorService eventLoop;
  private final int capacity;
  private boolean isScheduled;

  HandshakeQueue(ScheduledExecutorService eventLoop, int capacity) {
    this.eventLoop = eventLoop;
    this.capacity = capacity;
  }

  /** At capacity, a handshake that has not started displaces a heavier client's or is refused. */
  void addHandshake(ClientId client, Handshake handshake, boolean hasStarted) {
    if (!hasStarted && handshakes.countItems() >= capacity) {
      Handshake refused = handshakes.findItemOfHeavierClient(client).orElse(handshake);
      refused.refuseHandshake();
      if (!handshakes.removeItem(refused)) {
        return;
      }
    }
    handshakes.addItem(client, handshake);
    scheduleSlice();
  }

  void removeHandshake(Handshake handshake) {
    handshakes.removeItem(handshake);
  }

  /** Unlike a submitted task, a scheduled one lets the loop poll its sockets between slices. */
  private void scheduleSlice() {
    if (!isScheduled && handshakes.countItems() > 0) {
      isScheduled = true;
      long scheduleNanos = System.nanoTime();
      var _ = eventLoop.schedule(() -> runSlice(scheduleNanos), 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice(long scheduleNanos) {
    isScheduled = false;
    long startNanos = System.nanoTime();
    long sliceNanos =
        Math.clamp(startNanos - scheduleNanos, MINIMUM_SLICE_NANOS, MAXIMUM_SLICE_NANOS);
    Optional<Handshake> next;
    do {
      next = handshakes.pollItem();
      next.ifPresent(Handshake::processMessages);
    } while (next.isPresent() && System.nanoTime() - startNanos < sliceNanos);
    scheduleSlice();
  }
}
