package org.mixvote.testkit.scenario.injection;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultAction;
import org.mixvote.testkit.fault.FaultPhase;

/** The progress of one fault. Guarded by its {@link FaultInjector}. */
final class FaultRun {
  enum State {
    PENDING,
    /** A cheat or withhold that its node knows of, and has not yet had occasion to enact. */
    ARMED,
    ACTIVE,
    ENDED
  }

  static final long NO_DEADLINE = Long.MAX_VALUE;

  final Fault fault;
  final List<String> approximations = new ArrayList<>();
  TrusteeId node;
  State state = State.PENDING;
  boolean awaitsLeader;
  OptionalLong firedEpochTimeMs = OptionalLong.empty();

  /** On the injector's clock: when a delayed restart fires, or when any other fault ends. */
  long deadlineMs = NO_DEADLINE;

  FaultRun(Fault fault) {
    this.fault = fault;
    node = new TrusteeId(fault.role(), fault.index());
    awaitsLeader = fault.preferLeader() && !node.isMixer();
    if (fault.preferLeader() && node.isMixer()) {
      approximations.add("prefer_leader was ignored: mixers have no leader");
    }
    if (fault.trigger() != null && fault.phase() == FaultPhase.VOTING) {
      approximations.add("trigger was ignored: a voting fault fires at time_ms");
    }
    if (fault.timeoutFraction() != null && fault.phase() == FaultPhase.DECRYPTION) {
      approximations.add(
          "decryption has no timeout: timeout_fraction was applied to a first lease");
    }
  }

  boolean matches(TrusteeId otherNode, FaultAction action, State otherState) {
    return node.equals(otherNode) && fault.action() == action && state == otherState;
  }

  boolean isWaitingToFire() {
    return state == State.PENDING || state == State.ARMED;
  }

  boolean needsBacklog() {
    return (fault.pendingBallotCount() != null && state == State.PENDING)
        || (fault.action() == FaultAction.FLOOD && state == State.ACTIVE);
  }

  boolean isInForce() {
    return state == State.ARMED || state == State.ACTIVE;
  }

  /** Starts the fault's {@code durationMs} at {@code timeMs}, unless it has started already. */
  void startDuration(long timeMs) {
    Integer durationMs = fault.durationMs();
    if (durationMs != null) {
      deadlineMs = Math.min(deadlineMs, timeMs + durationMs);
    }
  }

  void markFired(long timeMs) {
    firedEpochTimeMs = OptionalLong.of(System.currentTimeMillis());
    boolean isInstantaneous =
        fault.action() == FaultAction.RESTART || fault.action() == FaultAction.SNAPSHOT_DISK;
    state = isInstantaneous || state == State.ENDED ? State.ENDED : State.ACTIVE;
    startDuration(timeMs);
  }
}
