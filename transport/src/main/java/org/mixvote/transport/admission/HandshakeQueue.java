package org.mixvote.transport.admission;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * Orders the connections that await their handshake: by priority, newcomers then by {@link
 * NetworkScore}, and last the newest first. Under overload the served ones are therefore fast, and
 * the others cost nothing until they time out.
 *
 * <p>A network is frequent if it had two of the last 2,048 turns. Frequent networks share a quarter
 * of the turns, in round-robin order. That bounds a flood, and still serves a carrier's NAT. Not
 * thread-safe.
 */
final class HandshakeQueue<T> {
  private static final int RECENT_TURN_COUNT = 2048;
  private static final int FREQUENT_NETWORK_TURN_COUNT = 2;
  private static final int FREQUENT_TURN_INTERVAL = 4;

  /** Any client can earn a priority, so some turns go to newcomers first. Coprime to the above. */
  private static final int NEWCOMER_TURN_INTERVAL = 15;

  /** The waiting items of one priority. */
  private final class Lane {
    final SequencedSet<Entry<T>> rareEntries =
        new TreeSet<>(
            Comparator.<Entry<T>>comparingDouble(Entry::score)
                .thenComparingLong(entry -> -entry.sequenceNumber()));
    final FairShareTable<T> frequentItems = new FairShareTable<>();

    Optional<T> pollRareItem() {
      while (!rareEntries.isEmpty()) {
        Entry<T> entry = rareEntries.removeFirst();
        if (!isFrequent(entry.client())) {
          return Optional.of(entry.item());
        }
        addItem(entry.item(), entry.client(), entry.priority(), entry.isResumption());
      }
      return Optional.empty();
    }

    Optional<T> pollFrequentItem() {
      return frequentItems.pollNewestItem();
    }

    Optional<T> pollItem(boolean isFrequentTurn) {
      return (isFrequentTurn ? pollFrequentItem() : Optional.<T>empty())
          .or(this::pollRareItem)
          .or(this::pollFrequentItem);
    }
  }

  record Entry<T>(
      T item,
      ClientId client,
      Priority priority,
      boolean isResumption,
      double score,
      long sequenceNumber) {}

  private final Lane voters = new Lane();
  private final Lane visitors = new Lane();
  private final Lane newcomers = new Lane();
  private final Lane watchers = new Lane();
  private final Map<T, Entry<T>> entries = new HashMap<>();
  private final Deque<String> recentNetworks = new ArrayDeque<>();
  private final Map<String, Integer> turnCountsByNetwork = new HashMap<>();
  private final ToDoubleFunction<ClientId> scorer;
  private long turnCount;
  private long addedCount;

  HandshakeQueue(ToDoubleFunction<ClientId> scorer) {
    this.scorer = scorer;
  }

  /**
   * Adds a connection.
   *
   * @param isResumption whether it offers a TLS session. Where many share an address, only that
   *     tells a returning browser from a new one
   */
  void addItem(T item, ClientId client, Priority priority, boolean isResumption) {
    if (isFrequent(client)) {
      Priority rank = isResumption || priority == Priority.WATCHER ? priority : Priority.NEWCOMER;
      entries.put(item, new Entry<>(item, client, rank, isResumption, 0, addedCount++));
      getLane(rank).frequentItems.addItem(client, item);
    } else {
      // A score would exclude a voter at a watcher's address from all replicas for minutes.
      double score = priority == Priority.NEWCOMER ? scorer.applyAsDouble(client) : 0;
      Entry<T> entry = new Entry<>(item, client, priority, isResumption, score, addedCount++);
      entries.put(item, entry);
      getLane(priority).rareEntries.add(entry);
    }
  }

  void removeItem(T item) {
    Entry<T> entry = entries.remove(item);
    if (entry != null && !getLane(entry.priority()).rareEntries.remove(entry)) {
      getLane(entry.priority()).frequentItems.removeItem(item);
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int countItems(Priority priority) {
    return getLane(priority).rareEntries.size() + getLane(priority).frequentItems.countItems();
  }

  /** Tells whether a newcomer waits whose network is not frequent. */
  boolean hasRareNewcomers() {
    return !newcomers.rareEntries.isEmpty();
  }

  /**
   * Returns the score from which a newcomer would wait behind {@code count} others, or 1. It omits
   * frequent networks, which delay the others only by their quarter.
   */
  double findCutoffScore(int count) {
    SequencedSet<Entry<T>> rareEntries = newcomers.rareEntries;
    return rareEntries.size() < count
        ? 1
        : rareEntries.stream().skip(count - 1L).findFirst().orElseThrow().score();
  }

  /**
   * Removes the next item. A watcher's turn comes only when nobody else waits.
   *
   * @param admitsNewcomers if false, it returns only voters and visitors
   */
  Optional<Entry<T>> pollEntry(boolean admitsNewcomers) {
    boolean isFrequentTurn = ++turnCount % FREQUENT_TURN_INTERVAL == 0;
    boolean isNewcomerTurn = admitsNewcomers && turnCount % NEWCOMER_TURN_INTERVAL == 0;
    Optional<T> item =
        (isNewcomerTurn ? newcomers.pollItem(isFrequentTurn) : Optional.<T>empty())
            .or(() -> isFrequentTurn ? pollFrequentReturner() : Optional.empty())
            .or(voters::pollRareItem)
            .or(visitors::pollRareItem)
            .or(() -> admitsNewcomers ? pollRemainingItem(isFrequentTurn) : pollFrequentReturner());
    Optional<Entry<T>> entry = item.map(entries::remove);
    entry.ifPresent(polled -> recordTurn(polled.client().getNetwork()));
    return entry;
  }

  private Optional<T> pollRemainingItem(boolean isFrequentTurn) {
    return (isFrequentTurn ? newcomers.pollFrequentItem() : Optional.<T>empty())
        .or(newcomers::pollRareItem)
        .or(this::pollFrequentReturner)
        .or(newcomers::pollFrequentItem)
        .or(() -> watchers.pollItem(isFrequentTurn));
  }

  private Optional<T> pollFrequentReturner() {
    return voters.pollFrequentItem().or(visitors::pollFrequentItem);
  }

  private Lane getLane(Priority priority) {
    return switch (priority) {
      case VOTER -> voters;
      case VISITOR -> visitors;
      case NEWCOMER -> newcomers;
      case WATCHER -> watchers;
    };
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
}
