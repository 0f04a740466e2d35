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

  /** A voter's page polls once or twice before the sign-in. */
  static final int WATCHER_POLL_COUNT = 3;

  /** The states between these two count consecutive polls. */
  private static final int VISITOR_STATE = 1;

  private static final int WATCHER_STATE = VISITOR_STATE + WATCHER_POLL_COUNT;
  private static final int VOTER_STATE = WATCHER_STATE + 1;
  private static final int STATE_BIT_COUNT = 3;
  private static final int TICK_MASK = (1 << 13) - 1;
  private static final int FINGERPRINT_MASK = 0xffff0000;
  private static final long TICK_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long RETENTION_TICK_COUNT = RETENTION.toNanos() / TICK_NANOS;

  private final long hashKey = new SecureRandom().nextLong();
  private final LongSupplier nanoClock;

  /** From the highest bit: the fingerprint, the tick of the last change, and the state. */
  private final int[] slots;

  ClientHistory(int slotCount, LongSupplier nanoClock) {
    this.slots = new int[slotCount];
    this.nanoClock = nanoClock;
  }

  /** A voter stays one whatever else its address sends, since many people can share an address. */
  void recordActivity(ClientId client, Activity activity) {
    long hash = hashClient(client);
    int state = readState(hash);
    if (state != VOTER_STATE || activity == Activity.VOTING) {
      int nextState =
          switch (activity) {
            case VOTING -> VOTER_STATE;
            case WATCHING -> Math.clamp(state + 1L, VISITOR_STATE + 1, WATCHER_STATE);
            case OTHER -> VISITOR_STATE;
          };
      slots[getSlotIndex(hash)] =
          ((int) hash & FINGERPRINT_MASK) | (getTick() << STATE_BIT_COUNT) | nextState;
    }
  }

  Priority getPriority(ClientId client) {
    return switch (readState(hashClient(client))) {
      case 0 -> Priority.NEWCOMER;
      case VOTER_STATE -> Priority.VOTER;
      case WATCHER_STATE -> Priority.WATCHER;
      default -> Priority.VISITOR;
    };
  }

  private int readState(long hash) {
    int slot = slots[getSlotIndex(hash)];
    boolean isCurrent =
        ((slot ^ (int) hash) & FINGERPRINT_MASK) == 0
            && ((getTick() - (slot >> STATE_BIT_COUNT)) & TICK_MASK) <= RETENTION_TICK_COUNT;
    return isCurrent ? slot & ((1 << STATE_BIT_COUNT) - 1) : 0;
  }

  private int getSlotIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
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
