package org.mixvote.transport.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Decides which connections of one listening socket stay open. At a limit it evicts the one that is
 * worth least under ordinary load, and otherwise one of the heaviest client, so holding connections
 * excludes nobody else. Thread-safe.
 */
public final class ConnectionTable {
  /** A started handshake is not evicted for this long, unless its network holds a large share. */
  static final Duration HANDSHAKE_GRACE_PERIOD = Duration.ofSeconds(3);

  /** A network's share of a limit is large above 1/32, in any one state. */
  private static final int NETWORK_SHARE_DIVISOR = 32;

  private static final int WATCHER_SHARE_DIVISOR = 4;
  private static final int HISTORY_SLOTS_PER_CONNECTION = 64;

  /** Why a connection was refused or closed. */
  enum Refusal {
    CONNECTION_LIMIT,
    IDLE_EVICTION,
    KEY_QUOTA,
    WATCHER_QUOTA,
    OVERLOAD,
    HANDSHAKE_LIMIT,
    HANDSHAKE_QUEUE,
    HANDSHAKE_FAILURE
  }

  enum State {
    IDLE(0),

    /** Idle, and the last requests were polls of the status. */
    WATCHING(0),

    /** Accepted, and nothing has been spent on it. */
    WAITING(8),

    HANDSHAKING(8),
    BUSY(16);

    /** How many connections a network may hold before they are evicted like idle ones. */
    private final int evictionAllowance;

    State(int evictionAllowance) {
      this.evictionAllowance = evictionAllowance;
    }
  }

  interface Connection {
    /** Starts to close the socket, without blocking or calling the table. */
    void abortConnection();
  }

  private record Entry(State state, long startNanos) {}

  private final ConnectionLimits limits;
  private final LongSupplier nanoClock;
  private final ClientHistory history;
  private final Map<Connection, Entry> entries = new HashMap<>();
  private final Map<State, FairShareTable<Connection>> tables = new EnumMap<>(State.class);
  private final Map<ClientId, ClientId> addressesByKey = new HashMap<>();
  private final Map<Refusal, Long> refusalCounts = new EnumMap<>(Refusal.class);
  private int descriptorCount;

  public ConnectionTable(ConnectionLimits limits) {
    this(limits, System::nanoTime);
  }

  ConnectionTable(ConnectionLimits limits, LongSupplier nanoClock) {
    this.limits = limits;
    this.nanoClock = nanoClock;
    Stream.of(State.values()).forEach(state -> tables.put(state, new FairShareTable<>()));
    history = new ClientHistory(HISTORY_SLOTS_PER_CONNECTION * limits.maximumCount(), nanoClock);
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
    return countConnections(State.IDLE) + countConnections(State.BUSY) > limits.maximumCount() / 2
        ? limits.computeShortIdleTimeout()
        : limits.idleTimeout();
  }

  /** Tells whether watchers should poll less often, well before they fill their quota. */
  boolean isCrowded() {
    return getDescriptorCount() > limits.maximumCount() / WATCHER_SHARE_DIVISOR / 2;
  }

  ConnectionLimits getLimits() {
    return limits;
  }

  ClientHistory getHistory() {
    return history;
  }

  synchronized boolean hasFreeDescriptor() {
    return descriptorCount < limits.countDescriptors();
  }

  synchronized void acquireDescriptor() {
    descriptorCount++;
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
    int unfinishedCount = countConnections(State.WAITING) + countConnections(State.HANDSHAKING);
    if (unfinishedCount >= limits.maximumHandshakeCount()) {
      Connection evicted =
          findStalledHandshake(client).or(this::findWaitingConnection).orElse(connection);
      putConnection(connection, client, State.WAITING);
      evictConnection(evicted, Refusal.HANDSHAKE_LIMIT);
    } else {
      if (entries.size() >= limits.maximumCount()) {
        evictForConnectionLimit();
      }
      putConnection(connection, client, State.WAITING);
    }
  }

  /** Makes room for one more connection of {@code key}, at the expense of that key alone. */
  synchronized void admitKey(Connection connection, ClientId key, ClientId address) {
    addressesByKey.put(key, address);
    FairShareTable<Connection> idle = getTable(State.IDLE);
    FairShareTable<Connection> busy = getTable(State.BUSY);
    if (idle.countItems(key) + busy.countItems(key) >= limits.maximumCountPerKey()) {
      evictConnection(
          idle.findOldestItem(key).or(() -> busy.findOldestItem(key)).orElseThrow(),
          Refusal.KEY_QUOTA);
    }
    updateConnection(connection, key, State.IDLE);
  }

  /** Records a connection's state, and returns false if it has been removed. */
  synchronized boolean updateConnection(Connection connection, ClientId client, State state) {
    if (!removeConnection(connection)) {
      return false;
    }
    if (state == State.WATCHING
        && countConnections(state) >= limits.maximumCount() / WATCHER_SHARE_DIVISOR) {
      // Watchers poll in a cycle, so evicting the oldest would close each just before its next use.
      getTable(state)
          .findNewestItem()
          .ifPresent(last -> evictConnection(last, Refusal.WATCHER_QUOTA));
    }
    putConnection(connection, client, state);
    return true;
  }

  synchronized void evictConnection(Connection connection, Refusal reason) {
    recordRefusal(connection, reason);
    connection.abortConnection();
  }

  /** Closes the connections that the server does not know yet. */
  synchronized void abortWaitingConnections() {
    getTable(State.WAITING).listOldestItems(_ -> true).forEach(Connection::abortConnection);
  }

  /** Removes a connection that is closing, and counts only the first reason. */
  synchronized void recordRefusal(Connection connection, Refusal reason) {
    if (removeConnection(connection)) {
      countRefusal(reason);
    }
  }

  synchronized void countRefusal(Refusal reason) {
    refusalCounts.merge(reason, 1L, Long::sum);
  }

  synchronized boolean removeConnection(Connection connection) {
    Entry entry = entries.remove(connection);
    return entry != null && getTable(entry.state()).removeItem(connection);
  }

  private void putConnection(Connection connection, ClientId client, State state) {
    entries.put(connection, new Entry(state, nanoClock.getAsLong()));
    getTable(state).addItem(client, connection);
  }

  /**
   * New arrivals must not evict handshakes that would finish, or their retries sustain an overload.
   * Handshakes that never finish must not exclude new arrivals either.
   */
  private Optional<Connection> findStalledHandshake(ClientId newClient) {
    FairShareTable<Connection> handshakes = getTable(State.HANDSHAKING);
    if (handshakes.countItems() <= limits.maximumHandshakeCount() / 2) {
      return Optional.empty();
    }
    return handshakes
        .findItemOfHeavierClient(newClient)
        .filter(_ -> hasHeavyNetwork(State.HANDSHAKING, limits.maximumHandshakeCount()))
        .or(() -> handshakes.findOldestItem().filter(this::hasExceededGracePeriod));
  }

  private boolean hasExceededGracePeriod(Connection connection) {
    long startNanos = Objects.requireNonNull(entries.get(connection)).startNanos();
    return nanoClock.getAsLong() - startNanos > HANDSHAKE_GRACE_PERIOD.toNanos();
  }

  private Optional<Connection> findWaitingConnection() {
    return hasHeavyNetwork(State.WAITING, limits.maximumHandshakeCount())
        ? getTable(State.WAITING).findHeaviestItem()
        : getTable(State.WAITING).findOldestItem();
  }

  private void evictForConnectionLimit() {
    if (countConnections(State.WATCHING) > 0) {
      evictConnection(
          getTable(State.WATCHING).findNewestItem().orElseThrow(), Refusal.WATCHER_QUOTA);
    } else if (isOrdinaryLoad()) {
      evictConnection(getTable(State.IDLE).findOldestItem().orElseThrow(), Refusal.IDLE_EVICTION);
    } else {
      State state =
          Stream.of(State.values())
              .filter(candidate -> countConnections(candidate) > 0)
              .max(Comparator.comparingInt(this::computeEvictionPriority))
              .orElseThrow();
      evictConnection(
          getTable(state).findHeaviestItem().orElseThrow(),
          state == State.IDLE ? Refusal.IDLE_EVICTION : Refusal.CONNECTION_LIMIT);
    }
  }

  /**
   * Tells whether most admitted connections are idle and no network holds a large share. A
   * carrier's NAT is always the heaviest network, and would otherwise lose connections that are in
   * use.
   */
  private boolean isOrdinaryLoad() {
    return 2 * countConnections(State.IDLE) > entries.size() - countConnections(State.WAITING)
        && Stream.of(State.values())
            .noneMatch(state -> hasHeavyNetwork(state, limits.maximumCount()));
  }

  private boolean hasHeavyNetwork(State state, int limit) {
    return getTable(state).countItemsOfHeaviestNetwork() > limit / NETWORK_SHARE_DIVISOR;
  }

  private int computeEvictionPriority(State state) {
    return getTable(state).countItemsOfHeaviestNetwork() - state.evictionAllowance;
  }

  private int countConnections(State state) {
    return getTable(state).countItems();
  }

  private FairShareTable<Connection> getTable(State state) {
    return Objects.requireNonNull(tables.get(state));
  }
}
