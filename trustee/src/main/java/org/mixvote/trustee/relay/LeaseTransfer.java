package org.mixvote.trustee.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.BlobShape;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The relayed blobs of one lease: the first that its holder announces of each shape. Thread-safe.
 */
final class LeaseTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseTransfer.class);
  private static final int CHECKS_PER_HEDGE_DELAY = 10;

  private final RelayContext context;
  private final Lease lease;
  private final List<BlobShape> shapes;
  private final List<BlobReference> earlierBlobs;
  private final CompletableFuture<List<BlobReference>> blobsLoggedAtEnd = new CompletableFuture<>();
  private final StripePlan plan;
  private final ChunkScheduler scheduler;
  private final long hedgeTimerId;
  private final Announcements announcements = new Announcements();
  private final List<RelayedBlob> blobs = new CopyOnWriteArrayList<>();
  private final Map<Recipient, BitSet> servedChunks = new HashMap<>();

  private record Recipient(TrusteeId trustee, Hash blobId) {}

  LeaseTransfer(
      RelayContext context,
      Lease lease,
      ElectionSnapshot snapshot,
      Map<TrusteeId, RelayFault> suspendedRelays) {
    this.context = context;
    this.lease = lease;
    this.shapes = snapshot.getAllowedUploads(lease.holder());
    this.earlierBlobs = snapshot.blobs();
    this.plan = new StripePlan(context.manifest(), lease.holder());
    this.scheduler = new ChunkScheduler(context, plan, suspendedRelays);
    long intervalMs =
        Math.ceilDiv(context.getMinimumHedgeDelay().toMillis(), CHECKS_PER_HEDGE_DELAY);
    this.hedgeTimerId = context.vertx().setPeriodic(intervalMs, _ -> scheduler.hedgeSlowRequests());
  }

  Lease getLease() {
    return lease;
  }

  Map<TrusteeId, RelayFault> getSkippedRelays() {
    return scheduler.getSkippedRelays();
  }

  Announcements getAnnouncements() {
    return announcements;
  }

  Optional<RelayedBlob> findBlob(Hash blobId) {
    return blobs.stream().filter(blob -> blob.descriptor().getId().equals(blobId)).findFirst();
  }

  /** Announces the holder's own blob. Returns each peer's response, or none if it is unexpected. */
  Map<TrusteeId, CompletableFuture<?>> sendBlob(Blob blob) {
    RelayedBlob ownBlob =
        new RelayedBlob(
            blob.getDescriptor(),
            index -> Futures.callAsync(() -> blob.readChunk(index), context.storageExecutor()),
            CompletableFuture.completedFuture(true),
            awaitLogging(blob.getReference()));
    Map<TrusteeId, CompletableFuture<?>> deliveries = new HashMap<>();
    if (admitBlob(blob.getReference(), () -> ownBlob).isPresent()) {
      plan.getRelays()
          .forEach(
              peer ->
                  deliveries.put(peer, context.peers().announceBlob(peer, blob.getDescriptor())));
    }
    return deliveries;
  }

  /** A peer that misses the seed only starts its verification later, so nothing is repeated. */
  void sendSeed(Hash seed) {
    if (!blobs.isEmpty()) {
      announcements.recordSeed(seed);
      plan.getRelays().forEach(peer -> context.peers().announceSeed(peer, seed));
    }
  }

  /** Starts to download an announced blob, once. The future succeeds when it is stored. */
  CompletableFuture<?> receiveBlob(BlobDescriptor descriptor) {
    return admitBlob(descriptor.getReference(), () -> startDownload(descriptor))
        .orElseThrow(
            () ->
                new HttpStatusException(
                    409,
                    "upload_not_expected",
                    "the lease of %s does not admit %s"
                        .formatted(lease.holder(), descriptor.getReference())))
        .storage();
  }

  /** Returns a chunk when it arrives. A trustee gets it once, and only if the plan says so. */
  synchronized CompletableFuture<byte[]> serveChunk(
      TrusteeId requester, Hash blobId, long chunkIndex) {
    RelayedBlob blob =
        findBlob(blobId)
            .orElseThrow(
                () ->
                    new HttpStatusException(
                        409, "no_transfer", "the lease of blob " + blobId + " has ended"));
    BitSet servedIndexes =
        servedChunks.computeIfAbsent(new Recipient(requester, blobId), _ -> new BitSet());
    int index = (int) chunkIndex;
    if (chunkIndex >= blob.descriptor().getChunkCount()
        || !plan.listSources(requester, getFirstSequenceNumber(blob.descriptor()) + index)
            .contains(context.self())) {
      throw new HttpStatusException(
          403,
          "wrong_relay",
          "%s is no source of chunk %s for %s".formatted(context.self(), chunkIndex, requester));
    }
    if (servedIndexes.get(index)) {
      throw new HttpStatusException(
          403, "repeated_request", "%s has already requested chunk %s".formatted(requester, index));
    }
    servedIndexes.set(index);
    return blob.chunks().apply(index);
  }

  /**
   * Ends the lease at a log that names {@code loggedBlobs}. Each other announced blob moves to
   * {@code unloggedBlobs}, and its readers fail.
   */
  synchronized void endLease(List<BlobReference> loggedBlobs, Set<BlobReference> unloggedBlobs) {
    blobsLoggedAtEnd.complete(loggedBlobs);
    announcements.endLease();
    for (RelayedBlob blob : List.copyOf(blobs)) {
      BlobReference reference = blob.descriptor().getReference();
      if (!loggedBlobs.contains(reference)) {
        unloggedBlobs.add(reference);
        blobs.remove(blob);
        abortDownloads();
      }
    }
  }

  /** Ends the downloads. The chunks that have arrived stay readable. */
  void abortDownloads() {
    context.vertx().cancelTimer(hedgeTimerId);
    scheduler.abortDownloads();
    blobsLoggedAtEnd.complete(List.of());
    announcements.endLease();
  }

  private synchronized Optional<RelayedBlob> admitBlob(
      BlobReference reference, Supplier<RelayedBlob> factory) {
    boolean isExpected =
        shapes.stream()
            .filter(shape -> shape.matches(reference))
            .anyMatch(
                shape ->
                    blobs.stream()
                        .noneMatch(blob -> shape.matches(blob.descriptor().getReference())));
    // Announcing a logged blob would route its readers through this holder.
    if (isExpected && !blobsLoggedAtEnd.isDone() && !earlierBlobs.contains(reference)) {
      blobs.add(factory.get());
      announcements.recordBlob(reference);
    }
    return findBlob(reference.id());
  }

  private CompletableFuture<Boolean> awaitLogging(BlobReference reference) {
    return blobsLoggedAtEnd.thenApply(loggedBlobs -> loggedBlobs.contains(reference));
  }

  /** Numbers the reply's chunks after the output's, so that all stripes have the same length. */
  private int getFirstSequenceNumber(BlobDescriptor descriptor) {
    return shapes.stream()
        .takeWhile(shape -> !shape.matches(descriptor.getReference()))
        .mapToInt(shape -> BlobDescriptor.countChunks(shape.recordSize(), shape.recordCount()))
        .sum();
  }

  private RelayedBlob startDownload(BlobDescriptor descriptor) {
    long startNanos = System.nanoTime();
    List<CompletableFuture<byte[]>> chunks =
        scheduler.downloadChunks(descriptor, getFirstSequenceNumber(descriptor));
    CompletableFuture<?> storage =
        Futures.callAsync(
                () -> context.storage().createBlob(lease.holder(), descriptor),
                context.storageExecutor())
            .thenCompose(writer -> storeChunks(writer, chunks))
            .thenRun(
                () ->
                    LOGGER.info(
                        "received {} bytes of {} in {} ms",
                        descriptor.getReference().getByteCount(),
                        lease.holder(),
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    return new RelayedBlob(
        descriptor, chunks::get, storage, awaitLogging(descriptor.getReference()));
  }

  private CompletableFuture<Void> storeChunks(
      RelayStorage.ChunkWriter writer, List<CompletableFuture<byte[]>> chunks) {
    return CompletableFuture.allOf(
        IntStream.range(0, chunks.size())
            .mapToObj(
                index ->
                    chunks
                        .get(index)
                        .thenAcceptAsync(
                            chunk -> storeChunk(writer, index, chunk), context.storageExecutor()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void storeChunk(RelayStorage.ChunkWriter writer, int chunkIndex, byte[] chunk) {
    try {
      writer.writeChunk(chunkIndex, chunk);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
