package org.mixvote.board.mempool;

import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Forward;
import org.mixvote.board.state.Entry;

/** Sends late local entries to other followers, which forward them to the leader. */
public final class RelaySender {
  private final ReplicaContext context;
  private final Mempool mempool;
  private long height = -1;
  private int credit;
  private long nextSendMillis;

  public RelaySender(ReplicaContext context, Mempool mempool) {
    this.context = context;
    this.mempool = mempool;
  }

  /** Sends the entries that arrived {@code delayMillis} ago, as many as a relay passes on. */
  public void runStep(long currentHeight, long delayMillis, Supplier<List<Integer>> relayIndexes) {
    if (height != currentHeight) {
      height = currentHeight;
      credit = ForwardSender.RELAY_COST_PER_HEIGHT;
    }
    SequencedSet<PendingEntry> queue = mempool.getRelayQueue();
    if (credit <= 0
        || queue.isEmpty()
        || !context.pollDeadline(
            Math.max(nextSendMillis, queue.getFirst().getArrivalMillis() + delayMillis))) {
      return;
    }
    long nowMillis = context.getNowMillis();
    nextSendMillis = nowMillis + context.getLimits().blockIntervalMillis() / 2;
    EntryBatch batch = new EntryBatch(credit);
    while (credit > 0
        && batch.hasCapacity()
        && !queue.isEmpty()
        && queue.getFirst().getArrivalMillis() + delayMillis <= nowMillis) {
      Entry entry = queue.removeFirst().getEntry();
      credit -= Preverifier.estimateCost(entry);
      batch.add(entry);
    }
    Forward forward = new Forward(false, batch.toList());
    relayIndexes.get().forEach(peerIndex -> context.getHost().sendMessage(peerIndex, forward));
  }
}
