package org.mixvote.testkit.simulation.environment;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.environment.ReplicaSettings;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.replica.ElectionStateMachine;
import org.mixvote.testkit.simulation.SimulationContext;
import org.mixvote.testkit.simulation.byzantine.ByzantineBehavior;
import org.mixvote.testkit.simulation.invariant.ReplicaChecker;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.entry.Tick;

/** One replica process: the real core and election state on a simulated clock, network and disk. */
public final class SimulatedReplica implements ReplicaHost {
  private record Submission(long timeMillis, Consumer<SubmissionResult> callback) {}

  private record Incarnation(ReplicaCore core, SimulatedStateMachine stateMachine) {}

  private final SimulationContext context;
  private final EventScheduler scheduler;
  private final int processIndex;
  private final int replicaIndex;
  private final SimulatedDisk disk;
  private final ReplicaChecker checker;
  private final Optional<ByzantineBehavior> byzantineBehavior;

  /** Creates the listener of each start of the process. */
  private final Supplier<Consumer<ElectionSnapshot>> listenerFactory;

  private final Map<Hash, Submission> submissions = new LinkedHashMap<>();
  private @Nullable Incarnation incarnation;
  private int startCount;
  private long startMillis;
  private long clockOffsetMillis;
  private long resumeMillis;
  private long fsyncMillis;
  private long syncEndMillis;
  private long nextStepMillis = Long.MAX_VALUE;

  public SimulatedReplica(
      SimulationContext context,
      int processIndex,
      int replicaIndex,
      Supplier<Consumer<ElectionSnapshot>> listenerFactory) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.processIndex = processIndex;
    this.replicaIndex = replicaIndex;
    this.listenerFactory = listenerFactory;
    disk =
        new SimulatedDisk(
            scheduler,
            block -> context.logChecker().checkDecision(block, context.getTrueTimeMillis()),
            () -> syncEndMillis = getLocalMillis() + fsyncMillis);
    disk.appendBlock(context.election().createCeremonyBlock(context.plan().firstLeaderIndex()));
    // The votes in the certificate of height 0 were never written to this disk.
    disk.writeDiskStatus(new DiskStatus(true, 1));
    disk.sync();
    checker = new ReplicaChecker(replicaIndex, context.logChecker(), disk);
    byzantineBehavior =
        context.plan().isByzantine(replicaIndex)
            ? Optional.of(new ByzantineBehavior(context, processIndex, replicaIndex))
            : Optional.empty();
  }

  public int getProcessIndex() {
    return processIndex;
  }

  public int getReplicaIndex() {
    return replicaIndex;
  }

  public boolean isHonest() {
    return byzantineBehavior.isEmpty();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public ReplicaChecker getChecker() {
    return checker;
  }

  /** Returns the status, or empty if the process is not running. */
  public Optional<BoardStatus> findStatus() {
    return Optional.ofNullable(incarnation).map(running -> running.core().getStatus());
  }

  public Optional<Long> findOldestSubmissionMillis() {
    return submissions.values().stream().findFirst().map(Submission::timeMillis);
  }

  public void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  public void setFsyncMillis(long durationMillis) {
    fsyncMillis = durationMillis;
  }

  public void pauseProcess(long durationMillis) {
    resumeMillis = scheduler.getNowMillis() + durationMillis;
  }

  public void startProcess() {
    startCount++;
    startMillis = scheduler.getNowMillis();
    StateMachine honestMachine =
        new ElectionStateMachine(context.election().createState(), listenerFactory.get());
    SimulatedStateMachine stateMachine =
        new SimulatedStateMachine(
            context.instrumentation().decorateStateMachine(honestMachine),
            entry ->
                !isHonest()
                    && entry.getType() != Tick.TYPE
                    && scheduler.tryFault(Fault.CENSORSHIP, 100));
    ReplicaSettings settings =
        new ReplicaSettings(
            context.election().getManifest().getLogIdentity(),
            replicaIndex,
            context.instrumentation().getTimeouts(),
            context.plan().limits());
    ReplicaContext replicaContext =
        new ReplicaContext(
            settings,
            this,
            context.election().getAuthenticator(replicaIndex),
            context.instrumentation().decorateStore(disk));
    Hash nonce =
        ByteWriter.withLabel("start").writeUint8(processIndex).writeUint32(startCount).toHash();
    incarnation =
        new Incarnation(new ReplicaCore(replicaContext, stateMachine, nonce), stateMachine);
    context.network().reportConnections(this, true);
    scheduleStep(startMillis);
  }

  /** Stops a running process as a power loss does, and restarts it by the time of healing. */
  public void crashProcess() {
    if (incarnation == null) {
      return;
    }
    context.traceEvent(() -> "process " + processIndex + " crashes");
    incarnation = null;
    resumeMillis = 0;
    syncEndMillis = 0;
    nextStepMillis = Long.MAX_VALUE;
    submissions.clear();
    disk.dropUnsyncedWrites();
    context.network().reportConnections(this, false);
    long downtimeMillis = scheduler.drawMillis(1, scheduler.drawBoolean(60) ? 100 : 5000);
    scheduler.scheduleEvent(
        Math.min(downtimeMillis, context.plan().healingMillis() - scheduler.getNowMillis()),
        this::startProcess);
  }

  /** Admits {@code entry} as the replica process does. A crash loses {@code callback}. */
  public void submitEntry(Entry entry, Consumer<SubmissionResult> callback) {
    deliverInput(
        core -> {
          SimulatedStateMachine stateMachine = requireNonNull(incarnation).stateMachine();
          if (stateMachine
              .runBackgroundTask(() -> stateMachine.preverify(List.of(entry)))
              .isEmpty()) {
            submissions.putIfAbsent(
                entry.getLeafHash(), new Submission(scheduler.getNowMillis(), callback));
            core.submitEntry(entry);
          }
        });
  }

  void deliverMessage(int senderIndex, Message message) {
    deliverInput(
        core -> {
          context.traceEvent(
              () -> "replica %s -> process %s: %s".formatted(senderIndex, processIndex, message));
          context.instrumentation().deliverMessage(core, replicaIndex, senderIndex, message);
          byzantineBehavior.ifPresent(behavior -> behavior.observeMessage(senderIndex, message));
        });
  }

  /** The step follows a moment later, so that it sometimes covers several inputs. */
  void deliverInput(Consumer<ReplicaCore> input) {
    runAction(
        startCount,
        core -> {
          input.accept(core);
          scheduleStep(scheduler.getNowMillis() + scheduler.drawMillis(0, 8));
        });
  }

  @Override
  public long getWallTimeMillis() {
    return context
        .instrumentation()
        .adjustWallTime(replicaIndex, context.getTrueTimeMillis() + clockOffsetMillis);
  }

  @Override
  public long getMonotonicMillis() {
    return getLocalMillis() - startMillis;
  }

  @Override
  public void sendMessage(int peerIndex, Message message) {
    if (message instanceof Proposal proposal) {
      context.proposalChecker().allowProposal(proposal);
    }
    if (byzantineBehavior.isPresent()) {
      byzantineBehavior.get().sendMessage(peerIndex, message);
    } else {
      checker.checkSentMessage(message);
      context.proposalChecker().checkHonestMessage(message);
      context.network().sendMessage(processIndex, peerIndex, message);
    }
  }

  @Override
  public void broadcastMessage(Message message) {
    for (int peerIndex = 0; peerIndex < SimulationPlan.REPLICA_COUNT; peerIndex++) {
      if (peerIndex != replicaIndex) {
        sendMessage(peerIndex, message);
      }
    }
  }

  @Override
  public <T> void runInBackground(Supplier<T> task, Consumer<T> continuation) {
    scheduleAction(
        scheduler.drawMillis(0, 10),
        _ -> {
          T result = requireNonNull(incarnation).stateMachine().runBackgroundTask(task);
          scheduleAction(
              scheduler.drawMillis(0, 10), _ -> deliverInput(_ -> continuation.accept(result)));
        });
  }

  @Override
  public void onSubmissionResolved(Hash leafHash, SubmissionResult result) {
    Submission submission = submissions.remove(leafHash);
    if (isHonest()) {
      context.logChecker().checkSubmissionResult(leafHash, result);
      requireNonNull(submission, "a result without a submission").callback().accept(result);
    }
  }

  @Override
  public void onCheckpointCertified(CertifiedCheckpoint checkpoint) {
    context.logChecker().checkCertifiedCheckpoint(checkpoint);
  }

  @Override
  public void onProposalRefused(Proposal proposal, Refusal refusal) {
    context.traceEvent(
        () -> "process %s refuses %s: %s".formatted(processIndex, proposal.block(), refusal));
  }

  /** Returns the simulation's time, or the end of an fsync that blocks this process. */
  long getLocalMillis() {
    return Math.max(scheduler.getNowMillis(), syncEndMillis);
  }

  private void scheduleStep(long timeMillis) {
    if (timeMillis < nextStepMillis) {
      nextStepMillis = timeMillis;
      scheduleAction(
          timeMillis - scheduler.getNowMillis(),
          core -> {
            if (nextStepMillis == timeMillis) {
              nextStepMillis = Long.MAX_VALUE;
              scheduleStep(Math.max(scheduler.getNowMillis(), startMillis + core.runStep()));
            }
          });
    }
  }

  private void scheduleAction(long delayMillis, Consumer<ReplicaCore> action) {
    int expectedStartCount = startCount;
    scheduler.scheduleEvent(delayMillis, () -> runAction(expectedStartCount, action));
  }

  /** Drops {@code action} after a crash, and defers it during a pause or an fsync. */
  private void runAction(int expectedStartCount, Consumer<ReplicaCore> action) {
    if (incarnation == null || startCount != expectedStartCount) {
      return;
    }
    long blockedMillis = Math.max(resumeMillis, syncEndMillis) - scheduler.getNowMillis();
    if (blockedMillis > 0) {
      scheduleAction(blockedMillis, action);
      return;
    }
    try {
      action.accept(incarnation.core());
    } catch (SimulatedDisk.PowerLossException _) {
      crashProcess();
    }
    if (isHonest()) {
      checker.checkDiskStatus();
    }
  }
}
