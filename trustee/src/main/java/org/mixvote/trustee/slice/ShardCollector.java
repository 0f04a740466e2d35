package org.mixvote.trustee.slice;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.DistinctPoints;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.participant.TrusteeId;

/**
 * Fetches the unverified plaintexts of one shard from the combiners of its slices. A failed request
 * goes to a substitute at once, and so does a slice whose combiner is late by the {@link
 * ReadinessProbe}. If no slice arrives for a hedge delay, the trustees that have delivered one, and
 * this one, are asked for the missing ones too.
 */
public final class ShardCollector {
  /** The first slice waits for the shares, which take far longer than a combination. */
  private static final int FIRST_SLICE_HEDGE_COUNT = 16;

  private final SlicePlan plan;
  private final PendingRequests requests;
  private final List<Integer> sliceIndexes;
  private final SortedMap<Integer, RecordSource> plaintextsBySlice = new TreeMap<>();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();

  /** The least recently requested slice is first. */
  private final Deque<Integer> missingIndexes;

  private final Deque<TrusteeId> idleCombiners = new ArrayDeque<>();
  private long hedgeTimeNanos;

  private ShardCollector(SlicePlan plan, PendingRequests requests, TrusteeId self, int shardIndex) {
    this.plan = plan;
    this.requests = requests;
    this.sliceIndexes = plan.listSlices(shardIndex);
    this.missingIndexes = new ArrayDeque<>(sliceIndexes);
    idleCombiners.add(self);
    scheduleHedge(FIRST_SLICE_HEDGE_COUNT);
  }

  /**
   * Returns the shard's plaintexts, which any trustee may have falsified.
   *
   * @throws IOException if every trustee has failed to combine one slice
   * @throws CancellationException once {@code isCancelled} holds
   */
  public static RecordSource collectPlaintexts(
      SlicePlan plan,
      SliceExchange exchange,
      TrusteeId self,
      int shardIndex,
      BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    List<TrusteeId> combiners =
        plan.listSlices(shardIndex).stream().map(plan::getCombiner).toList();
    try (PendingRequests requests = new PendingRequests(exchange, isCancelled);
        ReadinessProbe probe = new ReadinessProbe(plan, exchange, combiners)) {
      return new ShardCollector(plan, requests, self, shardIndex).collectSlices(probe);
    }
  }

  private RecordSource collectSlices(ReadinessProbe probe)
      throws IOException, InterruptedException {
    sliceIndexes.forEach(sliceIndex -> requestSlice(plan.getCombiner(sliceIndex), sliceIndex));
    Optional<List<TrusteeId>> readyCombiners = Optional.empty();
    while (!missingIndexes.isEmpty()) {
      if (readyCombiners.isEmpty()) {
        readyCombiners = probe.findReadyPeers();
        readyCombiners.ifPresent(this::replaceLateCombiners);
      }
      Optional<PendingRequests.Answer> answer = requests.pollAnswer();
      if (answer.isPresent()) {
        handleAnswer(answer.get());
      } else if (System.nanoTime() - hedgeTimeNanos >= 0) {
        hedgeRequests();
      }
    }
    return RecordSource.concatenate(List.copyOf(plaintextsBySlice.values()));
  }

  private void handleAnswer(PendingRequests.Answer answer) throws IOException {
    int sliceIndex = ((SliceRequest.Plaintexts) answer.request()).sliceIndex();
    if (plaintextsBySlice.containsKey(sliceIndex)) {
      return;
    }
    Optional<RecordSource> plaintexts =
        answer.body().flatMap(body -> openWellFormedSlice(sliceIndex, body));
    if (plaintexts.isPresent()) {
      plaintextsBySlice.put(sliceIndex, plaintexts.get());
      missingIndexes.remove(sliceIndex);
      requests.cancelRequests((_, request) -> request.equals(answer.request()));
      idleCombiners.addFirst(answer.peer());
      scheduleHedge(1);
      return;
    }
    int failureCount = failureCounts.merge(sliceIndex, 1, Integer::sum);
    if (failureCount > plan.getManifest().getTrustees().size()) {
      throw new IOException("%s requests for slice %s failed".formatted(failureCount, sliceIndex));
    }
    requestSlice(plan.getSubstitute(sliceIndex, failureCount), sliceIndex);
  }

  private void replaceLateCombiners(List<TrusteeId> readyCombiners) {
    // Mixers sort first, and have no shard to collect and upload.
    Deque<TrusteeId> substitutes = new ArrayDeque<>(readyCombiners.stream().sorted().toList());
    for (int sliceIndex : missingIndexes) {
      if (!readyCombiners.contains(plan.getCombiner(sliceIndex))
          && !failureCounts.containsKey(sliceIndex)) {
        substitutes.addLast(substitutes.removeFirst());
        requestSlice(substitutes.getLast(), sliceIndex);
      }
    }
  }

  private void hedgeRequests() {
    for (int count = Math.min(missingIndexes.size(), idleCombiners.size()); count > 0; count--) {
      missingIndexes.addLast(missingIndexes.removeFirst());
      requestSlice(idleCombiners.removeFirst(), missingIndexes.getLast());
    }
    // A repeated slice takes about one hedge delay, so the next repetition waits for two.
    scheduleHedge(2);
  }

  private void scheduleHedge(int delayCount) {
    hedgeTimeNanos = System.nanoTime() + delayCount * plan.getHedgeDelay().toNanos();
  }

  private void requestSlice(TrusteeId combiner, int sliceIndex) {
    requests.sendRequest(
        combiner, new SliceRequest.Plaintexts(sliceIndex), plan.getByteCount(sliceIndex));
  }

  private Optional<RecordSource> openWellFormedSlice(int sliceIndex, byte[] body) {
    try {
      RecordSource records = plan.openRecords(sliceIndex, body);
      var _ = DistinctPoints.decodePoints(records);
      return Optional.of(records);
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }
}
