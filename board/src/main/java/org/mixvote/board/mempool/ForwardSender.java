package org.mixvote.board.mempool;

import java.util.List;
import org.mixvote.board.environment.ReplicaContext;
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

  private final ReplicaContext context;
  private final Mempool mempool;
  private long height = -1;
  private int leaderIndex;
  private int leaderCredit;
  private int broadcastCredit;
  private long nextSendMillis;
  private long nextRetransmissionMillis;

  public ForwardSender(ReplicaContext context, Mempool mempool) {
    this.context = context;
    this.mempool = mempool;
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
      leaderCredit = context.getLimits().blockEntryCount();
      broadcastCredit = leaderCredit;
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
    int sentCount = mempool.getEntryCount() - mempool.getUnsentCount();
    if (leaderIndex == context.getReplicaIndex()
        && mempool.getUnsentCount() > blockEntryCount / PREVIEW_COUNT_PER_BLOCK
        && sentCount < 2 * blockEntryCount) {
      context
          .getHost()
          .broadcastMessage(
              new Preview(mempool.takeLeaderBatch(Math.min(blockEntryCount, BATCH_ENTRY_COUNT))));
    }
  }

  private void sendBatches() {
    boolean hasLeaderBatch =
        leaderCredit > 0
            && leaderIndex != context.getReplicaIndex()
            && mempool.getUnsentCount() > 0;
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
      List<Entry> batch = mempool.takeLeaderBatch(Math.min(leaderCredit, BATCH_ENTRY_COUNT));
      leaderCredit -= batch.size();
      context.getHost().sendMessage(leaderIndex, new Forward(false, batch));
    }
    if (broadcastMillis <= context.getNowMillis()) {
      List<Entry> batch = mempool.takeBroadcastBatch(Math.min(broadcastCredit, BATCH_ENTRY_COUNT));
      broadcastCredit -= batch.size();
      context.getHost().broadcastMessage(new Forward(true, batch));
    }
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
