package org.mixvote.transport.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which connections of one listening socket stay open. At a limit it evicts the longest
 * idle connection under ordinary load, and otherwise one of the heaviest client, so holding
 * connections excludes nobody else. Thread-safe.
 */
public final class ConnectionTable {
  /** Why a connection was refused or closed. */
  enum Refusal {
    DESCRIPTOR_LIMIT,
    CONNECTION_LIMIT,
    IDLE_EVICTION,
    KEY_QUOTA,
    HANDSHAKE_LIMIT,
    HANDSHAKE_QUEUE,
    HANDSHAKE_FAILURE
  }

  interface Connection {
    /** Starts to close the socket, without blocking or calling the table. */
    void abortConnection();
  }

  /**
   * The connections in one state.
   *
   * @param evictionAllowance how many a network may hold before they are evicted like idle ones
   */
  private record State(FairShareTable<Connection> connections, int evictionAllowance) {
    int computeEvictionPriority() {
      return connections.countItemsOfHeaviestNetwork() - evictionAllowance;
    }
  }

  /** A network's share is large above 1/32 of the connection limit, in any one state. */
  private static final int NETWORK_SHARE_DIVISOR = 32;

  private final ConnectionLimits limits;
  private final FairShareTable<Connection> handshaking = new FairShareTable<>();

  /** The subset of {@link #handshaking} that the handshake limit may evict. */
  private final FairShareTable<Connection> evictableHandshakes = new FairShareTable<>();

  private final FairShareTable<Connection> idle = new FairShareTable<>();
  private final FairShareTable<Connection> busy = new FairShareTable<>();
  private final List<State> states =
      List.of(new State(idle, 0), new State(handshaking, 8), new State(busy, 16));
  private final Map<ClientId, ClientId> addressesByKey = new HashMap<>();
  private final Map<Refusal, Long> refusalCounts = new EnumMap<>(Refusal.class);
  private int descriptorCount;

  public ConnectionTable(ConnectionLimits limits) {
    this.limits = limits;
  }

  /** Returns the number of sockets, unfinished handshakes and closing ones included. */
  public synchronized int getDescriptorCount() {
    return descriptorCount;
  }

  /** Returns the number of refused and evicted connections by reason. */
  public synchronized Map<String, Long> getRefusalCounts() {
    Map<String, Long> counts = new TreeMap<>();
    for (Refusal reason : Refusal.values()) {
      counts.put(reason.name().toLowerCase(Locale.ROOT), refusalCounts.getOrDefault(reason, 0L));
    }
    return counts;
  }

  /**
   * Closing an idle connection can fail a request on its way, so it is hastened only under load.
   */
  Duration computeIdleTimeout() {
    return idle.countItems() + busy.countItems() > limits.maximumCount() / 2
        ? limits.computeShortIdleTimeout()
        : limits.idleTimeout();
  }

  ConnectionLimits getLimits() {
    return limits;
  }

  synchronized boolean tryAcquireDescriptor() {
    if (descriptorCount >= limits.countDescriptors()) {
      refusalCounts.merge(Refusal.DESCRIPTOR_LIMIT, 1L, Long::sum);
      return false;
    }
    descriptorCount++;
    return true;
  }

  synchronized void releaseDescriptor() {
    descriptorCount--;
  }

  /**
   * Returns the client that is charged for a handshake from {@code address}. On a node listener,
   * all addresses but the one at which each key last authenticated count as one network, so no
   * number of them displaces a known peer.
   */
  synchronized ClientId identifyHandshake(ClientId address) {
    return addressesByKey.isEmpty() || addressesByKey.containsValue(address)
        ? address
        : address.nestInGroup("unknown");
  }

  synchronized void addConnection(Connection connection, ClientId client) {
    if (handshaking.countItems() >= limits.maximumHandshakeCount()) {
      evictHandshake();
    } else if (handshaking.countItems() + idle.countItems() + busy.countItems()
        >= limits.maximumCount()) {
      if (isOrdinaryLoad()) {
        evictConnection(idle.findOldestItem().orElseThrow(), Refusal.IDLE_EVICTION);
      } else {
        evictHeaviestConnection();
      }
    }
    handshaking.addItem(client, connection);
    evictableHandshakes.addItem(client, connection);
  }

  /** Makes room for one more connection of {@code key}, at the expense of that key alone. */
  synchronized void admitKey(Connection connection, ClientId key, ClientId address) {
    addressesByKey.put(key, address);
    if (idle.countItems(key) + busy.countItems(key) >= limits.maximumCountPerKey()) {
      evictConnection(
          idle.findOldestItem(key).or(() -> busy.findOldestItem(key)).orElseThrow(),
          Refusal.KEY_QUOTA);
    }
    updateConnection(connection, key, /* isBusy= */ false);
  }

  /** Records the state of an established connection, unless it has been removed. */
  synchronized void updateConnection(Connection connection, ClientId client, boolean isBusy) {
    if (removeConnection(connection)) {
      (isBusy ? busy : idle).addItem(client, connection);
    }
  }

  synchronized void evictConnection(Connection connection, Refusal reason) {
    recordRefusal(connection, reason);
    connection.abortConnection();
  }

  /** Removes a connection that is closing, and counts only the first reason. */
  synchronized void recordRefusal(Connection connection, Refusal reason) {
    if (removeConnection(connection)) {
      refusalCounts.merge(reason, 1L, Long::sum);
    }
  }

  synchronized boolean removeConnection(Connection connection) {
    evictableHandshakes.removeItem(connection);
    return busy.removeItem(connection)
        || idle.removeItem(connection)
        || handshaking.removeItem(connection);
  }

  /**
   * Tells whether most connections are idle and no network holds a large share. A carrier's NAT is
   * always the heaviest network, and would otherwise lose connections that its voters are using.
   */
  private boolean isOrdinaryLoad() {
    int maximumCountPerNetwork = limits.maximumCount() / NETWORK_SHARE_DIVISOR;
    return idle.countItems() >= limits.maximumCount() / 2
        && states.stream()
            .allMatch(
                state ->
                    state.connections().countItemsOfHeaviestNetwork() <= maximumCountPerNetwork);
  }

  /**
   * Evicts from the newer half of the handshakes. The older half can finish at any arrival rate, so
   * retries cannot sustain an overload. If it stalls, the newer half still admits every client.
   */
  private void evictHandshake() {
    while (evictableHandshakes.countItems() > Math.ceilDiv(limits.maximumHandshakeCount(), 2)) {
      evictableHandshakes.removeItem(evictableHandshakes.findOldestItem().orElseThrow());
    }
    evictConnection(evictableHandshakes.findHeaviestItem().orElseThrow(), Refusal.HANDSHAKE_LIMIT);
  }

  private void evictHeaviestConnection() {
    State state =
        states.stream()
            .filter(candidate -> candidate.connections().countItems() > 0)
            .max(Comparator.comparingInt(State::computeEvictionPriority))
            .orElseThrow();
    evictConnection(
        state.connections().findHeaviestItem().orElseThrow(),
        state.connections().equals(idle) ? Refusal.IDLE_EVICTION : Refusal.CONNECTION_LIMIT);
  }
}
