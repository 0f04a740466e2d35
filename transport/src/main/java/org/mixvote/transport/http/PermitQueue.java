package org.mixvote.transport.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.mixvote.transport.admission.ClientId;

/** The requests that wait for a permit of one {@link RequestLimit}, by network. Not thread-safe. */
final class PermitQueue {

  /** Leaves the handler and the transfer half of a client's request timeout. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private record Waiter(ServerExchange exchange, CompletableFuture<Void> permit, long startNanos) {}

  private final SequencedMap<String, Deque<Waiter>> waitersByNetwork = new LinkedHashMap<>();

  private final int maximumNetworkCount;
  private final int maximumCountPerNetwork;

  PermitQueue(int maximumNetworkCount, int maximumCountPerNetwork) {
    this.maximumNetworkCount = maximumNetworkCount;
    this.maximumCountPerNetwork = maximumCountPerNetwork;
  }

  boolean isEmpty() {
    return waitersByNetwork.isEmpty();
  }

  boolean tryAddWaiter(ServerExchange exchange, CompletableFuture<Void> permit) {
    String network = exchange.getClient().getNetwork();
    if (waitersByNetwork.size() >= maximumNetworkCount && !waitersByNetwork.containsKey(network)) {
      return false;
    }
    Deque<Waiter> waiters = waitersByNetwork.computeIfAbsent(network, _ -> new ArrayDeque<>());
    return waiters.size() < maximumCountPerNetwork
        && waiters.add(new Waiter(exchange, permit, System.nanoTime()));
  }

  /** Offers a permit to the first waiter in the network of {@code client}. */
  void offerPermit(ClientId client, Predicate<ServerExchange> admission) {
    offerPermit(client.getNetwork(), admission);
  }

  /** Offers a permit to each network in order. One that takes it moves to the end. */
  void offerPermits(Predicate<ServerExchange> admission) {
    List.copyOf(waitersByNetwork.keySet()).forEach(network -> offerPermit(network, admission));
  }

  void offerPermitToFirstNetwork(Predicate<ServerExchange> admission) {
    if (!isEmpty()) {
      offerPermit(waitersByNetwork.firstEntry().getKey(), admission);
    }
  }

  void failExpiredWaiters(Throwable failure) {
    long nowNanos = System.nanoTime();
    for (Deque<Waiter> waiters : waitersByNetwork.values()) {
      while (!waiters.isEmpty() && nowNanos - waiters.getFirst().startNanos() > TIMEOUT.toNanos()) {
        waiters.removeFirst().permit().completeExceptionally(failure);
      }
    }
    waitersByNetwork.values().removeIf(Deque::isEmpty);
  }

  private void offerPermit(String network, Predicate<ServerExchange> admission) {
    Deque<Waiter> waiters = waitersByNetwork.get(network);
    if (waiters != null && admission.test(waiters.getFirst().exchange())) {
      Waiter admitted = waiters.removeFirst();
      waitersByNetwork.remove(network);
      if (!waiters.isEmpty()) {
        waitersByNetwork.put(network, waiters);
      }
      admitted.permit().complete(null);
    }
  }
}
