package org.mixvote.transport.admission;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Remembers the recent activity of clients in a table of fixed size. A slot holds 16 bits of a
 * keyed hash instead of the address. A collision or a race only gives a client another priority.
 * Thread-safe.
 */
final class ClientHistory {
  static final Duration RETENTION = Duration.ofMinutes(10);

  /** This many polls, each within a minute of the last, show a watcher. A voter's are rarer. */
  static final int WATCHER_POLL_COUNT = 3;

  /** The states between these two count consecutive polls. */
  private static final int VISITOR_STATE = 1;

  private static final int WATCHER_STATE = VISITOR_STATE + WATCHER_POLL_COUNT;
  private static final int VOTER_STATE = WATCHER_STATE + 1;
  private static final int BUCKET_SLOT_COUNT = 8;
  private static final int STATE_BIT_COUNT = 3;
  private static final int TICK_MASK = (1 << 13) - 1;
  private static final int FINGERPRINT_MASK = 0xffff0000;
  private static final long TICK_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long RETENTION_TICK_COUNT = RETENTION.toNanos() / TICK_NANOS;

  private static final long POLL_TICK_COUNT = Duration.ofMinutes(1).toNanos() / TICK_NANOS;

  private final long hashKey = new SecureRandom().nextLong();
  private final LongSupplier nanoClock;

  /** From the highest bit: the fingerprint, the tick of the last change, and the state. */
  private final int[] slots;

  ClientHistory(int slotCount, LongSupplier nanoClock) {
    this.slots = new int[slotCount + BUCKET_SLOT_COUNT];
    this.nanoClock = nanoClock;
  }

  /** A voter stays one whatever else its address sends, since many people can share an address. */
  void recordActivity(ClientId client, Activity activity) {
    long hash = hashClient(client);
    int tick = getTick();
    int slotIndex = findSlotIndex(hash, tick);
    int slot = slots[slotIndex];
    int state = readState(slot, hash, tick);
    if (state == VOTER_STATE && activity != Activity.VOTING) {
      return;
    }
    boolean continuesPolls =
        state == WATCHER_STATE || (state > 0 && computeAge(slot, tick) <= POLL_TICK_COUNT);
    int nextState =
        switch (activity) {
          case VOTING -> VOTER_STATE;
          case WATCHING -> Math.min((continuesPolls ? state : VISITOR_STATE) + 1, WATCHER_STATE);
          case OTHER -> VISITOR_STATE;
        };
    slots[slotIndex] = ((int) hash & FINGERPRINT_MASK) | (tick << STATE_BIT_COUNT) | nextState;
  }

  /** A watcher that is never admitted must not become a newcomer while it keeps connecting. */
  Priority rankConnection(ClientId client) {
    Priority priority = getPriority(client);
    if (priority == Priority.WATCHER) {
      recordActivity(client, Activity.WATCHING);
    }
    return priority;
  }

  Priority getPriority(ClientId client) {
    long hash = hashClient(client);
    int tick = getTick();
    return switch (readState(slots[findSlotIndex(hash, tick)], hash, tick)) {
      case 0 -> Priority.NEWCOMER;
      case VOTER_STATE -> Priority.VOTER;
      case WATCHER_STATE -> Priority.WATCHER;
      default -> Priority.VISITOR;
    };
  }

  /** Returns the client's slot, or else the oldest one in its bucket. */
  private int findSlotIndex(long hash, int tick) {
    int firstIndex = (int) ((hash >>> Integer.SIZE) % (slots.length - BUCKET_SLOT_COUNT));
    int oldestIndex = firstIndex;
    for (int index = firstIndex; index < firstIndex + BUCKET_SLOT_COUNT; index++) {
      if (readState(slots[index], hash, tick) > 0) {
        return index;
      } else if (computeAge(slots[index], tick) > computeAge(slots[oldestIndex], tick)) {
        oldestIndex = index;
      }
    }
    return oldestIndex;
  }

  /** Returns 0 if {@code slot} is empty, has expired or is another client's. */
  private static int readState(int slot, long hash, int tick) {
    boolean isCurrent =
        ((slot ^ (int) hash) & FINGERPRINT_MASK) == 0
            && computeAge(slot, tick) <= RETENTION_TICK_COUNT;
    return isCurrent ? slot & ((1 << STATE_BIT_COUNT) - 1) : 0;
  }

  private static int computeAge(int slot, int tick) {
    return slot == 0 ? Integer.MAX_VALUE : (tick - (slot >> STATE_BIT_COUNT)) & TICK_MASK;
  }

  private int getTick() {
    return (int) Math.floorDiv(nanoClock.getAsLong(), TICK_NANOS) & TICK_MASK;
  }

  private long hashClient(ClientId client) {
    String name = client.groups().getLast();
    long hash = hashKey;
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash * 0x9e3779b97f4a7c15L;
  }
}
