package org.mixvote.transport.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.mixvote.transport.admission.FairShareTable;

/** Bounds the requests in flight on one or more routes, and counts refusals. Thread-safe. */
public final class RequestLimit {
  /** After this time, a transfer loses its permit to a lighter client that finds none. */
  private static final Duration SLOW_TRANSFER_DURATION = Duration.ofSeconds(1);

  /** After this time, it loses its permit to any client. */
  private static final Duration STALLED_TRANSFER_DURATION = Duration.ofSeconds(5);

  /** While others wait, a network has this long to send the next request of its turn. */
  private static final Duration IDLE_TURN_DURATION = Duration.ofMillis(500);

  private final String name;
  private final int maximumCount;
  private final int maximumCountPerClient;
  private final String refusalMessage;
  private final FairShareTable<ServerExchange> holders = new FairShareTable<>();
  private final FairShareTable<ServerExchange> revocableHolders = new FairShareTable<>();
  private final LongAdder refusedCount = new LongAdder();

  private final Map<ServerExchange, Long> turnStartNanosByHolder = new HashMap<>();
  private final Map<ServerExchange, Long> endNanosByIdleHolder = new HashMap<>();
  private boolean hasQueue;

  /** Until {@link #enableQueue}, only a network without any permit waits, with one request. */
  private PermitQueue queue =
      new PermitQueue(/* maximumNetworkCount= */ 4096, /* maximumCountPerNetwork= */ 1);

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

  /**
   * Makes all requests that find no permit wait for one, and returns this limit. Networks take
   * turns, so those that hold every permit only delay the others. For routes without a request
   * body.
   */
  public synchronized RequestLimit enableQueue() {
    hasQueue = true;
    queue = new PermitQueue(/* maximumNetworkCount= */ 512, /* maximumCountPerNetwork= */ 16);
    return this;
  }

  /**
   * Returns nothing if the exchange has its permit, or a future if it must wait in the queue and
   * {@code mayWait} is set. Throws an error with status 503 otherwise.
   */
  synchronized Optional<CompletableFuture<Void>> acquirePermit(
      ServerExchange exchange, boolean mayWait) {
    if (hasQueue && tryContinueTurn(exchange)) {
      return Optional.empty();
    }
    if (!isBelowClientLimit(exchange)) {
      throw createRefusal();
    }
    if (tryAddHolder(exchange, /* mayDisplace= */ queue.isEmpty())) {
      return Optional.empty();
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    boolean isEligible = mayWait && (hasQueue || !holders.containsNetwork(exchange.getClient()));
    if (!isEligible || !queue.tryAddWaiter(exchange, permit)) {
      throw createRefusal();
    }
    return Optional.of(permit);
  }

  /**
   * Gives waiting requests the permits that are free or revocable, and refuses the overdue ones.
   */
  synchronized void serveQueue() {
    if (hasQueue || !queue.isEmpty()) {
      long nowNanos = System.nanoTime();
      Map.copyOf(endNanosByIdleHolder).entrySet().stream()
          .filter(idle -> nowNanos - idle.getValue() > IDLE_TURN_DURATION.toNanos())
          .forEach(idle -> removeHolder(idle.getKey()));
      queue.offerPermits(waiter -> tryAddHolder(waiter, /* mayDisplace= */ true));
      queue.failExpiredWaiters(createRefusal());
    }
  }

  /** Marks the permit of an exchange that waits only for its client to read. */
  synchronized void markRevocable(ServerExchange exchange) {
    revocableHolders.addItem(exchange.getClient(), exchange);
  }

  /** A network keeps a permit for its next requests as long as one stalled transfer could. */
  synchronized void releasePermit(ServerExchange exchange) {
    Long turnStartNanos = turnStartNanosByHolder.get(exchange);
    if (turnStartNanos != null
        && !queue.isEmpty()
        && System.nanoTime() - turnStartNanos < STALLED_TRANSFER_DURATION.toNanos()) {
      revocableHolders.removeItem(exchange);
      endNanosByIdleHolder.put(exchange, System.nanoTime());
      queue.offerPermit(exchange.getClient(), this::tryContinueTurn);
      // Most clients send no next request, and the other permits must drain the queue.
      if (endNanosByIdleHolder.size() > maximumCount / 2) {
        removeHolder(exchange);
      }
    } else {
      removeHolder(exchange);
    }
    if (hasQueue) {
      serveQueue();
    } else {
      queue.offerPermitToFirstNetwork(waiter -> tryAddHolder(waiter, /* mayDisplace= */ false));
    }
  }

  void countRefusal() {
    refusedCount.increment();
  }

  private HttpStatusException createRefusal() {
    return new HttpStatusException(503, "overloaded", refusalMessage);
  }

  private boolean isBelowClientLimit(ServerExchange exchange) {
    int heldCount =
        maximumCountPerClient < maximumCount
            ? holders.countItems(exchange.getClient())
            : holders.countItems();
    return heldCount < maximumCountPerClient;
  }

  private boolean tryAddHolder(ServerExchange exchange, boolean mayDisplace) {
    boolean isAdded =
        isBelowClientLimit(exchange)
            && (holders.tryAddItem(exchange.getClient(), exchange, maximumCount)
                || (mayDisplace && tryDisplaceTransfer(exchange)));
    if (isAdded && hasQueue) {
      turnStartNanosByHolder.put(exchange, System.nanoTime());
    }
    return isAdded;
  }

  /** Takes over the permit of an ended exchange of the same network. */
  private boolean tryContinueTurn(ServerExchange exchange) {
    String network = exchange.getClient().getNetwork();
    for (ServerExchange idle : endNanosByIdleHolder.keySet()) {
      if (idle.getClient().getNetwork().equals(network)) {
        turnStartNanosByHolder.put(exchange, turnStartNanosByHolder.remove(idle));
        removeHolder(idle);
        holders.addItem(exchange.getClient(), exchange);
        return true;
      }
    }
    return false;
  }

  private void removeHolder(ServerExchange exchange) {
    endNanosByIdleHolder.remove(exchange);
    holders.removeItem(exchange);
    revocableHolders.removeItem(exchange);
    turnStartNanosByHolder.remove(exchange);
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
      removeHolder(displaced.get());
      displaced.get().revokeTransfer();
      holders.addItem(exchange.getClient(), exchange);
    }
    return displaced.isPresent();
  }
}
