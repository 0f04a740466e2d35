package org.mixvote.board.mempool;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Preview;
import org.mixvote.board.state.Entry;

/**
 * Sends each pending entry to the leader, again to every new leader, and a local one to all peers
 * after half of the censorship timeout.
 *
 * <p>The traffic must not grow with the backlog, or it delays the votes that would clear it. So at
 * most one block's worth goes out for each height and leader, and only the oldest entries are
 * retransmitted. A censored or lost entry soon is among those.
 *
 * <p>The leader instead sends its pending entries to all followers as previews.
 */
public final class ForwardSender {
  private static final int SEND_COUNT_PER_BLOCK_INTERVAL = 6;
  private static final int PREVIEW_COUNT_PER_BLOCK = 256;
  private static final int BATCH_ENTRY_COUNT = 1024;
  private static final int RETRANSMISSION_ENTRY_COUNT = 128;

  /** The cost of one peer's entries that this replica passes on in a height. */
  static final int RELAY_COST_PER_HEIGHT = 256;

  private final ReplicaContext context;
  private final Mempool mempool;
  private final UnsentEntries unsentEntries;
  private final int[] creditsBySource;
  private long height = -1;
  private int leaderIndex;
  private int broadcastCredit;
  private long nextSendMillis;
  private long nextRetransmissionMillis;

  public ForwardSender(ReplicaContext context, Mempool mempool) {
    this.context = context;
    this.mempool = mempool;
    this.unsentEntries = mempool.getUnsentEntries();
    this.creditsBySource = new int[context.getReplicaCount()];
  }

  /** A peer that missed the oldest entries would take a block full of them for censorship. */
  public void onPeerConnected(int peerIndex) {
    mempool.resetBroadcastQueue();
    if (peerIndex == leaderIndex) {
      mempool.resetLeaderQueue();
    }
  }

  public void runStep(long currentHeight, int currentLeaderIndex) {
    if (height != currentHeight || leaderIndex != currentLeaderIndex) {
      height = currentHeight;
      broadcastCredit = context.getLimits().blockEntryCount();
      Arrays.fill(creditsBySource, RELAY_COST_PER_HEIGHT);
      creditsBySource[context.getReplicaIndex()] = broadcastCredit;
    }
    if (leaderIndex != currentLeaderIndex) {
      leaderIndex = currentLeaderIndex;
      mempool.resetLeaderQueue();
    }
    sendBatches();
    retransmitOldestEntries();
  }

  /**
   * Sends a preview if this replica leads, at most about one block ahead of the block in progress.
   */
  public void sendPreview() {
    int blockEntryCount = context.getLimits().blockEntryCount();
    int sentCount = mempool.getEntryCount() - unsentEntries.getEntryCount();
    if (leaderIndex == context.getReplicaIndex()
        && unsentEntries.getEntryCount() > blockEntryCount / PREVIEW_COUNT_PER_BLOCK
        && sentCount < 2 * blockEntryCount) {
      context
          .getHost()
          .broadcastMessage(
              new Preview(
                  unsentEntries.takeOldestEntries(Math.min(blockEntryCount, BATCH_ENTRY_COUNT))));
    }
  }

  private void sendBatches() {
    boolean hasLeaderBatch =
        leaderIndex != context.getReplicaIndex()
            && IntStream.range(0, context.getReplicaCount()).anyMatch(this::canForward);
    long broadcastMillis = broadcastCredit > 0 ? mempool.getNextBroadcastMillis() : Long.MAX_VALUE;
    if (!context.pollDeadline(
        hasLeaderBatch ? nextSendMillis : Math.max(nextSendMillis, broadcastMillis))) {
      return;
    }
    nextSendMillis =
        context.getNowMillis()
            + Math.max(
                1, context.getLimits().blockIntervalMillis() / SEND_COUNT_PER_BLOCK_INTERVAL);
    if (hasLeaderBatch) {
      context.getHost().sendMessage(leaderIndex, new Forward(false, takeLeaderBatch()));
    }
    if (broadcastMillis <= context.getNowMillis()) {
      List<Entry> batch = mempool.takeBroadcastBatch(Math.min(broadcastCredit, BATCH_ENTRY_COUNT));
      broadcastCredit -= batch.size();
      context.getHost().broadcastMessage(new Forward(true, batch));
    }
  }

  /** Local entries come first. */
  private List<Entry> takeLeaderBatch() {
    EntryBatch batch = new EntryBatch(BATCH_ENTRY_COUNT);
    for (int offset = 0; offset < context.getReplicaCount(); offset++) {
      int sourceIndex = (context.getReplicaIndex() + offset) % context.getReplicaCount();
      while (batch.hasCapacity() && canForward(sourceIndex)) {
        Entry entry = unsentEntries.takeEntry(sourceIndex);
        creditsBySource[sourceIndex] -= offset == 0 ? 1 : Preverifier.estimateCost(entry);
        batch.add(entry);
      }
    }
    return batch.toList();
  }

  private boolean canForward(int sourceIndex) {
    return creditsBySource[sourceIndex] > 0 && unsentEntries.hasEntries(sourceIndex);
  }

  private void retransmitOldestEntries() {
    if (mempool.getEntryCount() == 0 || !context.pollDeadline(nextRetransmissionMillis)) {
      return;
    }
    nextRetransmissionMillis =
        context.getNowMillis() + Math.ceilDiv(context.getTimeouts().getBroadcastAgeMillis(), 2);
    List<Entry> batch = mempool.getOldestAgedEntries(RETRANSMISSION_ENTRY_COUNT);
    if (!batch.isEmpty()) {
      context.getHost().broadcastMessage(new Forward(true, batch));
    }
  }
}
