package org.mixvote.testkit.simulation;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.testkit.simulation.environment.Clients;
import org.mixvote.testkit.simulation.environment.EventScheduler;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.environment.SimulatedLeaseDuties;
import org.mixvote.testkit.simulation.environment.SimulatedNetwork;
import org.mixvote.testkit.simulation.environment.SimulatedReplica;
import org.mixvote.testkit.simulation.environment.SimulatedTrustees;
import org.mixvote.testkit.simulation.invariant.ElectionChecker;
import org.mixvote.testkit.simulation.invariant.Invariant;
import org.mixvote.testkit.simulation.invariant.InvariantViolationException;
import org.mixvote.testkit.simulation.invariant.LogChecker;
import org.mixvote.testkit.simulation.invariant.OrderChecker;
import org.mixvote.testkit.simulation.invariant.ProposalChecker;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** One election on seven simulated replicas, from the opening of the polls to the outcome. */
final class Simulation {
  private static final long PROGRESS_CHECK_INTERVAL_MILLIS = 500;
  private static final long SUBMISSION_TIMEOUT_MILLIS = 60_000;
  private static final long ELECTION_TIMEOUT_MILLIS = 600_000;

  /** Ends a livelock in which time does not advance. */
  private static final long MAXIMUM_EVENT_COUNT = 10_000_000;

  private final SimulationContext context;
  private final EventScheduler scheduler;
  private final List<SimulatedReplica> replicas;
  private final Clients clients;
  private final SimulatedTrustees trustees;
  private final ElectionChecker electionChecker;
  private ElectionSnapshot newestSnapshot;
  private long finalLogSize = Long.MAX_VALUE;
  private boolean isFinished;

  private Simulation(
      SimulatedElection election, SimulationPlan plan, Instrumentation instrumentation) {
    scheduler = new EventScheduler(plan);
    context =
        new SimulationContext(
            plan,
            election,
            scheduler,
            new SimulatedNetwork(scheduler),
            new LogChecker(election.getManifest().getElectionId()),
            new ProposalChecker(),
            instrumentation);
    replicas = context.network().getReplicas();
    clients = new Clients(context);
    trustees = new SimulatedTrustees(context, clients);
    electionChecker = new ElectionChecker(context, trustees);
    newestSnapshot = election.createState().getSnapshot();
  }

  static SimulationResult runPlan(
      SimulatedElection election, SimulationPlan plan, Instrumentation instrumentation) {
    Simulation simulation = new Simulation(election, plan, instrumentation);
    try {
      simulation.runEvents();
      return simulation.createResult(Optional.empty());
    } catch (InvariantViolationException violation) {
      return simulation.createResult(Optional.of(violation));
    } catch (RuntimeException exception) {
      return simulation.createResult(
          Optional.of(
              new InvariantViolationException(
                  Invariant.NO_EXCEPTION, exception.toString(), exception)));
    }
  }

  private void runEvents() {
    IntStream.range(0, SimulationPlan.REPLICA_COUNT).forEach(this::addReplica);
    for (int replicaIndex : context.plan().byzantineIndexes()) {
      if (scheduler.tryFault(Fault.TWINS, 100)) {
        addReplica(replicaIndex);
      }
    }
    replicas.forEach(SimulatedReplica::startProcess);
    clients.scheduleBallots();
    clients.scheduleOrders();
    new FaultInjector(context).scheduleFaults();
    scheduler.scheduleEvent(
        context.plan().healingMillis() + PROGRESS_CHECK_INTERVAL_MILLIS, this::checkProgress);
    while (!isFinished) {
      scheduler.runNextEvent();
      context.logChecker().checkDurability(replicas);
      Invariant.PROGRESS.require(
          scheduler.getEventCount() < MAXIMUM_EVENT_COUNT,
          () -> describeStall("the event limit is reached"));
    }
    if (newestSnapshot.manifest().getRules().allowsCourtOrders()) {
      OrderChecker.checkBlocks(context.logChecker().getBlocks());
    }
  }

  private void addReplica(int replicaIndex) {
    context
        .network()
        .addReplica(
            new SimulatedReplica(
                context, replicas.size(), replicaIndex, () -> createListener(replicaIndex)));
  }

  private Consumer<ElectionSnapshot> createListener(int replicaIndex) {
    SimulatedLeaseDuties duties = new SimulatedLeaseDuties(context, trustees, replicaIndex);
    return snapshot -> {
      observeSnapshot(snapshot);
      duties.handleView(snapshot);
    };
  }

  private void observeSnapshot(ElectionSnapshot snapshot) {
    electionChecker.checkSnapshot(snapshot);
    if (snapshot.logSize() > newestSnapshot.logSize()) {
      newestSnapshot = snapshot;
      trustees.performDuties(snapshot);
    }
  }

  private void checkProgress() {
    long healingMillis = context.plan().healingMillis();
    long nowMillis = scheduler.getNowMillis();
    Invariant.PROGRESS.require(
        nowMillis - healingMillis < ELECTION_TIMEOUT_MILLIS,
        () -> describeStall("the election or a recovery has not finished"));
    if (newestSnapshot.getOutcome().isPresent()) {
      finalLogSize = Math.min(finalLogSize, newestSnapshot.logSize());
    }
    isFinished = true;
    for (SimulatedReplica replica : replicas.stream().filter(SimulatedReplica::isHonest).toList()) {
      Optional<Long> oldestMillis = replica.findOldestSubmissionMillis();
      Invariant.PROGRESS.require(
          nowMillis - Math.max(healingMillis, oldestMillis.orElse(nowMillis))
              < SUBMISSION_TIMEOUT_MILLIS,
          () ->
              describeStall(
                  "a submission at replica " + replica.getReplicaIndex() + " has timed out"));
      isFinished &= oldestMillis.isEmpty() && hasRecovered(replica.findStatus().orElseThrow());
    }
    scheduler.scheduleEvent(PROGRESS_CHECK_INTERVAL_MILLIS, this::checkProgress);
  }

  private boolean hasRecovered(BoardStatus status) {
    return status.participation() == Participation.VOTING
        && status.isReady()
        && status.certifiedSize() > finalLogSize;
  }

  private String describeStall(String reason) {
    return "%s in phase %s%s"
        .formatted(
            reason,
            newestSnapshot.getPhase(),
            replicas.stream()
                .map(
                    replica ->
                        "\n  "
                            + replica
                                .findStatus()
                                .map(Simulation::describeStatus)
                                .orElse("stopped"))
                .collect(Collectors.joining()));
  }

  private static String describeStatus(BoardStatus status) {
    return "%s at height %s, round %s, leader %s; %s of %s entries certified, %s pending"
        .formatted(
            status.participation(),
            status.height(),
            status.round(),
            status.leaderIndex(),
            status.certifiedSize(),
            status.logSize(),
            status.pendingEntryCount());
  }

  private SimulationResult createResult(Optional<InvariantViolationException> violation) {
    return new SimulationResult(
        context.plan().seed(),
        violation,
        scheduler.getFaultCounts(),
        newestSnapshot.getOutcome(),
        newestSnapshot.turnout().voterCount(),
        context.logChecker().getBlocks().size(),
        scheduler.getNowMillis(),
        scheduler.getEventCount(),
        scheduler.getTraceHash());
  }
}
