package org.mixvote.transport.http;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.admission.FairShareTable;

/** Bounds the requests in flight on one or more routes, and counts refusals. Thread-safe. */
public final class RequestLimit {
  /** After this time, a transfer loses its permit to a lighter client that finds none. */
  private static final Duration SLOW_TRANSFER_DURATION = Duration.ofSeconds(1);

  /** After this time, it loses its permit to any client. */
  private static final Duration STALLED_TRANSFER_DURATION = Duration.ofSeconds(5);

  private final String name;
  private final int maximumCount;
  private final int maximumCountPerClient;
  private final String refusalMessage;
  private final FairShareTable<ServerExchange> holders = new FairShareTable<>();
  private final FairShareTable<ServerExchange> revocableHolders = new FairShareTable<>();
  private final LongAdder refusedCount = new LongAdder();

  /** Creates a limit that does not distinguish clients. */
  public RequestLimit(String name, int maximumCount) {
    this(name, maximumCount, maximumCount);
  }

  /**
   * Creates a limit that also bounds each client: a node by its TLS key, others by address. Beyond
   * {@code maximumCount} it has the reserve of {@link FairShareTable#tryAddItem}.
   */
  public RequestLimit(String name, int maximumCount, int maximumCountPerClient) {
    this.name = name;
    this.maximumCount = maximumCount;
    this.maximumCountPerClient = maximumCountPerClient;
    refusalMessage =
        "too many %s requests are in flight: the limit is %s, and %s for one client"
            .formatted(name, maximumCount, maximumCountPerClient);
  }

  public String getName() {
    return name;
  }

  public int getActiveCount() {
    return holders.countItems();
  }

  /** Returns how many requests on these routes got status 429 or 503. */
  public long getRefusedCount() {
    return refusedCount.sum();
  }

  /** Throws an error with status 503 if there is no permit for the exchange's client. */
  synchronized void acquirePermit(ServerExchange exchange) {
    ClientId client = exchange.getClient();
    int heldCount =
        maximumCountPerClient < maximumCount ? holders.countItems(client) : holders.countItems();
    if (heldCount >= maximumCountPerClient
        || !(holders.tryAddItem(client, exchange, maximumCount) || tryDisplaceTransfer(exchange))) {
      throw new HttpStatusException(503, "overloaded", refusalMessage);
    }
  }

  /** Marks the permit of an exchange that waits only for its client to read. */
  synchronized void markRevocable(ServerExchange exchange) {
    revocableHolders.addItem(exchange.getClient(), exchange);
  }

  synchronized void releasePermit(ServerExchange exchange) {
    holders.removeItem(exchange);
    revocableHolders.removeItem(exchange);
  }

  void countRefusal() {
    refusedCount.increment();
  }

  private boolean tryDisplaceTransfer(ServerExchange exchange) {
    Optional<ServerExchange> displaced =
        revocableHolders
            .findItemOfHeavierClient(exchange.getClient())
            .filter(holder -> holder.hasTransferredFor(SLOW_TRANSFER_DURATION))
            .or(
                () ->
                    revocableHolders
                        .findOldestItem()
                        .filter(holder -> holder.hasTransferredFor(STALLED_TRANSFER_DURATION)));
    if (displaced.isPresent()) {
      releasePermit(displaced.get());
      displaced.get().revokeTransfer();
      holders.addItem(exchange.getClient(), exchange);
    }
    return displaced.isPresent();
  }
}
