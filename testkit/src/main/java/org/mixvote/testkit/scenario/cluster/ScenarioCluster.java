package org.mixvote.testkit.scenario.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.CompilerDirectives;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.cluster.NodeLauncher;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.testkit.fault.DiskState;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultAction;
import org.mixvote.testkit.node.ScenarioNode;
import org.mixvote.testkit.scenario.injection.FaultTarget;
import org.mixvote.transport.Futures;

/** The processes, disks and network of a scenario, and the effect of each fault on them. */
public final class ScenarioCluster implements FaultTarget, AutoCloseable {
  private static final int LOW_DESCRIPTOR_LIMIT = 1536;
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterDirectory directory;
  private final ClusterSizing sizing;
  private final Progress progress;
  private final NodeDisks disks;
  private final Optional<PageCache> pageCache;
  private final Map<TrusteeId, CompletableFuture<?>> powerLosses = new HashMap<>();
  private final PartitionedNetwork network;
  private final NodeLauncher launcher;
  private final LocalDeployment deployment;
  private final ClusterObserver observer;
  private final List<Fault> faults;
  private final Map<TrusteeId, MixerTwin> twins = new HashMap<>();
  private final Set<TrusteeId> pausedNodes = new HashSet<>();
  private final Set<TrusteeId> descriptorLimitedNodes = ConcurrentHashMap.newKeySet();
  private final Map<TrusteeId, ConnectionFlood> floods = new HashMap<>();
  private volatile @Nullable ClientActions clients;

  /** Writes the nodes' files and starts no process. The nodes will call {@code controlPort}. */
  public ScenarioCluster(
      RehearsalElection election,
      ClusterDirectory directory,
      ClusterSizing sizing,
      List<Fault> faults,
      int controlPort,
      Progress progress)
      throws IOException {
    this.directory = directory;
    this.sizing = sizing;
    this.faults = faults;
    this.progress = progress;
    disks = new NodeDisks(directory);
    pageCache = PageCache.probeDirectory(directory.root());
    network = new PartitionedNetwork(faults);
    launcher =
        new NodeLauncher() {
          @Override
          public List<String> buildCommandPrefix(TrusteeId node, List<String> jvmOptions) {
            List<String> command =
                ScenarioNode.buildCommandPrefix(jvmOptions, directory, node, controlPort);
            if (descriptorLimitedNodes.contains(node)) {
              command.addAll(0, List.of("prlimit", "--nofile=" + LOW_DESCRIPTOR_LIMIT));
            }
            return command;
          }

          @Override
          public AddressBook routeAddresses(TrusteeId node, AddressBook addresses) {
            return network.routeAddresses(node, addresses);
          }
        };
    CompilerDirectives.restrictForShortRun(sizing);
    deployment = new LocalDeployment(election, directory, sizing, launcher, progress);
    observer =
        new ClusterObserver(
            deployment.getAddresses(), directory.root().resolve("checkpoints.jsonl"));
  }

  public LocalDeployment getDeployment() {
    return deployment;
  }

  /** Sets the election day through which operators and voters act, before its workload starts. */
  public void attachElectionDay(ElectionDay day) {
    clients = new ClientActions(deployment.getElection(), day);
  }

  public ClusterObserver getObserver() {
    return observer;
  }

  @Override
  public Optional<String> startFault(Fault fault, TrusteeId node)
      throws IOException, InterruptedException {
    reportFault("starts", fault, node);
    Optional<String> approximation = findApproximation(fault, node);
    switch (fault.action()) {
      case KILL -> findProcess(node).ifPresent(process -> killProcess(fault, node, process));
      case PAUSE -> {
        pausedNodes.add(node);
        sendSignal(node, "STOP");
      }
      case RESTART -> restartNode(node, Objects.requireNonNullElse(fault.disk(), DiskState.INTACT));
      case SNAPSHOT_DISK -> takeSnapshots(fault, node);
      case PARTITION ->
          network.joinGroup(node, Objects.requireNonNullElse(fault.group(), node.toString()));
      case FILL_DISK -> limitFileSize(node, "0");
      case RUN_TWICE -> {
        stopTwin(node);
        twins.put(
            node,
            MixerTwin.startTwin(
                node,
                directory,
                launcher.buildCommandPrefix(node, sizing.listJvmOptions(node)),
                progress));
      }
      case HOLD_CONNECTIONS -> startFlood(node);
      case LIMIT_DESCRIPTORS -> {
        descriptorLimitedNodes.add(node);
        restartNode(node, DiskState.INTACT);
      }
      case STALL, WITHHOLD, CHEAT -> {} // The node enacts these itself.
      case POSTPONE -> Objects.requireNonNull(clients).postponeClose(fault);
      case MARK_BALLOT -> Objects.requireNonNull(clients).castMarkedBallot(fault);
      case FLOOD -> {} // The node is now among the injector's backlog targets.
    }
    return approximation;
  }

  @Override
  public void endFault(Fault fault, TrusteeId node) throws IOException, InterruptedException {
    reportFault("ends", fault, node);
    switch (fault.action()) {
      case KILL -> restartNode(node, DiskState.INTACT);
      case PAUSE -> {
        pausedNodes.remove(node);
        sendSignal(node, "CONT");
      }
      case PARTITION -> network.leaveGroup(node);
      case FILL_DISK -> limitFileSize(node, "unlimited");
      case RUN_TWICE -> stopTwin(node);
      case HOLD_CONNECTIONS -> stopFlood(node);
      case LIMIT_DESCRIPTORS -> descriptorLimitedNodes.remove(node);
      case RESTART, SNAPSHOT_DISK, STALL, WITHHOLD, CHEAT, FLOOD, POSTPONE, MARK_BALLOT -> {}
    }
  }

  @Override
  public OptionalInt findLeaderIndex() {
    return observer.findLeaderIndex(
        listReplicas().stream().filter(replica -> !pausedNodes.contains(replica)).toList());
  }

  @Override
  public long countPendingBallots(TrusteeId replica) {
    return observer.fetchCounter(replica, "pending_ballots");
  }

  @Override
  public List<TrusteeId> listNonVotingReplicas() {
    return listReplicas().stream()
        .filter(replica -> observer.fetchCounter(replica, "voting") == 0)
        .toList();
  }

  @Override
  public void close() throws IOException {
    try (network;
        deployment;
        observer) {
      for (TrusteeId node : List.copyOf(twins.keySet())) {
        stopTwin(node);
      }
      // A stopped process would not act on SIGTERM.
      pausedNodes.forEach(node -> findProcess(node).ifPresent(Process::destroyForcibly));
      for (TrusteeId node : List.copyOf(floods.keySet())) {
        stopFlood(node);
      }
    }
  }

  private Optional<String> findApproximation(Fault fault, TrusteeId node) {
    if (fault.action() == FaultAction.RESTART
        && fault.disk() == DiskState.OLD
        && !disks.hasSnapshot(node)) {
      return Optional.of(node + " has no snapshot_disk, so its disk was empty");
    }
    if (fault.dropUnsyncedWrites() && (fault.action() != FaultAction.KILL || pageCache.isEmpty())) {
      return Optional.of(
          "unsynced writes were not dropped: that needs a kill, and a file system that reports dirty pages");
    }
    boolean needsProcess = fault.disablesNode() && fault.action() != FaultAction.PARTITION;
    return needsProcess && !deployment.isRunning(node)
        ? Optional.of(node + " was not running")
        : Optional.empty();
  }

  /** Does not wait for the exit, so that several nodes can lose power at one moment. */
  private void killProcess(Fault fault, TrusteeId node, Process process) {
    process.destroyForcibly();
    if (fault.dropUnsyncedWrites() && pageCache.isPresent()) {
      powerLosses.put(
          node,
          process
              .onExit()
              .thenApply(_ -> disks.dropUnsyncedWrites(node, pageCache.orElseThrow()))
              .thenAccept(
                  byteCount ->
                      progress.reportStep(node + " lost " + byteCount + " unsynced bytes")));
    }
  }

  private void restartNode(TrusteeId node, DiskState disk)
      throws IOException, InterruptedException {
    Optional<Process> process = findProcess(node);
    if (process.isPresent()) {
      process.get().destroyForcibly().waitFor();
    }
    pausedNodes.remove(node);
    Futures.await(powerLosses.getOrDefault(node, CompletableFuture.allOf()));
    disks.prepareDisk(node, disk);
    deployment.getCluster().startNode(node);
  }

  /** Also copies the other replicas if a later swap can move the restart to one of them. */
  private void takeSnapshots(Fault fault, TrusteeId node) throws IOException, InterruptedException {
    takeSnapshot(node);
    if (!node.isMixer()
        && faults.stream()
            .anyMatch(other -> other.preferLeader() && other.faultIndex() > fault.faultIndex())) {
      for (TrusteeId replica : listReplicas()) {
        if (!disks.hasSnapshot(replica)) {
          takeSnapshot(replica);
        }
      }
    }
  }

  /** Stops the process during the copy, so that the copy is a state that the disk really had. */
  private void takeSnapshot(TrusteeId node) throws IOException, InterruptedException {
    sendSignal(node, "STOP");
    Optional<Process> process = findProcess(node);
    if (process.isPresent()) {
      ProcessStates.waitUntilStopped(process.get(), STOP_TIMEOUT);
    }
    disks.takeSnapshot(node);
    if (!pausedNodes.contains(node)) {
      sendSignal(node, "CONT");
    }
  }

  private void startFlood(TrusteeId node) throws IOException {
    stopFlood(node);
    AddressBook addresses = deployment.getAddresses();
    floods.put(
        node,
        node.isMixer()
            ? ConnectionFlood.floodNodeListeners(
                deployment.getElection().manifest(),
                addresses,
                KeyFile.read(directory.getKeyFile(node)))
            : ConnectionFlood.floodPublicListener(
                addresses.replicas().get(node.index()).publicListener().port(),
                2 * LOW_DESCRIPTOR_LIMIT));
  }

  private void stopFlood(TrusteeId node) throws IOException {
    ConnectionFlood flood = floods.remove(node);
    if (flood != null) {
      flood.close();
    }
  }

  private void stopTwin(TrusteeId node) throws IOException {
    MixerTwin twin = twins.remove(node);
    if (twin != null) {
      twin.close();
    }
  }

  private void sendSignal(TrusteeId node, String signal) throws IOException, InterruptedException {
    runWithPid(node, "kill -" + signal);
  }

  private void limitFileSize(TrusteeId node, String softLimit)
      throws IOException, InterruptedException {
    runWithPid(node, "prlimit --fsize=" + softLimit + ": --pid");
  }

  /** Runs the shell {@code command} with the node's pid appended, if the node is running. */
  private void runWithPid(TrusteeId node, String command) throws IOException, InterruptedException {
    Optional<Process> process = findProcess(node);
    if (process.isPresent()) {
      Process shell =
          new ProcessBuilder("sh", "-c", command + " " + process.get().pid())
              .redirectErrorStream(true)
              .start();
      String output = new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (shell.waitFor() != 0 && !process.get().waitFor(Duration.ofSeconds(1))) {
        throw new IOException("'%s' failed for %s: %s".formatted(command, node, output.strip()));
      }
    }
  }

  private List<TrusteeId> listReplicas() {
    return deployment.getElection().manifest().getCommittee(Role.REPLICA).getMembers();
  }

  private Optional<Process> findProcess(TrusteeId node) {
    return deployment.getCluster().findProcess(node);
  }

  private void reportFault(String event, Fault fault, TrusteeId node) {
    progress.reportStep(
        "fault %s %s: %s %s"
            .formatted(
                fault.faultIndex(),
                event,
                fault.action().name().toLowerCase(Locale.ROOT),
                fault.action().isClientAction() ? "" : node)
            .strip());
  }
}
