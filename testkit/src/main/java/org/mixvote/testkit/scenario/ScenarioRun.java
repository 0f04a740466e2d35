package org.mixvote.testkit.scenario;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.ErrorReporter;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.control.Deployment;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadReader;
import org.mixvote.replica.Replica;
import org.mixvote.testkit.fault.FaultAction;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.testkit.fault.FaultPhase;
import org.mixvote.testkit.fault.FaultSchedule;
import org.mixvote.testkit.history.HistoryChecker;
import org.mixvote.testkit.scenario.cluster.ClusterObserver;
import org.mixvote.testkit.scenario.cluster.JsonLines;
import org.mixvote.testkit.scenario.cluster.LoopbackServer;
import org.mixvote.testkit.scenario.cluster.ScenarioCluster;
import org.mixvote.testkit.scenario.injection.FaultInjector;
import org.mixvote.testkit.scenario.injection.FaultLog;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;

/** One rehearsal under a fault schedule, followed by the history check. */
final class ScenarioRun {
  private static final Duration FAULT_INTERVAL = Duration.ofMillis(10);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(250);
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  /** After the outcome, timed faults that are due within this time are still awaited. */
  private static final Duration LATE_FAULT_HORIZON = Duration.ofMinutes(2);

  /** Below the shuffle floor, leases repeat for hours; a scenario ends at this attempt. */
  private static final int ABANDONED_ATTEMPT = 4;

  private final ClusterDirectory directory;
  private final ScenarioCluster cluster;
  private final LocalDeployment deployment;
  private final Manifest manifest;
  private final ClusterObserver observer;
  private final FaultInjector injector;
  private final HarnessTasks tasks = new HarnessTasks();
  private final Progress progress;

  /** A copy, so that casting never waits for the injector's lock. */
  private volatile List<TrusteeId> backlogTargets = List.of();

  private volatile List<String> unrecoveredNodes = List.of();
  private @Nullable RehearsalReport rehearsal;
  private ScenarioReport.@Nullable Unfinished unfinished;

  private ScenarioRun(
      ScenarioCluster cluster,
      FaultSchedule schedule,
      ClusterDirectory directory,
      Progress progress) {
    this.directory = directory;
    this.progress = progress;
    this.cluster = cluster;
    deployment = cluster.getDeployment();
    manifest = deployment.getElection().manifest();
    observer = cluster.getObserver();
    injector =
        new FaultInjector(
            schedule.faults(), cluster, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Runs the workload in {@code dataDirectory}, which must be new or empty. */
  static ScenarioReport runScenario(Path workloadDirectory, Path dataDirectory, Progress progress)
      throws IOException, InterruptedException {
    Workload workload = WorkloadReader.readWorkload(workloadDirectory);
    FaultSchedule schedule = FaultSchedule.readSchedule(workloadDirectory);
    if (!workload.getElection().scheduledClose()
        && schedule.faults().stream().anyMatch(fault -> fault.action() == FaultAction.POSTPONE)) {
      throw new MalformedDataException(
          "the action postpone needs scheduled_close in election.json");
    }
    ClusterDirectory directory = ClusterDirectory.create(dataDirectory);
    ClusterSizing sizing =
        ClusterSizing.forThisMachine(
            workload.getElection().rollSize(), schedule.replicaCount(), schedule.mixerCount());
    RehearsalElection election =
        RehearsalElection.create(
            workload.getElection(),
            schedule.replicaCount(),
            schedule.mixerCount(),
            schedule.hasDefaultTimeouts() ? Timeouts.DEFAULT : sizing.computeTimeouts(),
            schedule.hasDefaultTimeouts() ? CascadeSettings.BASE : sizing.computeCascadeSettings(),
            schedule.requiresVersion3() ? null : ShuffleSettings.BAYER_GROTH);
    ScenarioRun run;
    try (LoopbackServer control = new LoopbackServer();
        ScenarioCluster cluster =
            new ScenarioCluster(
                election,
                directory,
                sizing,
                schedule.faults(),
                control.getAddress().port(),
                progress)) {
      run = new ScenarioRun(cluster, schedule, directory, progress);
      control.startAccepting(new ControlHandler(run.injector, directory, run.tasks));
      run.runElection(workload, computeStallTimeout(sizing).plus(schedule.computeLongestOutage()));
    }
    return run.checkHistory();
  }

  /** A rehearsal allows 16 clock skews. The nodes of a scenario share one clock, and get 8. */
  private static Duration computeStallTimeout(ClusterSizing sizing) {
    return sizing.computeStallTimeout().minusMillis(8 * sizing.computeTimeouts().clockSkewMs());
  }

  private void runElection(Workload workload, Duration stallTimeout) throws InterruptedException {
    try (ElectionDay day = new ElectionDay(new EnabledNodes(), directory, stallTimeout, progress);
        BacklogSender backlog = new BacklogSender();
        tasks) {
      cluster.attachElectionDay(day);
      startObservers();
      rehearsal =
          tasks.awaitElection(
              () -> {
                deployment.getCluster().startAllNodes(Replica::initialize);
                return day.runWorkload(
                    workload,
                    milestone -> tasks.runTask(() -> handleMilestone(milestone)),
                    ballot -> growBacklogs(backlog, ballot));
              });
    } catch (ExecutionException exception) {
      unfinished =
          new ScenarioReport.Unfinished(
              manifest.getElectionId().toHex(),
              "unfinished",
              /* auditVerified= */ false,
              ErrorReporter.describeFailure(exception),
              listMissingNodes());
      archiveUnfinishedBoard();
    }
  }

  private void growBacklogs(BacklogSender backlog, Ballot ballot) {
    for (TrusteeId replica : backlogTargets) {
      backlog.sendCopy(deployment.getAddresses().getPublicUrls().get(replica.index()), ballot);
    }
  }

  private void startObservers() {
    tasks.repeatTask(
        FAULT_INTERVAL,
        () -> {
          backlogTargets = injector.listBacklogTargets();
          injector.applyDueFaults();
        });
    tasks.repeatTask(STATUS_INTERVAL, this::requireViableCascade);
    for (TrusteeId replica : manifest.getCommittee(Role.REPLICA).getMembers()) {
      tasks.repeatTask(CHECKPOINT_INTERVAL, () -> observer.recordCheckpoint(replica));
      tasks.repeatTask(
          STATUS_INTERVAL,
          () -> Futures.await(observer.fetchStatus(replica)).ifPresent(observer::recordStatus));
    }
  }

  private void handleMilestone(ElectionDay.Milestone milestone)
      throws IOException, InterruptedException {
    switch (milestone) {
      case WORKLOAD_STARTED -> injector.enterPhase(FaultPhase.VOTING);
      case POLLS_CLOSED -> injector.enterPhase(FaultPhase.MIXING);
      case OUTCOME_REACHED -> awaitRecovery();
      case CLOSE_REQUESTED -> injector.awaitRejoinDeadlines(RECOVERY_TIMEOUT);
      case POLLS_OPENED -> {}
    }
  }

  /** Waits for late faults, and then until every node without a fault has seen the outcome. */
  private void awaitRecovery() throws IOException, InterruptedException {
    while (injector.hasUpcomingFault(LATE_FAULT_HORIZON)) {
      progress.reportPeriodically(() -> "waiting for the remaining faults");
      Thread.sleep(CHECKPOINT_INTERVAL);
    }
    long startNanos = System.nanoTime();
    List<TrusteeId> flooders =
        manifest.getTrustees().stream().filter(this::floodsBlockRequests).toList();
    List<String> lags =
        awaitNodes(
            manifest.getTrustees().stream().filter(Predicate.not(flooders::contains)).toList(),
            startNanos);
    // The other nodes recover under this flood. It replaces its sender's own catch-up requests.
    injector.endFaults(FaultMode.FLOOD_BLOCK_REQUESTS);
    lags.addAll(awaitNodes(flooders, startNanos));
    unrecoveredNodes = List.copyOf(lags);
  }

  private boolean floodsBlockRequests(TrusteeId node) {
    return injector.getActiveFaults(node).faults().stream()
        .anyMatch(fault -> fault.mode() == FaultMode.FLOOD_BLOCK_REQUESTS);
  }

  /** Returns the lags that remain one recovery timeout after {@code startNanos}. */
  private List<String> awaitNodes(List<TrusteeId> nodes, long startNanos)
      throws IOException, InterruptedException {
    List<String> lags = new ArrayList<>();
    for (TrusteeId node : nodes) {
      Optional<String> lag = describeLag(node);
      while (lag.isPresent()
          && deployment.isRunning(node)
          && System.nanoTime() - startNanos < RECOVERY_TIMEOUT.toNanos()) {
        Thread.sleep(CHECKPOINT_INTERVAL);
        lag = describeLag(node);
      }
      lag.ifPresent(lags::add);
    }
    return lags;
  }

  private Optional<String> describeLag(TrusteeId node) throws IOException {
    return injector.isDisabled(node) ? Optional.empty() : observer.describeLag(node);
  }

  private void requireViableCascade() throws IOException {
    if (streamCascadeSteps()
            .anyMatch(
                step ->
                    countExpiredLeases(step.node().toTrustee()) + 1 >= ABANDONED_ATTEMPT
                        && step.outcome().equals("leased")
                        && !injector.getActiveFaults(step.node().toTrustee()).faults().isEmpty())
        && !injector.hasUpcomingRecovery()) {
      throw new IOException(
          "the cascade is below its shuffle floor at attempt "
              + ABANDONED_ATTEMPT
              + ", and no fault is due to end");
    }
  }

  private long countExpiredLeases(TrusteeId holder) {
    return streamCascadeSteps()
        .filter(step -> step.outcome().equals("expired") && step.node().toTrustee().equals(holder))
        .count();
  }

  private List<TrusteeId> listMissingNodes() {
    Set<TrusteeId> nodes = new TreeSet<>();
    streamCascadeSteps()
        .filter(step -> step.outcome().equals("expired"))
        .forEach(step -> nodes.add(step.node().toTrustee()));
    streamCascadeSteps()
        .filter(step -> step.outcome().equals("accepted"))
        .forEach(step -> nodes.remove(step.node().toTrustee()));
    observer.findNewestStatus().map(ClusterObserver::listAwaitedNodes).ifPresent(nodes::addAll);
    manifest.getTrustees().stream()
        .filter(Predicate.not(new EnabledNodes()::isRunning))
        .forEach(nodes::add);
    return List.copyOf(nodes);
  }

  private Stream<ElectionStatus.CascadeStep> streamCascadeSteps() {
    return observer.findNewestStatus().stream().flatMap(status -> status.cascade().stream());
  }

  private void archiveUnfinishedBoard() {
    Vertx vertx = VertxFactory.createVertx(1);
    try (BoardSource source =
        BoardSource.openUrls(vertx, deployment.getAddresses().getPublicUrls())) {
      ArchiveWriter.writeArchive(source, manifest.getElectionId(), directory.getArchiveDirectory());
    } catch (IOException | VerificationException exception) {
      progress.reportStep("cannot archive the board: " + ErrorReporter.describeFailure(exception));
    } finally {
      vertx.close();
    }
  }

  private ScenarioReport checkHistory() throws IOException {
    progress.reportStep("checking the history");
    FaultLog log = injector.createLog(rehearsal != null);
    JsonLines.appendLine(directory.root().resolve("faults-fired.json"), log);
    return new ScenarioReport(
        rehearsal,
        unfinished,
        HistoryChecker.findViolations(directory.root()),
        log.unfiredFaults(),
        log.approximatedFaults(),
        unrecoveredNodes,
        observer.listLongWaits());
  }

  /** The deployment with disabled nodes reported as down, so that polls open without them. */
  private final class EnabledNodes implements Deployment {
    @Override
    public RehearsalElection getElection() {
      return deployment.getElection();
    }

    @Override
    public AddressBook getAddresses() {
      return deployment.getAddresses();
    }

    @Override
    public boolean isRunning(TrusteeId node) {
      return deployment.isRunning(node) && !injector.isDisabled(node);
    }
  }
}
