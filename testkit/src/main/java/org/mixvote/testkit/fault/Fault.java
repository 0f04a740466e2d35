package org.mixvote.testkit.fault;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.participant.Role;

/**
 * One element of {@code faults.json}; an absent key is null.
 *
 * @param faultIndex the position in the file, from 0
 */
public record Fault(
    int faultIndex,
    FaultPhase phase,
    int timeMs,
    Role role,
    int index,
    FaultAction action,
    @Nullable FaultMode mode,
    @Nullable Trigger trigger,
    @Nullable DiskState disk,
    @Nullable String group,
    @Nullable Integer durationMs,
    @Nullable Integer delayAfterKillMs,
    @Nullable Double timeoutFraction,
    @Nullable Integer pendingBallotCount,
    @Nullable Integer closeTimeMs,
    @Nullable Integer voter,
    boolean requiresRejoin,
    boolean preferLeader,
    boolean dropUnsyncedWrites,
    boolean sendsHeartbeats,
    boolean skipsLaterTurns) {

  /** Returns whether this fault can fire in {@code operation}. */
  public boolean matchesOperation(Operation operation) {
    return operation.isPerformedBy(role)
        && delayAfterKillMs == null
        && (mode == null
            ? phase == operation.getPhase() && operation != Operation.RELAY
            : mode.getOperation() == operation);
  }

  public boolean matchesTrigger(Trigger point) {
    return Objects.requireNonNullElse(trigger, Trigger.START) == point;
  }

  /** Returns whether the node can be unable to make progress while this fault lasts. */
  public boolean disablesNode() {
    return switch (action) {
      case KILL, PAUSE, PARTITION, FILL_DISK -> true;
      case STALL -> timeoutFraction == null;
      case HOLD_CONNECTIONS, LIMIT_DESCRIPTORS -> false;
      case RESTART, SNAPSHOT_DISK, WITHHOLD, CHEAT, RUN_TWICE, FLOOD, POSTPONE, MARK_BALLOT ->
          false;
    };
  }
}
