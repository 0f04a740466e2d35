package org.mixvote.transport.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Orders the connections that await their handshake: by priority, and then the newest first. Under
 * overload the served ones are therefore fast, and the others cost nothing until they time out.
 *
 * <p>Networks that were served twice among the last 2,048 share a quarter of the turns, in
 * round-robin order. That bounds a flood, and still serves a carrier's NAT. Not thread-safe.
 */
final class HandshakeQueue<T> {
  private static final int RECENT_TURN_COUNT = 2048;
  private static final int FREQUENT_NETWORK_TURN_COUNT = 2;
  private static final int FREQUENT_TURN_INTERVAL = 4;

  /** Any client can earn a priority, so some turns go to newcomers first. Coprime to the above. */
  private static final int NEWCOMER_TURN_INTERVAL = 15;

  private static final List<Priority> USUAL_ORDER =
      List.of(Priority.VOTER, Priority.VISITOR, Priority.NEWCOMER);
  private static final List<Priority> NEWCOMER_ORDER = USUAL_ORDER.reversed();

  private record Entry(ClientId client, Priority priority, boolean isResumption) {}

  private final Map<T, Entry> entries = new HashMap<>();
  private final Map<Priority, SequencedSet<T>> rareItems = new EnumMap<>(Priority.class);
  private final Map<Priority, FairShareTable<T>> frequentItems = new EnumMap<>(Priority.class);
  private final Deque<String> recentNetworks = new ArrayDeque<>();
  private final Map<String, Integer> turnCountsByNetwork = new HashMap<>();
  private long turnCount;

  HandshakeQueue() {
    for (Priority priority : Priority.values()) {
      rareItems.put(priority, new LinkedHashSet<>());
      frequentItems.put(priority, new FairShareTable<>());
    }
  }

  /**
   * Adds a connection.
   *
   * @param isResumption whether it offers a TLS session. Where many share an address, only that
   *     tells a returning browser from a new one
   */
  void addItem(T item, ClientId client, Priority priority, boolean isResumption) {
    Entry entry = new Entry(client, priority, isResumption);
    if (isFrequent(client)) {
      addFrequentItem(item, entry);
    } else {
      entries.put(item, entry);
      getRareItems(priority).add(item);
    }
  }

  void removeItem(T item) {
    Entry entry = entries.remove(item);
    if (entry != null && !getRareItems(entry.priority()).remove(item)) {
      getFrequentItems(entry.priority()).removeItem(item);
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasOnlyWatchers() {
    return entries.size()
        == getRareItems(Priority.WATCHER).size() + getFrequentItems(Priority.WATCHER).countItems();
  }

  /** Removes the next item. A watcher's turn comes only when nobody else waits. */
  Optional<T> pollItem() {
    turnCount++;
    List<Priority> order = turnCount % NEWCOMER_TURN_INTERVAL == 0 ? NEWCOMER_ORDER : USUAL_ORDER;
    Optional<T> item = pollItem(order).or(() -> pollItem(List.of(Priority.WATCHER)));
    item.map(entries::remove).ifPresent(entry -> recordTurn(entry.client().getNetwork()));
    return item;
  }

  private Optional<T> pollItem(List<Priority> order) {
    Optional<T> item =
        turnCount % FREQUENT_TURN_INTERVAL == 0 ? pollFrequentItem(order) : Optional.empty();
    return item.or(() -> pollRareItem(order)).or(() -> pollFrequentItem(order));
  }

  private Optional<T> pollRareItem(List<Priority> order) {
    for (Priority priority : order) {
      SequencedSet<T> items = getRareItems(priority);
      while (!items.isEmpty()) {
        T item = items.removeLast();
        Entry entry = Objects.requireNonNull(entries.get(item));
        if (!isFrequent(entry.client())) {
          return Optional.of(item);
        }
        addFrequentItem(item, entry);
      }
    }
    return Optional.empty();
  }

  private Optional<T> pollFrequentItem(List<Priority> order) {
    for (Priority priority : order) {
      Optional<T> item = getFrequentItems(priority).pollNewestItem();
      if (item.isPresent()) {
        return item;
      }
    }
    return Optional.empty();
  }

  private void addFrequentItem(T item, Entry entry) {
    Priority priority =
        entry.isResumption() || entry.priority() == Priority.WATCHER
            ? entry.priority()
            : Priority.NEWCOMER;
    entries.put(item, new Entry(entry.client(), priority, entry.isResumption()));
    getFrequentItems(priority).addItem(entry.client(), item);
  }

  private boolean isFrequent(ClientId client) {
    return turnCountsByNetwork.getOrDefault(client.getNetwork(), 0) >= FREQUENT_NETWORK_TURN_COUNT;
  }

  private void recordTurn(String network) {
    recentNetworks.addLast(network);
    turnCountsByNetwork.merge(network, 1, Integer::sum);
    if (recentNetworks.size() > RECENT_TURN_COUNT) {
      turnCountsByNetwork.computeIfPresent(
          recentNetworks.removeFirst(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private SequencedSet<T> getRareItems(Priority priority) {
    return Objects.requireNonNull(rareItems.get(priority));
  }

  private FairShareTable<T> getFrequentItems(Priority priority) {
    return Objects.requireNonNull(frequentItems.get(priority));
  }
}
