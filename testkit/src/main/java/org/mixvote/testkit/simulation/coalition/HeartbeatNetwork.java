package org.mixvote.testkit.simulation.coalition;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.replica.duty.MixerExtensions;

/** Loses and delays the mixers' heartbeats, and the replicas' reports of them. */
final class HeartbeatNetwork {
  private static final int LOSS_PERCENT = 20;
  private static final long MAXIMUM_DELAY_MS = 4000;

  private record Delivery(long timeMs, Runnable action) {}

  private final Map<TrusteeId, MixerExtensions> honestReplicas;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final Queue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::timeMs));

  HeartbeatNetwork(
      Map<TrusteeId, MixerExtensions> honestReplicas,
      LongSupplier clockMs,
      RandomGenerator random) {
    this.honestReplicas = honestReplicas;
    this.clockMs = clockMs;
    this.random = random;
  }

  void sendHeartbeat(TrusteeId mixer, List<TrusteeId> recipients) {
    honestReplicas.forEach(
        (replica, heartbeats) -> {
          if (recipients.contains(replica)) {
            sendMessage(() -> heartbeats.recordHeartbeat(mixer));
          }
        });
  }

  /** Answers one request of each other honest replica. */
  void sendReport(TrusteeId sender, List<Long> agesMs) {
    long requestTimeMs = clockMs.getAsLong();
    honestReplicas.forEach(
        (replica, heartbeats) -> {
          if (!replica.equals(sender)) {
            sendMessage(() -> heartbeats.recordPeerReport(sender, requestTimeMs, agesMs));
          }
        });
  }

  void deliverDueMessages() {
    while (!deliveries.isEmpty() && deliveries.element().timeMs() <= clockMs.getAsLong()) {
      deliveries.remove().action().run();
    }
  }

  private void sendMessage(Runnable action) {
    if (random.nextInt(100) >= LOSS_PERCENT) {
      deliveries.add(new Delivery(clockMs.getAsLong() + random.nextLong(MAXIMUM_DELAY_MS), action));
    }
  }
}
