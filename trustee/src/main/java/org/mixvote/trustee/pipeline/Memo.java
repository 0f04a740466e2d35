package org.mixvote.trustee.pipeline;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retains the most recently used results. Concurrent callers with one key share one computation,
 * other keys do not wait for it, and a computation that throws is repeated by the next caller.
 */
final class Memo<K, V> {
  private static final class Slot<V> {
    private volatile @Nullable V value;

    synchronized V getOrCompute(Supplier<V> computation) {
      V result = Objects.requireNonNullElseGet(value, computation);
      value = result;
      return result;
    }
  }

  private final int capacity;
  private final LinkedHashMap<K, Slot<V>> slots = new LinkedHashMap<>();

  Memo(int capacity) {
    this.capacity = capacity;
  }

  V getOrCompute(K key, Supplier<V> computation) {
    return getSlot(key).getOrCompute(computation);
  }

  void putValue(K key, V value) {
    getSlot(key).value = value;
  }

  synchronized void removeValue(K key) {
    slots.remove(key);
  }

  /** Returns the result for {@code key} if it is complete. */
  synchronized Optional<V> findValue(K key) {
    return Optional.ofNullable(slots.get(key)).map(slot -> slot.value);
  }

  private synchronized Slot<V> getSlot(K key) {
    Slot<V> slot = slots.getOrDefault(key, new Slot<>());
    slots.putLast(key, slot);
    if (slots.size() > capacity) {
      slots.pollFirstEntry();
    }
    return slot;
  }
}
