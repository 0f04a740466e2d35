package org.mixvote.transport.http;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.mixvote.transport.admission.FairShareTable;

/**
 * Tracks the exchanges of one listener that wait for their client to send or receive a body.
 *
 * <p>At capacity the heaviest client's oldest transfer is aborted. Thread-safe.
 */
final class TransferMonitor {
  private final int capacity;
  private final Duration timeout;
  private final LongAdder abortedCount = new LongAdder();
  private final FairShareTable<ServerExchange> transfers = new FairShareTable<>();

  TransferMonitor(int capacity, Duration timeout) {
    this.capacity = capacity;
    this.timeout = timeout;
  }

  long getAbortedCount() {
    return abortedCount.sum();
  }

  void addTransfer(ServerExchange exchange) {
    if (transfers.countItems() >= capacity) {
      transfers.findHeaviestItem().ifPresent(this::abortTransfer);
    }
    transfers.addItem(exchange.getClient(), exchange);
  }

  void removeTransfer(ServerExchange exchange) {
    transfers.removeItem(exchange);
  }

  /** Does nothing if the transfer has ended. */
  void abortTransfer(ServerExchange exchange) {
    if (transfers.removeItem(exchange)) {
      abortedCount.increment();
      exchange.scheduleAbort();
    }
  }

  void abortExpiredTransfers() {
    transfers.listOldestItems(exchange -> exchange.hasTransferredFor(timeout)).stream()
        .filter(exchange -> exchange.hasTransferExpired(timeout))
        .forEach(this::abortTransfer);
  }
}
