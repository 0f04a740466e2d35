package org.mixvote.trustee.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the chunks of one lease from all relays at once, in order. Thread-safe.
 *
 * <p>When a request fails, returns other bytes or exceeds the hedge delay, the chunk's next source
 * is asked. That relay is then skipped until a late response shows that it was only slow. A relay
 * whose stripe lags far behind the others stays skipped, so it gains nothing by answering each
 * request just in time.
 */
final class ChunkScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkScheduler.class);

  /**
   * Three requests to each relay at the target. They wait there for their chunks, so the holder
   * sets the pace, and a slow connection does not accumulate a lag.
   */
  private static final int TOTAL_WINDOW_SIZE = 110;

  private static final int MAXIMUM_WINDOW_SIZE = RelayPeers.MAXIMUM_CONNECTION_COUNT / 2;
  static final int FALLBACK_WINDOW_SIZE = 4;
  private static final int HEDGE_LATENCY_FACTOR = 3;

  /** Honest stripes often lag by one transit time, and the holder sends a moved chunk twice. */
  private static final int LAG_FACTOR = 2;

  private static final Comparator<Download> DOWNLOAD_ORDER =
      Comparator.comparingInt(Download::sequenceNumber);

  private record Download(
      int sequenceNumber,
      BlobDescriptor descriptor,
      int chunkIndex,
      List<TrusteeId> untriedSources,
      CompletableFuture<byte[]> result) {}

  /** Fallback requests have their own window, so that they do not block the source's stripe. */
  private record QueueKey(TrusteeId source, boolean isFallback) {}

  private record ActiveRequest(
      QueueKey key, Download download, long startNanos, CompletableFuture<Response> response) {}

  private final RelayContext context;
  private final StripePlan plan;
  private final int stripeWindowSize;
  private final StripeProgress progress;
  private final Map<QueueKey, Queue<Download>> queues = new HashMap<>();
  private final List<ActiveRequest> activeRequests = new ArrayList<>();

  /** Requests past the hedge delay. Aborting one would close a connection that may be sound. */
  private final List<ActiveRequest> overdueRequests = new ArrayList<>();

  private final Set<TrusteeId> skippedRelays;

  /** The recent latency of each chunk's first source. */
  private final Map<TrusteeId, Long> latenciesNanos = new HashMap<>();

  private long maximumLagNanos;
  private boolean isAborted;

  ChunkScheduler(RelayContext context, StripePlan plan, Set<TrusteeId> suspendedRelays) {
    this.skippedRelays = new HashSet<>(suspendedRelays);
    skippedRelays.remove(plan.getHolder());
    this.context = context;
    this.plan = plan;
    this.progress = new StripeProgress(plan, context.self());
    this.stripeWindowSize =
        Math.min(Math.ceilDiv(TOTAL_WINDOW_SIZE, plan.getRelays().size()), MAXIMUM_WINDOW_SIZE);
  }

  /**
   * Queues the chunks of {@code descriptor}, which are requested in the order of their sequence
   * numbers.
   */
  synchronized List<CompletableFuture<byte[]>> downloadChunks(
      BlobDescriptor descriptor, int firstSequenceNumber) {
    List<CompletableFuture<byte[]>> chunks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < descriptor.getChunkCount(); chunkIndex++) {
      int sequenceNumber = firstSequenceNumber + chunkIndex;
      progress.recordAnnouncement(sequenceNumber);
      List<TrusteeId> sources = new ArrayList<>(plan.listSources(context.self(), sequenceNumber));
      chunks.add(new CompletableFuture<>());
      enqueueDownload(
          new Download(sequenceNumber, descriptor, chunkIndex, sources, chunks.getLast()));
    }
    return chunks;
  }

  /**
   * Hedges the requests that exceed the hedge delay. The delay grows with the latency of the holder
   * and of most replicas, which shows how fast the holder's link and this trustee's are.
   */
  synchronized void hedgeSlowRequests() {
    long nowNanos = System.nanoTime();
    long latencyNanos = estimateTrustedLatencyNanos(nowNanos);
    maximumLagNanos =
        LAG_FACTOR
            * Math.max(context.getTransitTime().toNanos(), HEDGE_LATENCY_FACTOR * latencyNanos);
    long hedgeDelayNanos =
        Math.max(context.getMinimumHedgeDelay().toNanos(), HEDGE_LATENCY_FACTOR * latencyNanos);
    progress.updateMedian(nowNanos);
    for (ActiveRequest request : List.copyOf(activeRequests)) {
      // A fallback source may itself wait for one hedge delay. Only mixers allow for that, because
      // the holder's lease depends on the replicas' copies.
      long timeoutNanos =
          request.key().isFallback() && context.self().isMixer()
              ? 2 * hedgeDelayNanos
              : hedgeDelayNanos;
      if (!request.key().source().equals(plan.getHolder())
          && (nowNanos - request.startNanos() > timeoutNanos || isLagging(request, nowNanos))) {
        activeRequests.remove(request);
        overdueRequests.add(request);
        replaceRequest(
            request,
            isLagging(request, nowNanos)
                ? "its stripe lags behind the others"
                : "no chunk within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms");
        fillWindow(request.key());
      }
    }
  }

  synchronized Set<TrusteeId> getSkippedRelays() {
    return Set.copyOf(skippedRelays);
  }

  /** Fails every chunk that has not arrived. */
  synchronized void abortDownloads() {
    isAborted = true;
    reassignDownloads();
    Stream.concat(activeRequests.stream(), overdueRequests.stream())
        .toList()
        .forEach(request -> request.response().cancel(false));
  }

  /** A fallback request never lags: its chunk was late before the request started. */
  private boolean isLagging(ActiveRequest request, long nowNanos) {
    return !request.key().isFallback()
        && progress.getLagNanos(request.download().sequenceNumber(), nowNanos) > maximumLagNanos;
  }

  private long estimateTrustedLatencyNanos(long nowNanos) {
    long[] replicaLatenciesNanos =
        plan.getRelays().stream()
            .filter(relay -> !relay.isMixer() && !relay.equals(context.self()))
            .mapToLong(replica -> estimateLatencyNanos(replica, nowNanos))
            .sorted()
            .toArray();
    // The holder can exclude the honest replicas, but only delays its own transfer with that.
    return Math.max(
        estimateLatencyNanos(plan.getHolder(), nowNanos),
        replicaLatenciesNanos.length == 0
            ? 0
            : replicaLatenciesNanos[(replicaLatenciesNanos.length - 1) / 2]);
  }

  private long estimateLatencyNanos(TrusteeId source, long nowNanos) {
    QueueKey key = new QueueKey(source, /* isFallback= */ false);
    return activeRequests.stream()
        .filter(request -> request.key().equals(key))
        .mapToLong(request -> nowNanos - request.startNanos())
        .reduce(latenciesNanos.getOrDefault(source, 0L), Math::max);
  }

  private void enqueueDownload(Download download) {
    if (download.result().isDone()) {
      return;
    }
    if (download.untriedSources().isEmpty() || isAborted) {
      failDownload(download);
      return;
    }
    TrusteeId source =
        download.untriedSources().stream()
            .filter(candidate -> !skippedRelays.contains(candidate))
            .findFirst()
            .orElse(download.untriedSources().getFirst());
    TrusteeId firstSource = plan.getFirstSource(context.self(), download.sequenceNumber());
    QueueKey key = new QueueKey(source, !source.equals(firstSource));
    getQueue(key).add(download);
    fillWindow(key);
  }

  private Queue<Download> getQueue(QueueKey key) {
    return queues.computeIfAbsent(key, _ -> new PriorityQueue<>(DOWNLOAD_ORDER));
  }

  /** Fails a chunk that has no source left, unless an overdue request may yet deliver it. */
  private void failDownload(Download download) {
    if (Stream.concat(activeRequests.stream(), overdueRequests.stream())
        .noneMatch(request -> request.download().sequenceNumber() == download.sequenceNumber())) {
      String message =
          "no relay delivered chunk %s of blob %s"
              .formatted(download.chunkIndex(), download.descriptor().getId());
      download.result().completeExceptionally(new IOException(message));
    }
  }

  /** Selects the source of every queued chunk again. */
  private void reassignDownloads() {
    List<Download> downloads =
        queues.values().stream().flatMap(Queue::stream).sorted(DOWNLOAD_ORDER).toList();
    queues.values().forEach(Queue::clear);
    downloads.forEach(this::enqueueDownload);
  }

  private void fillWindow(QueueKey key) {
    int windowSize = key.isFallback() ? FALLBACK_WINDOW_SIZE : stripeWindowSize;
    Queue<Download> queue = getQueue(key);
    while (!queue.isEmpty()
        && activeRequests.stream().filter(request -> request.key().equals(key)).count()
            < windowSize) {
      startRequest(key, queue.remove());
    }
  }

  private void startRequest(QueueKey key, Download download) {
    if (download.result().isDone()) {
      return;
    }
    download.untriedSources().remove(key.source());
    if (key.isFallback() && key.source().isMixer()) {
      // Substitutes may all be faulty, so each chunk waits for only one of them.
      download.untriedSources().removeAll(plan.listSubstitutes(download.sequenceNumber()));
    }
    CompletableFuture<Response> response =
        context
            .peers()
            .requestChunk(
                key.source(), plan.getHolder(), download.descriptor(), download.chunkIndex());
    ActiveRequest request = new ActiveRequest(key, download, System.nanoTime(), response);
    activeRequests.add(request);
    var _ =
        response
            .thenAcceptAsync(body -> acceptChunk(download, body.getBody()), context.chunkExecutor())
            .whenCompleteAsync(
                (_, failure) -> endRequest(request, failure), context.chunkExecutor());
  }

  private static void acceptChunk(Download download, byte[] chunk) {
    if (!download.descriptor().matchesChunk(download.chunkIndex(), chunk)) {
      throw new VerificationException(
          "blob.chunk", "chunk " + download.chunkIndex() + " differs from the descriptor");
    }
    download.result().complete(chunk);
  }

  private synchronized void endRequest(ActiveRequest request, @Nullable Throwable failure) {
    activeRequests.remove(request);
    boolean wasOverdue = overdueRequests.remove(request);
    if (failure == null) {
      recordDelivery(request, wasOverdue);
    } else if (!wasOverdue) {
      replaceRequest(request, String.valueOf(Futures.unwrap(failure).getMessage()));
    } else if (request.download().untriedSources().isEmpty() || isAborted) {
      failDownload(request.download());
    }
    fillWindow(request.key());
  }

  private void recordDelivery(ActiveRequest request, boolean wasOverdue) {
    progress.recordDelivery(request.download().sequenceNumber());
    QueueKey key = request.key();

    long nowNanos = System.nanoTime();
    if (!key.isFallback()) {
      latenciesNanos.merge(
          key.source(),
          nowNanos - request.startNanos(),
          (earlier, sample) -> Math.max(sample, ((3 * earlier) + sample) / 4));
    }
    if (wasOverdue && !isLagging(request, nowNanos) && skippedRelays.remove(key.source())) {
      reassignDownloads();
    }
  }

  private void replaceRequest(ActiveRequest request, String reason) {
    QueueKey key = request.key();
    if (!isAborted && !key.source().equals(plan.getHolder()) && skippedRelays.add(key.source())) {
      LOGGER.info(
          "skipping relay {} during the lease of {}: {}", key.source(), plan.getHolder(), reason);
      reassignDownloads();
    }
    enqueueDownload(request.download());
  }
}
