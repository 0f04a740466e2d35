package org.mixvote.trustee.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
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

  /** About 20 MB over all relays; 5 MB fill 1 Gbit/s at a round trip of 40 ms. */
  private static final int TOTAL_WINDOW_SIZE = 40;

  private static final int MAXIMUM_WINDOW_SIZE = RelayPeers.MAXIMUM_CONNECTION_COUNT / 2;
  private static final int FALLBACK_WINDOW_SIZE = 4;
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

  private final Map<TrusteeId, RelayFault> skippedRelays;

  private long holderLatencyNanos;
  private long maximumLagNanos;
  private boolean isAborted;

  ChunkScheduler(
      RelayContext context, StripePlan plan, Map<TrusteeId, RelayFault> suspendedRelays) {
    this.skippedRelays = new HashMap<>(suspendedRelays);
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
   * Hedges the requests that exceed the hedge delay. The delay grows with the latency of the
   * holder, which shows how fast its link and this trustee's are, and which no relay reports.
   */
  synchronized void hedgeSlowRequests() {
    long nowNanos = System.nanoTime();
    long latencyNanos =
        activeRequests.stream()
            .filter(request -> isOwnStripe(request.key()))
            .mapToLong(request -> nowNanos - request.startNanos())
            .reduce(holderLatencyNanos, Math::max);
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

  synchronized Map<TrusteeId, RelayFault> getSkippedRelays() {
    return Map.copyOf(skippedRelays);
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

  private boolean isOwnStripe(QueueKey key) {
    return key.source().equals(plan.getHolder()) && !key.isFallback();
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
            .filter(candidate -> !skippedRelays.containsKey(candidate))
            .findFirst()
            .orElse(download.untriedSources().getFirst());
    TrusteeId relay = plan.getRelay(download.sequenceNumber());
    TrusteeId firstSource = relay.equals(context.self()) ? plan.getHolder() : relay;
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
        context.peers().requestChunk(key.source(), download.descriptor(), download.chunkIndex());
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

    if (isOwnStripe(key)) {
      long sampleNanos = System.nanoTime() - request.startNanos();
      holderLatencyNanos = Math.max(sampleNanos, ((3 * holderLatencyNanos) + sampleNanos) / 4);
    } else if (wasOverdue && isLagging(request, System.nanoTime())) {
      skippedRelays.replace(key.source(), RelayFault.LAGGING);
    } else if (wasOverdue && skippedRelays.remove(key.source()) != null) {
      reassignDownloads();
    }
  }

  private void replaceRequest(ActiveRequest request, String reason) {
    QueueKey key = request.key();
    if (!isAborted
        && !key.source().equals(plan.getHolder())
        && skippedRelays.put(key.source(), RelayFault.FAILED) == null) {
      LOGGER.info(
          "skipping relay {} during the lease of {}: {}", key.source(), plan.getHolder(), reason);
      reassignDownloads();
    }
    enqueueDownload(request.download());
  }
}
