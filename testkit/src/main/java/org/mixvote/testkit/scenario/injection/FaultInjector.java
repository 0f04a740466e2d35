package org.mixvote.testkit.scenario.injection;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultAction;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.testkit.fault.FaultPhase;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.testkit.fault.Trigger;
import org.mixvote.testkit.node.ActiveFaults;
import org.mixvote.testkit.scenario.injection.FaultRun.State;

/** Decides when, and at which node, each fault of a schedule starts and ends. Thread-safe. */
public final class FaultInjector {
  /** How long trustees wait for another to enact its fault in the same operation. */
  private static final long PRECEDENCE_TIMEOUT_MS = 15_000;

  private static final Set<FaultAction> PROCESS_ACTIONS =
      Set.of(FaultAction.KILL, FaultAction.PAUSE, FaultAction.FILL_DISK);

  private final List<FaultRun> runs;
  private final FaultTarget target;
  private final LongSupplier clockMs;
  private FaultPhase phase = FaultPhase.CEREMONY;
  private long workloadStartMs;
  private long version;

  /** Creates an injector whose {@code clockMs} is monotonic. */
  public FaultInjector(List<Fault> faults, FaultTarget target, LongSupplier clockMs) {
    this.runs =
        faults.stream().sorted(Comparator.comparingInt(Fault::timeMs)).map(FaultRun::new).toList();
    this.target = target;
    this.clockMs = clockMs;
  }

  /** Advances to {@code nextPhase}, unless that is past. Voting starts the workload's clock. */
  public synchronized void enterPhase(FaultPhase nextPhase)
      throws IOException, InterruptedException {
    if (nextPhase.compareTo(phase) > 0) {
      workloadStartMs = nextPhase == FaultPhase.VOTING ? clockMs.getAsLong() : workloadStartMs;
      phase = nextPhase;
    }
    applyDueFaults();
  }

  /** Ends and starts the faults that wait for a time, not for an operation. */
  public synchronized void applyDueFaults() throws IOException, InterruptedException {
    long timeMs = clockMs.getAsLong();
    for (FaultRun run : runs) {
      if (run.isInForce() && run.deadlineMs <= timeMs) {
        endFault(run);
      }
    }
    for (FaultRun run : runs) {
      if (run.state == State.PENDING && isDue(run, timeMs)) {
        swapWithLeader(run);
        if (firesWithoutOperation(run)) {
          startFault(run);
        }
      }
    }
  }

  /** Fires the faults of {@code node} at this point; the node is blocked until the return. */
  public synchronized void handleTrigger(TrusteeId node, Operation operation, Trigger trigger)
      throws IOException, InterruptedException {
    enterPhase(operation.getPhase());
    boolean isKilled = isKilled(node);
    for (FaultRun run : listWaitingFaults(operation)) {
      FaultAction action = run.fault.action();
      // A second kill or pause is left for the node's next process.
      boolean lacksProcess = isKilled && PROCESS_ACTIONS.contains(action);
      if (run.node.equals(node)
          && run.state == State.PENDING
          && run.fault.matchesTrigger(trigger)
          && !lacksProcess
          && !awaitsKill(run)) {
        startFault(run);
        isKilled |= action == FaultAction.KILL;
      }
    }
    if (trigger == Trigger.BEFORE_PUBLISH && operation.endsAtThreshold()) {
      awaitFaultyTrustees(node, operation);
    }
  }

  /** Records that a node has enacted the cheat or withhold at {@code faultIndex}. */
  public synchronized void confirmFault(int faultIndex) {
    for (FaultRun run : runs) {
      if (run.fault.faultIndex() == faultIndex && run.firedEpochTimeMs.isEmpty()) {
        run.markFired(clockMs.getAsLong());
        publishChange();
      }
    }
  }

  /** Returns the faults that {@code node} enacts, once the version exceeds {@code knownVersion}. */
  public synchronized ActiveFaults awaitFaults(TrusteeId node, long knownVersion)
      throws InterruptedException {
    while (version <= knownVersion) {
      wait();
    }
    return getActiveFaults(node);
  }

  public synchronized ActiveFaults getActiveFaults(TrusteeId node) {
    return new ActiveFaults(
        version, streamFaultsInForce(node).filter(fault -> fault.action().isByzantine()).toList());
  }

  /** Ends the faults with {@code mode}, at every node. */
  public synchronized void endFaults(FaultMode mode) throws IOException, InterruptedException {
    for (FaultRun run : runs) {
      if (run.isInForce() && run.fault.mode() == mode) {
        endFault(run);
      }
    }
  }

  public synchronized boolean isDisabled(TrusteeId node) {
    return streamFaultsInForce(node).anyMatch(Fault::disablesNode);
  }

  /** Returns whether time alone will start a fault within {@code horizon}. */
  public synchronized boolean hasUpcomingFault(Duration horizon) {
    long timeMs = clockMs.getAsLong() + horizon.toMillis();
    return runs.stream()
        .anyMatch(
            run ->
                run.state == State.PENDING
                    && run.fault.mode() == null
                    && isDue(run, timeMs)
                    && firesWithoutOperation(run));
  }

  /** Returns whether a fault in force has a duration, or a restart has yet to fire. */
  public synchronized boolean hasUpcomingRecovery() {
    return runs.stream()
        .anyMatch(
            run ->
                (run.isInForce() && run.deadlineMs != FaultRun.NO_DEADLINE)
                    || (run.matches(run.node, FaultAction.RESTART, State.PENDING)
                        && isDue(run, FaultRun.NO_DEADLINE - 1)));
  }

  /**
   * Returns the flooded replicas, and those whose due faults await a {@code pendingBallotCount}.
   */
  public synchronized List<TrusteeId> listBacklogTargets() {
    return runs.stream()
        .filter(run -> run.needsBacklog() && isDue(run, clockMs.getAsLong()))
        .map(run -> run.node)
        .toList();
  }

  /** Waits until each fault with {@code requiresRejoin} has fired, at most for {@code timeout}. */
  public synchronized void awaitRejoinDeadlines(Duration timeout) throws InterruptedException {
    waitWhile(
        timeout.toMillis(),
        () ->
            runs.stream()
                .anyMatch(run -> run.fault.requiresRejoin() && run.state == State.PENDING));
  }

  public synchronized FaultLog createLog(boolean finished) {
    return FaultLog.of(runs, finished);
  }

  private boolean isDue(FaultRun run, long timeMs) {
    Fault fault = run.fault;
    if (fault.delayAfterKillMs() != null) {
      return run.deadlineMs <= timeMs;
    }
    return fault.phase() == FaultPhase.CEREMONY
        || (fault.phase().compareTo(phase) <= 0 && workloadStartMs + fault.timeMs() <= timeMs);
  }

  private boolean firesWithoutOperation(FaultRun run) {
    Fault fault = run.fault;
    Integer pendingBallotCount = fault.pendingBallotCount();
    if (pendingBallotCount != null) {
      return target.countPendingBallots(run.node) >= pendingBallotCount;
    }
    // A disabled node has no next operation that could fire its restart.
    return fault.phase() == FaultPhase.VOTING
        || fault.mode() != null
        || fault.delayAfterKillMs() != null
        || (fault.action() == FaultAction.RESTART && isDisabled(run.node) && !awaitsKill(run));
  }

  /** Returns whether {@code run} is a restart that follows a pending kill of its phase. */
  private boolean awaitsKill(FaultRun run) {
    return run.fault.action() == FaultAction.RESTART
        && runs.subList(0, runs.indexOf(run)).stream()
            .anyMatch(
                other ->
                    other.matches(run.node, FaultAction.KILL, State.PENDING)
                        && other.fault.phase() == run.fault.phase());
  }

  private void swapWithLeader(FaultRun run) throws InterruptedException {
    boolean isRecovery = run.fault.action() == FaultAction.RESTART && isDisabled(run.node);
    if (!run.awaitsLeader || isRecovery) {
      return;
    }
    run.awaitsLeader = false;
    OptionalInt leaderIndex = target.findLeaderIndex();
    if (leaderIndex.isEmpty()) {
      run.approximations.add("prefer_leader was ignored: no replica named a leader");
      return;
    }
    TrusteeId named = run.node;
    TrusteeId leader = TrusteeId.ofReplica(leaderIndex.getAsInt());
    for (FaultRun other : runs) {
      // A restart that a kill has already scheduled stays with the killed node.
      if (other.state == State.PENDING
          && other.deadlineMs == FaultRun.NO_DEADLINE
          && (other.node.equals(named) || other.node.equals(leader))) {
        other.node = other.node.equals(named) ? leader : named;
      }
    }
  }

  private void requireRejoin(Fault fault) throws IOException {
    List<TrusteeId> replicas = target.listNonVotingReplicas();
    if (!replicas.isEmpty()) {
      throw new IOException(
          "fault %s has requires_rejoin, but %s did not vote at time_ms %s"
              .formatted(fault.faultIndex(), replicas, fault.timeMs()));
    }
  }

  private void startFault(FaultRun run) throws IOException, InterruptedException {
    if (run.fault.requiresRejoin()) {
      requireRejoin(run.fault);
    }
    if (run.fault.mode() != null) {
      run.state = State.ARMED;
      if (run.fault.phase() == FaultPhase.VOTING) {
        run.startDuration(clockMs.getAsLong());
      }
    } else {
      if (run.fault.action() == FaultAction.RESTART) {
        endFaultsByRestart(run.node);
      }
      target.startFault(run.fault, run.node).ifPresent(run.approximations::add);
      run.markFired(clockMs.getAsLong());
      if (run.fault.action() == FaultAction.KILL) {
        scheduleRestart(run);
      }
    }
    publishChange();
  }

  /** A restart ends the faults of the process and, unless it answers a kill, the permanent ones. */
  private void endFaultsByRestart(TrusteeId node) throws IOException, InterruptedException {
    boolean isKilled = isKilled(node);
    for (FaultRun run : runs) {
      if (run.node.equals(node) && run.state == State.ACTIVE) {
        if (PROCESS_ACTIONS.contains(run.fault.action())) {
          run.state = State.ENDED;
        } else if (!isKilled && run.fault.durationMs() == null) {
          endFault(run);
        }
      }
    }
  }

  /** Of overlapping faults with one action at one node, only the last to end is undone. */
  private void endFault(FaultRun run) throws IOException, InterruptedException {
    run.state = State.ENDED;
    Optional<FaultRun> overlapping =
        runs.reversed().stream()
            .filter(other -> other.matches(run.node, run.fault.action(), State.ACTIVE))
            .findFirst();
    if (overlapping.isEmpty()) {
      target.endFault(run.fault, run.node);
    } else if (run.fault.action() == FaultAction.PARTITION) {
      target.startFault(overlapping.get().fault, run.node).ifPresent(run.approximations::add);
    }
    publishChange();
  }

  /** Schedules the node's first delayed restart, preferring one of the kill's phase. */
  private void scheduleRestart(FaultRun kill) {
    runs.stream()
        .filter(
            run ->
                run.matches(kill.node, FaultAction.RESTART, State.PENDING)
                    && run.fault.delayAfterKillMs() != null
                    && !belongsToLaterKill(run.fault, kill))
        .min(
            Comparator.comparing((FaultRun run) -> run.fault.phase() != kill.fault.phase())
                .thenComparingInt(run -> run.fault.faultIndex()))
        .ifPresent(
            run ->
                run.deadlineMs =
                    clockMs.getAsLong() + Objects.requireNonNull(run.fault.delayAfterKillMs()));
  }

  /** A pending kill claims a restart by sharing its phase or, failing that, by file order. */
  private boolean belongsToLaterKill(Fault restart, FaultRun kill) {
    boolean sharesPhase = kill.fault.phase() == restart.phase();
    return runs.stream()
        .filter(run -> run.matches(kill.node, FaultAction.KILL, State.PENDING))
        .map(run -> run.fault)
        .anyMatch(
            later ->
                (later.phase() == restart.phase()) == sharesPhase
                    ? (kill.fault.faultIndex() < later.faultIndex()
                        && later.faultIndex() < restart.faultIndex())
                    : !sharesPhase);
  }

  /** Lets faulty trustees publish first, so that the threshold is not reached without them. */
  private void awaitFaultyTrustees(TrusteeId node, Operation operation)
      throws InterruptedException {
    waitWhile(
        PRECEDENCE_TIMEOUT_MS,
        () -> {
          List<TrusteeId> faultyNodes =
              listWaitingFaults(operation).stream()
                  .map(run -> run.node)
                  .filter(other -> !isDisabled(other))
                  .toList();
          return !faultyNodes.isEmpty() && !faultyNodes.contains(node);
        });
  }

  private void waitWhile(long timeoutMs, BooleanSupplier condition) throws InterruptedException {
    long deadlineMs = clockMs.getAsLong() + timeoutMs;
    long delayMs = timeoutMs;
    while (delayMs > 0 && condition.getAsBoolean()) {
      wait(delayMs);
      delayMs = deadlineMs - clockMs.getAsLong();
    }
  }

  private List<FaultRun> listWaitingFaults(Operation operation) {
    long timeMs = clockMs.getAsLong();
    return runs.stream()
        .filter(
            run ->
                run.isWaitingToFire()
                    && run.fault.matchesOperation(operation)
                    && isDue(run, timeMs))
        .toList();
  }

  private boolean isKilled(TrusteeId node) {
    return streamFaultsInForce(node).anyMatch(fault -> fault.action() == FaultAction.KILL);
  }

  private Stream<Fault> streamFaultsInForce(TrusteeId node) {
    return runs.stream()
        .filter(run -> run.node.equals(node) && run.isInForce())
        .map(run -> run.fault);
  }

  private void publishChange() {
    version++;
    notifyAll();
  }
}
