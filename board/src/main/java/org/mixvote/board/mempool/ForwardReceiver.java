package org.mixvote.board.mempool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Forward;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;

/**
 * Moves entries from peers into the mempool, after preverifying them in the background.
 *
 * <p>Every batch gives each peer an equal share, by cost. Small batches follow each other whatever
 * the backlog, and a second task verifies the backlog in large ones. So a flood delays another
 * peer's entries by two small batches at most.
 */
public final class ForwardReceiver {
  private static final int SMALL_SHARE_COST = 64;
  private static final int LARGE_SHARE_COST = 512;
  private static final long PENALTY_MILLIS = 60_000;

  private record Arrival(Entry entry, int peerIndex, boolean isAged, long timeMillis) {}

  private final ReplicaContext context;
  private final Mempool mempool;
  private final Preverifier preverifier;
  private final PeerTable peers;
  private final Submissions submissions;
  private final List<Queue<Arrival>> queues;
  private final List<Arrival> smallBatch = new ArrayList<>();
  private final List<Arrival> largeBatch = new ArrayList<>();

  /**
   * Entries that the state rejects. Their sender may be a block ahead, and would blame the leader
   * for a dropped one. They stay outside the mempool, whose entries are forwarded and previewed.
   */
  private final List<Arrival> deferredArrivals = new ArrayList<>();

  /** Each covers a peer's queue, its part of the running batches and its deferred entries. */
  private final List<Quota> quotas;

  private final long[] penaltyEndMillis;

  public ForwardReceiver(
      ReplicaContext context,
      Mempool mempool,
      Preverifier preverifier,
      PeerTable peers,
      Submissions submissions) {
    this.context = context;
    this.mempool = mempool;
    this.preverifier = preverifier;
    this.peers = peers;
    this.submissions = submissions;
    this.queues = context.createPerReplica(ArrayDeque::new);
    this.quotas = context.createPerReplica(() -> new Quota(context.getLimits()));
    this.penaltyEndMillis = new long[context.getReplicaCount()];
  }

  /** Queues the entries of {@code forward}. The sender repeats those that exceed its quota. */
  public void onForward(int peerIndex, Forward forward) {
    long nowMillis = context.getNowMillis();
    if (nowMillis < penaltyEndMillis[peerIndex]) {
      return;
    }
    for (Entry entry : forward.entries()) {
      if (!mempool.contains(entry) && quotas.get(peerIndex).tryAcquire(entry)) {
        queues.get(peerIndex).add(new Arrival(entry, peerIndex, forward.isAged(), nowMillis));
      }
    }
  }

  /** Returns whether old entries of f + 1 peers, and so of an honest one, await verification. */
  public boolean isBacklogged() {
    long latestMillis = context.getNowMillis() - context.getTimeouts().roundTimeoutMillis();
    long peerCount =
        Stream.of(
                smallBatch.stream(),
                largeBatch.stream(),
                queues.stream().flatMap(queue -> Stream.ofNullable(queue.peek())))
            .flatMap(Function.identity())
            .filter(arrival -> arrival.isAged() || arrival.timeMillis() <= latestMillis)
            .mapToInt(Arrival::peerIndex)
            .distinct()
            .count();
    return peerCount >= context.getIdentity().getWeakQuorumSize();
  }

  /** Admits the deferred entries that the new block has made valid, and drops the others. */
  public void onBlockApplied() {
    for (Arrival arrival : deferredArrivals) {
      quotas.get(arrival.peerIndex()).release(arrival.entry());
      if (isUnknown(arrival.entry())) {
        tryAdmit(arrival);
      }
    }
    deferredArrivals.clear();
  }

  public void runStep() {
    if (smallBatch.isEmpty()) {
      startBatch(smallBatch, SMALL_SHARE_COST, 0);
    }
    if (largeBatch.isEmpty()) {
      startBatch(largeBatch, LARGE_SHARE_COST, SMALL_SHARE_COST);
    }
  }

  /** Fills {@code batch} from the queues that hold more than {@code skippedEntryCount} entries. */
  private void startBatch(List<Arrival> batch, int shareCost, int skippedEntryCount) {
    for (Queue<Arrival> queue : queues) {
      int remainingCost = queue.size() > skippedEntryCount ? shareCost : 0;
      while (remainingCost > 0 && !queue.isEmpty()) {
        batch.add(queue.remove());
        remainingCost -= Preverifier.estimateCost(batch.getLast().entry());
      }
    }
    if (!batch.isEmpty()) {
      List<Entry> entries =
          batch.stream().map(Arrival::entry).distinct().filter(this::isUnknown).toList();
      context
          .getHost()
          .runInBackground(
              () -> preverifier.findInvalidEntries(entries),
              rejections -> admitBatch(batch, new HashSet<>(entries), rejections));
    }
  }

  private void admitBatch(
      List<Arrival> batch, Set<Entry> checkedEntries, Map<Entry, Rejection> rejections) {
    for (Arrival arrival : batch) {
      quotas.get(arrival.peerIndex()).release(arrival.entry());
      Rejection rejection = rejections.get(arrival.entry());
      if (rejection == null) {
        // An entry may have been logged or submitted while its batch was being verified.
        if (checkedEntries.contains(arrival.entry())
            && isUnknown(arrival.entry())
            && !tryAdmit(arrival)
            && quotas.get(arrival.peerIndex()).tryAcquire(arrival.entry())) {
          deferredArrivals.add(arrival);
        }
      } else if (rejection.isPermanent()) {
        penalizePeer(arrival.peerIndex());
      }
    }
    batch.clear();
  }

  /** Returns false if the state rejects the entry. */
  private boolean tryAdmit(Arrival arrival) {
    boolean isValid = submissions.validateEntry(arrival.entry()).isEmpty();
    if (isValid) {
      mempool.tryAdd(arrival.entry(), arrival.peerIndex(), arrival.isAged());
    }
    return isValid;
  }

  /** An honest peer forwards only entries that passed preverification, which is monotonic. */
  private void penalizePeer(int peerIndex) {
    peers.recordInvalidEntry(peerIndex);
    penaltyEndMillis[peerIndex] = context.getNowMillis() + PENALTY_MILLIS;
    queues.get(peerIndex).forEach(arrival -> quotas.get(peerIndex).release(arrival.entry()));
    queues.get(peerIndex).clear();
  }

  private boolean isUnknown(Entry entry) {
    return !mempool.contains(entry) && context.getStore().findIndex(entry.getLeafHash()).isEmpty();
  }
}
