package org.mixvote.testkit.simulation.environment;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** Carries messages between replica processes. Twins both receive what is sent to their index. */
public final class SimulatedNetwork {
  private static final int MAXIMUM_PROCESS_COUNT =
      SimulationPlan.REPLICA_COUNT + SimulationPlan.TOLERATED_FAULT_COUNT;

  /** Gives the time that a message takes without faults. */
  @FunctionalInterface
  public interface LatencyModel {
    long computeLatencyMillis(int sourceIndex, int destinationIndex, Message message);
  }

  private final EventScheduler scheduler;
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final boolean[][] isBlocked = new boolean[MAXIMUM_PROCESS_COUNT][MAXIMUM_PROCESS_COUNT];
  private final long[][] lastArrivalMillis = new long[MAXIMUM_PROCESS_COUNT][MAXIMUM_PROCESS_COUNT];
  private final long maximumLatencyMillis;
  private final int lossPercent;
  private final long[] sendDelayMillis = new long[MAXIMUM_PROCESS_COUNT];
  private LatencyModel latencyModel;

  public SimulatedNetwork(EventScheduler scheduler) {
    this.scheduler = scheduler;
    this.maximumLatencyMillis = scheduler.drawMillis(2, 60);
    this.lossPercent = 1 << scheduler.drawInteger(6);
    this.latencyModel = (_, _, _) -> scheduler.drawMillis(1, maximumLatencyMillis);
  }

  public void setLatencyModel(LatencyModel model) {
    latencyModel = model;
  }

  public void setSendDelayMillis(int processIndex, long delayMillis) {
    sendDelayMillis[processIndex] = delayMillis;
  }

  /** Adds {@code replica}, whose process index must be the number of replicas added before. */
  public void addReplica(SimulatedReplica replica) {
    replicas.add(replica);
  }

  public List<SimulatedReplica> getReplicas() {
    return replicas;
  }

  /** Replaces the partition by one that cuts off the process indexes in {@code side}. */
  public void setPartition(BitSet side, boolean isOneWay) {
    for (int source = 0; source < replicas.size(); source++) {
      for (int destination = 0; destination < replicas.size(); destination++) {
        boolean wasBlocked = isBlocked[source][destination];
        isBlocked[source][destination] =
            side.get(source) != side.get(destination) && (!isOneWay || side.get(source));
        if (wasBlocked && !isBlocked[source][destination]) {
          reportConnection(replicas.get(source), replicas.get(destination), true);
        }
      }
    }
  }

  /** Tells some of the peers of {@code replica} that it has started or stopped. */
  void reportConnections(SimulatedReplica replica, boolean isConnected) {
    replicas.forEach(observer -> reportConnection(observer, replica, isConnected));
  }

  public void sendMessage(int sourceProcessIndex, int peerIndex, Message message) {
    for (SimulatedReplica destination : replicas) {
      if (destination.getReplicaIndex() == peerIndex
          && !isBlocked[sourceProcessIndex][destination.getProcessIndex()]
          && !drawLoss(message)) {
        scheduleDelivery(sourceProcessIndex, destination, message);
        if (tryFault(Fault.MESSAGE_DUPLICATION, 3)) {
          scheduler.scheduleEvent(
              scheduler.drawMillis(0, 3000),
              () -> scheduleDelivery(sourceProcessIndex, destination, message));
        }
      }
    }
  }

  /** The core must work without these hints, so half of them are lost. */
  private void reportConnection(
      SimulatedReplica observer, SimulatedReplica peer, boolean isConnected) {
    int peerIndex = peer.getReplicaIndex();
    if (observer.getReplicaIndex() != peerIndex && scheduler.drawBoolean(50)) {
      Consumer<ReplicaCore> hint =
          isConnected
              ? core -> core.onPeerConnected(peerIndex)
              : core -> core.onPeerDisconnected(peerIndex);
      scheduler.scheduleEvent(maximumLatencyMillis, () -> observer.deliverInput(hint));
    }
  }

  private boolean drawLoss(Message message) {
    return tryFault(Fault.MESSAGE_LOSS, lossPercent)
        || (message instanceof Vote vote
            && vote.getPhase() == VotePhase.COMMIT
            && vote.getRound() == 0
            && tryFault(Fault.COMMIT_LOSS, 75));
  }

  private void scheduleDelivery(
      int sourceProcessIndex, SimulatedReplica destination, Message message) {
    long arrivalMillis =
        replicas.get(sourceProcessIndex).getLocalMillis()
            + sendDelayMillis[sourceProcessIndex]
            + latencyModel.computeLatencyMillis(
                sourceProcessIndex, destination.getProcessIndex(), message);
    if (tryFault(Fault.MESSAGE_DELAY, 2)) {
      arrivalMillis += scheduler.drawMillis(100, 2500);
    }
    long[] linkArrivalMillis = lastArrivalMillis[sourceProcessIndex];
    if (tryFault(Fault.MESSAGE_REORDERING, 15)) {
      arrivalMillis += scheduler.drawMillis(10, 600);
    } else {
      arrivalMillis = Math.max(arrivalMillis, linkArrivalMillis[destination.getProcessIndex()]);
      linkArrivalMillis[destination.getProcessIndex()] = arrivalMillis;
    }
    int senderIndex = replicas.get(sourceProcessIndex).getReplicaIndex();
    scheduler.scheduleEvent(
        arrivalMillis - scheduler.getNowMillis(),
        () -> destination.deliverMessage(senderIndex, message));
  }

  private boolean tryFault(Fault fault, int probabilityPercent) {
    return !scheduler.isHealed() && scheduler.tryFault(fault, probabilityPercent);
  }
}
