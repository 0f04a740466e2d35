package org.mixvote.transport.http;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.mixvote.transport.admission.FairShareTable;

/**
 * Tracks the exchanges of one event loop that wait for their client to send or receive a body.
 *
 * <p>At capacity the heaviest client's oldest transfer is aborted.
 */
final class TransferMonitor {
  private final int capacity;
  private final Duration timeout;
  private final LongAdder abortedCount;
  private final FairShareTable<ServerExchange> transfers = new FairShareTable<>();

  TransferMonitor(int capacity, Duration timeout, LongAdder abortedCount) {
    this.capacity = capacity;
    this.timeout = timeout;
    this.abortedCount = abortedCount;
  }

  void addTransfer(ServerExchange exchange) {
    if (transfers.countItems() >= capacity) {
      abortTransfer(transfers.findHeaviestItem().orElseThrow());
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
      exchange.abortTransfer();
    }
  }

  void abortExpiredTransfers() {
    while (transfers
        .findOldestItem()
        .filter(oldest -> oldest.hasTransferredFor(timeout))
        .isPresent()) {
      abortTransfer(transfers.findOldestItem().orElseThrow());
    }
  }
}
