package org.mixvote.transport.admission;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The items that clients hold of one shared resource, grouped by network and client. The heaviest
 * group is the one with the most items. Operations take logarithmic time. Thread-safe.
 */
public final class FairShareTable<T> {
  /** The number of networks that it takes to fill the reserve of a large table. */
  private static final int RESERVE_NETWORK_COUNT = 256;

  private final Group root = new Group(null, "");
  private final SequencedMap<T, Group> clientsByItem = new LinkedHashMap<>();

  /** Adds {@code item} as the newest one, and removes it from its previous client. */
  public synchronized void addItem(ClientId client, T item) {
    removeItem(item);
    Group group = root;
    for (String name : client.groups()) {
      Group parent = group;
      group = parent.children.computeIfAbsent(name, _ -> new Group(parent, name));
    }
    group.items.add(item);
    group.addToCount(1);
    clientsByItem.put(item, group);
  }

  /**
   * Adds {@code item} if the table has fewer than {@code capacity} items. Beyond that, a reserve of
   * the same size admits the networks that hold less than 1/256 of {@code capacity}, or nothing.
   */
  public synchronized boolean tryAddItem(ClientId client, T item, int capacity) {
    boolean hasRoom =
        root.count < capacity
            || (root.count < 2L * capacity
                && root.countChildItems(client.getNetwork())
                    < Math.max(1, capacity / RESERVE_NETWORK_COUNT));
    if (hasRoom) {
      addItem(client, item);
    }
    return hasRoom;
  }

  /**
   * Like {@link #tryAddItem}, but always admits a network that holds nothing. Only for the items of
   * requests with a permit, whose limit then bounds the table.
   */
  public synchronized boolean tryAddRequestItem(ClientId client, T item, int capacity) {
    return tryAddItem(client, item, containsNetwork(client) ? capacity : Integer.MAX_VALUE);
  }

  /** Tells whether the network of {@code client} holds an item. */
  public synchronized boolean containsNetwork(ClientId client) {
    return root.countChildItems(client.getNetwork()) > 0;
  }

  /** Returns whether the table contained {@code item}. */
  public synchronized boolean removeItem(T item) {
    Group group = clientsByItem.remove(item);
    if (group != null) {
      group.items.remove(item);
      group.addToCount(-1);
    }
    return group != null;
  }

  public synchronized int countItems() {
    return root.count;
  }

  public synchronized int countItems(ClientId client) {
    return findGroup(client).map(group -> group.count).orElse(0);
  }

  public synchronized Optional<T> findOldestItem() {
    return root.count == 0 ? Optional.empty() : Optional.of(clientsByItem.firstEntry().getKey());
  }

  /**
   * Returns the items in the order of their addition, up to the first that fails {@code condition}.
   */
  public synchronized List<T> listOldestItems(Predicate<T> condition) {
    return clientsByItem.keySet().stream().takeWhile(condition).toList();
  }

  synchronized Optional<T> findNewestItem() {
    return root.count == 0 ? Optional.empty() : Optional.of(clientsByItem.lastEntry().getKey());
  }

  synchronized Optional<T> findOldestItem(ClientId client) {
    return findGroup(client).map(Group::getHeaviestItem);
  }

  synchronized int countItemsOfHeaviestNetwork() {
    return root.count == 0 ? 0 : root.getHeaviestChild().count;
  }

  /** Returns the oldest item of the heaviest client in the heaviest network. */
  public synchronized Optional<T> findHeaviestItem() {
    return root.count == 0 ? Optional.empty() : Optional.of(root.getHeaviestItem());
  }

  /** Returns an item whose transfer to {@code client} would make the shares more equal. */
  public synchronized Optional<T> findItemOfHeavierClient(ClientId client) {
    Group group = root;
    for (String name : client.groups()) {
      if (group == null || group.children.isEmpty()) {
        break;
      }
      Group heaviest = group.getHeaviestChild();
      if (heaviest.count > group.countChildItems(name) + 1) {
        return Optional.of(heaviest.getHeaviestItem());
      }
      group = group.children.get(name);
    }
    return Optional.empty();
  }

  /** Removes a client's oldest item, in round-robin order of networks and of their clients. */
  public synchronized Optional<T> pollItem() {
    if (root.count == 0) {
      return Optional.empty();
    }
    Group group = root;
    while (group.items.isEmpty()) {
      Group child = group.children.firstEntry().getValue();
      group.children.putLast(child.name, child);
      group = child;
    }
    T item = group.items.getFirst();
    removeItem(item);
    return Optional.of(item);
  }

  /** Removes the newest item of a network's newest client, in round-robin order of networks. */
  synchronized Optional<T> pollNewestItem() {
    if (root.count == 0) {
      return Optional.empty();
    }
    Group group = root.children.firstEntry().getValue();
    root.children.putLast(group.name, group);
    while (group.items.isEmpty()) {
      group = group.children.lastEntry().getValue();
    }
    T item = group.items.getLast();
    removeItem(item);
    return Optional.of(item);
  }

  private Optional<Group> findGroup(ClientId client) {
    Optional<Group> group = Optional.of(root);
    for (String name : client.groups()) {
      group = group.map(parent -> parent.children.get(name));
    }
    return group;
  }

  private final class Group {
    private final @Nullable Group parent;
    private final String name;
    private final SequencedMap<String, Group> children = new LinkedHashMap<>(2);
    private final NavigableMap<Integer, SequencedSet<Group>> childrenByCount = new TreeMap<>();
    private final SequencedSet<T> items = new LinkedHashSet<>(2);

    /** Includes the items of all descendants. */
    private int count;

    Group(@Nullable Group parent, String name) {
      this.parent = parent;
      this.name = name;
    }

    /** Among equally heavy children, returns the one that has been unchanged for longest. */
    Group getHeaviestChild() {
      return childrenByCount.lastEntry().getValue().getFirst();
    }

    int countChildItems(String childName) {
      Group child = children.get(childName);
      return child == null ? 0 : child.count;
    }

    T getHeaviestItem() {
      return items.isEmpty() ? getHeaviestChild().getHeaviestItem() : items.getFirst();
    }

    void addToCount(int difference) {
      int previousCount = count;
      count += difference;
      if (parent == null) {
        return;
      }
      parent.childrenByCount.computeIfPresent(
          previousCount, (_, groups) -> groups.remove(this) && groups.isEmpty() ? null : groups);
      if (count == 0) {
        parent.children.remove(name);
      } else {
        parent.childrenByCount.computeIfAbsent(count, _ -> new LinkedHashSet<>(2)).add(this);
      }
      parent.addToCount(difference);
    }
  }
}
