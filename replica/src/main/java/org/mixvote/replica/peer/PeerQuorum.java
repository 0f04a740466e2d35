package org.mixvote.replica.peer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the answers of f peers. It asks the f successors of this replica, so that batches are
 * large and all replicas have equal load, and replaces a peer that fails or is late. Thread-safe.
 */
public final class PeerQuorum {
  /** After this time a collection ends with the answers that it has. */
  public static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final long MINIMUM_HEDGE_DELAY_MS = 150;
  private static final long AVOIDANCE_MS = 5000;
  private static final int HEDGE_DELAY_FACTOR = 3;
  private static final int SAMPLE_COUNT = 16;

  private final List<Integer> peerIndexes;
  private final int requiredCount;
  private final Scheduler scheduler;
  private final Map<Integer, Long> avoidanceEndTimesMs = new ConcurrentHashMap<>();

  /** The hedge delay follows the mean duration, so that a slow board gets no additional load. */
  private final AtomicLong scaledMeanDurationMs = new AtomicLong();

  public PeerQuorum(int replicaIndex, int replicaCount, int requiredCount, Scheduler scheduler) {
    this.peerIndexes =
        IntStream.range(1, replicaCount)
            .mapToObj(offset -> (replicaIndex + offset) % replicaCount)
            .toList();
    this.requiredCount = requiredCount;
    this.scheduler = scheduler;
  }

  /**
   * Returns up to the required number of answers, and never fails.
   *
   * @param sender asks the replica with that index; its future fails unless the answer is valid
   */
  public <T> CompletableFuture<List<T>> collectAnswers(IntFunction<CompletableFuture<T>> sender) {
    Collection<T> collection = new Collection<>(sender);
    collection.advance();
    return collection.result;
  }

  private Queue<Integer> rankPeers(long nowMs) {
    return new ArrayDeque<>(
        peerIndexes.stream()
            .map(
                index ->
                    Map.entry(
                        index, Math.max(nowMs, avoidanceEndTimesMs.getOrDefault(index, nowMs))))
            .sorted(Comparator.comparingLong(Map.Entry::getValue))
            .map(Map.Entry::getKey)
            .toList());
  }

  private void avoidPeer(int peerIndex) {
    avoidanceEndTimesMs.put(peerIndex, scheduler.getTimeMs() + AVOIDANCE_MS);
  }

  private final class Collection<T> {
    private final CompletableFuture<List<T>> result = new CompletableFuture<>();
    private final IntFunction<CompletableFuture<T>> sender;
    private final long startTimeMs = scheduler.getTimeMs();
    private final long deadlineMs = startTimeMs + TIMEOUT.toMillis();
    private final long hedgeDelayMs =
        Math.max(
            MINIMUM_HEDGE_DELAY_MS, HEDGE_DELAY_FACTOR * scaledMeanDurationMs.get() / SAMPLE_COUNT);
    private final Queue<Integer> unusedPeers = rankPeers(startTimeMs);
    private final Set<Integer> awaitedPeers = new HashSet<>();
    private final List<T> answers = new ArrayList<>();
    private int pendingCount;
    private Runnable timerCanceller = () -> {};

    Collection(IntFunction<CompletableFuture<T>> sender) {
      this.sender = sender;
    }

    /** Runs requests and continuations outside the lock, since either may complete at once. */
    void advance() {
      List<Integer> selectedPeers = new ArrayList<>();
      List<T> finalAnswers = selectPeers(selectedPeers);
      if (finalAnswers != null && result.complete(finalAnswers)) {
        long durationMs = scheduler.getTimeMs() - startTimeMs;
        scaledMeanDurationMs.updateAndGet(scaled -> scaled - scaled / SAMPLE_COUNT + durationMs);
      }
      for (int peerIndex : selectedPeers) {
        var _ =
            CompletableFuture.completedFuture(peerIndex)
                .thenCompose(sender::apply)
                .whenComplete(
                    (answer, _) -> {
                      recordAnswer(peerIndex, answer);
                      advance();
                    });
      }
    }

    /** Adds the peers to ask now to {@code selectedPeers}, or returns the final answers. */
    private synchronized @Nullable List<T> selectPeers(List<Integer> selectedPeers) {
      long remainingMs = deadlineMs - scheduler.getTimeMs();
      if (answers.size() >= requiredCount
          || remainingMs <= 0
          || (pendingCount == 0 && unusedPeers.isEmpty())) {
        timerCanceller.run();
        return List.copyOf(answers);
      }
      while (answers.size() + awaitedPeers.size() < requiredCount && !unusedPeers.isEmpty()) {
        selectedPeers.add(unusedPeers.remove());
        awaitedPeers.add(selectedPeers.getLast());
        pendingCount++;
      }
      if (!selectedPeers.isEmpty() || awaitedPeers.isEmpty()) {
        timerCanceller.run();
        timerCanceller =
            scheduler.scheduleTask(
                Math.min(hedgeDelayMs, remainingMs),
                () -> {
                  abandonAwaitedPeers();
                  advance();
                });
      }
      return null;
    }

    private synchronized void recordAnswer(int peerIndex, @Nullable T answer) {
      pendingCount--;
      awaitedPeers.remove(peerIndex);
      if (answer == null) {
        avoidPeer(peerIndex);
      } else if (answers.size() < requiredCount) {
        answers.add(answer);
      }
    }

    /** A late peer's answer still counts. */
    private synchronized void abandonAwaitedPeers() {
      awaitedPeers.forEach(PeerQuorum.this::avoidPeer);
      awaitedPeers.clear();
    }
  }
}
