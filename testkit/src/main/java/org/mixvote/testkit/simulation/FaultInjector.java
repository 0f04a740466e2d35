package org.mixvote.testkit.simulation;

import java.util.BitSet;
import java.util.List;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.testkit.simulation.environment.EventScheduler;
import org.mixvote.testkit.simulation.environment.SimulatedDisk;
import org.mixvote.testkit.simulation.environment.SimulatedReplica;
import org.mixvote.testkit.simulation.invariant.LogChecker;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** Injects partitions, clock steps, pauses, crashes and disk faults until the time of healing. */
final class FaultInjector {
  private static final List<Fault> SCHEDULED_FAULTS =
      List.of(
          Fault.PARTITION,
          Fault.ONE_WAY_PARTITION,
          Fault.CLOCK_SKEW,
          Fault.PAUSE,
          Fault.SLOW_DISK,
          Fault.SLOW_LINK,
          Fault.CRASH,
          Fault.CRASH_BEFORE_FSYNC,
          Fault.CLUSTER_POWER_LOSS,
          Fault.EMPTY_DISK,
          Fault.RESTORED_DISK,
          Fault.UNDECLARED_ROLLBACK,
          Fault.DAMAGED_BLOCK);

  private final SimulationContext context;
  private final EventScheduler scheduler;
  private final List<SimulatedReplica> replicas;
  private final List<Fault> enabledFaults;

  FaultInjector(SimulationContext context) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.replicas = context.network().getReplicas();
    this.enabledFaults =
        SCHEDULED_FAULTS.stream().filter(context.plan().faults()::contains).toList();
  }

  void scheduleFaults() {
    long healingMillis = context.plan().healingMillis();
    int faultCount = enabledFaults.isEmpty() ? 0 : 4 << scheduler.drawInteger(4);
    for (int index = 0; index < faultCount; index++) {
      scheduler.scheduleEvent(
          scheduler.drawMillis(0, healingMillis - 1),
          () -> injectFault(scheduler.drawElement(enabledFaults), drawTarget()));
    }
    scheduler.scheduleEvent(healingMillis, this::healFaults);
  }

  /** Prefers the leader, so that leadership rotates and Byzantine replicas obtain it again. */
  private SimulatedReplica drawTarget() {
    return scheduler.drawBoolean(40)
        ? replicas.get(context.logChecker().getBlocks().getLast().getAuthorIndex())
        : scheduler.drawElement(replicas);
  }

  private void healFaults() {
    endPartition();
    for (SimulatedReplica replica : replicas) {
      replica.setClockOffsetMillis(scheduler.drawMillis(-500, 500));
      replica.getDisk().setPowerLossPending(false);
      replica.setFsyncMillis(0);
      context.network().setSendDelayMillis(replica.getProcessIndex(), 0);
    }
  }

  private void injectFault(Fault fault, SimulatedReplica replica) {
    context.traceEvent(
        () -> "%s drawn with process %s".formatted(fault, replica.getProcessIndex()));
    switch (fault) {
      case PARTITION, ONE_WAY_PARTITION -> startPartition(fault == Fault.ONE_WAY_PARTITION);
      case CLOCK_SKEW ->
          replica.setClockOffsetMillis(
              scheduler.drawMillis(
                  -LogChecker.MAXIMUM_CLOCK_OFFSET_MILLIS, LogChecker.MAXIMUM_CLOCK_OFFSET_MILLIS));
      case PAUSE -> replica.pauseProcess(drawDurationMillis());
      case SLOW_DISK -> replica.setFsyncMillis(scheduler.drawMillis(10, 500));
      case SLOW_LINK ->
          context
              .network()
              .setSendDelayMillis(replica.getProcessIndex(), scheduler.drawMillis(50, 1000));
      case CRASH -> replica.crashProcess();
      case CLUSTER_POWER_LOSS -> replicas.forEach(SimulatedReplica::crashProcess);
      case CRASH_BEFORE_FSYNC -> {
        // The disk counts this fault when it fires.
        replica.getDisk().setPowerLossPending(replica.findStatus().isPresent());
        return;
      }
      default -> {
        if (!canLoseDisk(replica)) {
          return;
        }
        injectDiskFault(fault, replica);
      }
    }
    scheduler.recordFault(fault);
  }

  /** Twins are always on opposite sides, so both sides have their signatures. */
  private void startPartition(boolean isOneWay) {
    BitSet side = new BitSet();
    for (SimulatedReplica replica : replicas) {
      boolean isTwin = replica.getProcessIndex() != replica.getReplicaIndex();
      side.set(
          replica.getProcessIndex(),
          isTwin ? !side.get(replica.getReplicaIndex()) : scheduler.drawBoolean(50));
    }
    context.network().setPartition(side, isOneWay);
    scheduler.scheduleEvent(drawDurationMillis(), this::endPartition);
  }

  private void endPartition() {
    context.network().setPartition(new BitSet(), false);
  }

  private boolean canLoseDisk(SimulatedReplica target) {
    long otherFaultCount =
        context.plan().byzantineIndexes().size()
            + replicas.stream()
                .filter(replica -> !replica.equals(target) && replica.getChecker().isFaulty())
                .count();
    return target.isHonest()
        && target.findStatus().isPresent()
        && otherFaultCount < SimulationPlan.TOLERATED_FAULT_COUNT
        && target.getDisk().getSyncedBlockCount() > 0;
  }

  private static void injectDiskFault(Fault fault, SimulatedReplica replica) {
    replica.crashProcess();
    replica.getChecker().recordDiskFault(fault);
    SimulatedDisk disk = replica.getDisk();
    switch (fault) {
      case EMPTY_DISK -> disk.truncateBlocks(0, new DamagedStoreException("the disk was replaced"));
      case DAMAGED_BLOCK -> disk.damageBlock();
      case UNDECLARED_ROLLBACK -> disk.rollBackWrites();
      case RESTORED_DISK -> {
        disk.rollBackWrites();
        disk.writeDiskStatus(DiskStatus.STALE);
        disk.sync();
      }
      default -> throw new IllegalArgumentException("fault " + fault + " is not a disk fault");
    }
  }

  private long drawDurationMillis() {
    return Math.min(
        scheduler.drawMillis(100, 7000), context.plan().healingMillis() - scheduler.getNowMillis());
  }
}
