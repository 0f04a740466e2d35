package org.mixvote.trustee.relay;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.BlobShape;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The relayed blobs of one lease: the first that its holder announces of each shape. They may flow
 * before the lease is granted, but nothing is stored until then. Thread-safe.
 */
final class LeaseTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseTransfer.class);
  private static final int CHECKS_PER_HEDGE_DELAY = 25;

  /** The holder's chunks in flight: on busy machines, a receipt comes after 300 ms. */
  private static final int PACING_WINDOW_SIZE = 72;

  /** At 250 Mbit/s, more flows lose so many packets that their timeouts prolong the transfer. */
  private static final int SLOW_PACING_WINDOW_SIZE = 12;

  private final RelayContext context;
  private final TrusteeId holder;
  private final List<BlobShape> shapes;
  private final Set<TrusteeId> suspendedRelays;
  private final CompletableFuture<Lease> grant = new CompletableFuture<>();
  private final CompletableFuture<List<BlobReference>> blobsLoggedAtEnd = new CompletableFuture<>();
  private final ChunkPacer pacer;
  private final Announcements announcements = new Announcements();
  private final List<RelayedBlob> blobs = new CopyOnWriteArrayList<>();
  private final Map<Recipient, BitSet> servedChunks = new HashMap<>();
  private final Map<Recipient, CompletableFuture<?>> deliveries = new HashMap<>();
  private final Supplier<List<BlobReference>> loggedBlobs;
  private final FallbackGate fallbackGate;

  /** The first announcement fixes them. */
  private volatile Optional<Stripes> stripes = Optional.empty();

  private record Recipient(TrusteeId trustee, Hash blobId) {}

  private record Stripes(StripePlan plan, ChunkScheduler scheduler, ChunkRace race, long timerId) {}

  LeaseTransfer(
      RelayContext context,
      TrusteeId holder,
      List<BlobShape> shapes,
      Supplier<List<BlobReference>> loggedBlobs,
      Set<TrusteeId> suspendedRelays,
      boolean isHolderSlow) {
    this.context = context;
    this.holder = holder;
    this.shapes = shapes;
    this.loggedBlobs = loggedBlobs;
    this.suspendedRelays = suspendedRelays;
    this.pacer =
        new ChunkPacer(
            isHolderSlow ? SLOW_PACING_WINDOW_SIZE : PACING_WINDOW_SIZE,
            context.getRoundTimeout(),
            System::nanoTime);
    this.fallbackGate =
        FallbackGate.create(
            shapes.stream().mapToInt(LeaseTransfer::countChunks).sum(),
            context.getMinimumHedgeDelay());
  }

  TrusteeId getHolder() {
    return holder;
  }

  Optional<Lease> findLease() {
    return grant.state() == Future.State.SUCCESS ? Optional.of(grant.join()) : Optional.empty();
  }

  /**
   * Tells whether a shuffle of {@code inputHash} agrees with the lease and earlier announcements.
   */
  boolean allowsInput(Hash inputHash) {
    return findLease()
        .map(Lease::inputHash)
        .or(() -> stripes.map(fixed -> fixed.plan().getAssignment().inputHash()))
        .map(inputHash::equals)
        .orElse(true);
  }

  /** Makes this the transfer of {@code lease}, unless it is of another holder or input. */
  synchronized boolean acceptLease(Lease lease) {
    return lease.holder().equals(holder) && allowsInput(lease.inputHash()) && grant.complete(lease);
  }

  Set<TrusteeId> getSkippedRelays() {
    return stripes.map(fixed -> fixed.scheduler().getSkippedRelays()).orElse(Set.of());
  }

  Announcements getAnnouncements() {
    return announcements;
  }

  boolean hasLoggedBlob() {
    return blobs.stream()
        .anyMatch(blob -> loggedBlobs.get().contains(blob.descriptor().getReference()));
  }

  Optional<RelayedBlob> findBlob(Hash blobId) {
    return blobs.stream().filter(blob -> blob.descriptor().getId().equals(blobId)).findFirst();
  }

  /**
   * Announces the holder's own blob to each peer that has not been told or has failed. Returns each
   * peer's response, or none if the blob is unexpected. Only the first {@code assignment} counts.
   */
  synchronized Map<TrusteeId, CompletableFuture<?>> sendBlob(
      Blob blob, RelayAssignment assignment) {
    RelayedBlob ownBlob =
        new RelayedBlob(
            blob.getDescriptor(),
            index -> Futures.callAsync(() -> blob.readChunk(index), context.storageExecutor()),
            _ -> CompletableFuture.completedFuture(true),
            CompletableFuture.completedFuture(true),
            awaitLogging(blob.getReference()));
    Map<TrusteeId, CompletableFuture<?>> responses = new HashMap<>();
    if (admitBlob(blob.getReference(), assignment, () -> ownBlob).isPresent()) {
      StripePlan plan = getPlan();
      byte[] request = new BlobAnnouncement(plan.getAssignment(), blob.getDescriptor()).toBytes();
      for (TrusteeId peer : plan.getReceivers()) {
        responses.put(
            peer,
            deliveries.compute(
                new Recipient(peer, blob.getReference().id()),
                (_, earlier) ->
                    earlier == null || earlier.isCompletedExceptionally()
                        ? fallbackGate.awaitDelivery(
                            () -> context.peers().announceBlob(peer, request))
                        : earlier));
      }
    }
    return responses;
  }

  /** A peer that misses the seed only starts its verification later, so nothing is repeated. */
  void sendSeed(Hash seed) {
    if (!blobs.isEmpty()) {
      announcements.recordSeed(seed);
      getPlan().getReceivers().forEach(peer -> context.peers().announceSeed(peer, seed));
    }
  }

  /** Starts to download an announced blob, once. The future succeeds when it is stored. */
  CompletableFuture<?> receiveBlob(BlobAnnouncement announcement) {
    BlobDescriptor descriptor = announcement.descriptor();
    return admitBlob(
            descriptor.getReference(), announcement.assignment(), () -> startDownload(descriptor))
        .orElseThrow(
            () ->
                new HttpStatusException(
                    409,
                    "upload_not_expected",
                    "the lease of %s does not admit %s"
                        .formatted(holder, descriptor.getReference())))
        .storage();
  }

  void recordReceipt(TrusteeId recipient, Hash blobId, int chunkIndex) {
    findBlob(blobId)
        .map(blob -> getFirstSequenceNumber(blob.descriptor()) + chunkIndex)
        .ifPresent(sequenceNumber -> pacer.recordReceipt(recipient, sequenceNumber));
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
    int sequenceNumber = getFirstSequenceNumber(blob.descriptor()) + index;
    boolean isRaced =
        holder.equals(context.self())
            && getPlan().isSuccessor(requester)
            && servedIndexes.cardinality() < getPlan().getRacedChunkLimit();
    if (chunkIndex >= blob.descriptor().getChunkCount()
        || !(isRaced
            || getPlan().listSources(requester, sequenceNumber).contains(context.self()))) {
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
    // A raced chunk follows the last chunk of its blob.
    int priority =
        isRaced ? sequenceNumber - index + blob.descriptor().getChunkCount() - 1 : sequenceNumber;
    return holder.equals(context.self())
        ? pacer
            .awaitRelease(requester, sequenceNumber, priority, getRecipientLimit(requester))
            .thenRun(fallbackGate::recordSentChunk)
            .thenCompose(_ -> blob.chunks().apply(index))
        : blob.chunks().apply(index);
  }

  /**
   * Ends the lease, or the wait for it. Each announced blob that the log does not name moves to
   * {@code unloggedBlobs}, and its readers fail.
   */
  synchronized void endLease(Set<BlobReference> unloggedBlobs) {
    List<BlobReference> logged = loggedBlobs.get();
    endTransfer(logged);
    for (RelayedBlob blob : List.copyOf(blobs)) {
      BlobReference reference = blob.descriptor().getReference();
      if (!logged.contains(reference)) {
        unloggedBlobs.add(reference);
        blobs.remove(blob);
        abortDownloads();
      }
    }
  }

  /** Ends the downloads. The chunks that have arrived stay readable. */
  synchronized void abortDownloads() {
    stripes.ifPresent(fixed -> context.vertx().cancelTimer(fixed.timerId()));
    stripes.ifPresent(fixed -> fixed.scheduler().abortDownloads());
    pacer.stopPacing();
    endTransfer(List.of());
  }

  private void endTransfer(List<BlobReference> logged) {
    grant.completeExceptionally(new IOException(holder + " did not get the expected lease"));
    blobsLoggedAtEnd.complete(logged);
    announcements.endLease();
  }

  private int getRecipientLimit(TrusteeId recipient) {
    int share = Math.ceilDiv(PACING_WINDOW_SIZE, getPlan().getRelays().size());
    return getPlan().isSuccessor(recipient)
        ? ChunkRace.WINDOW_SIZE
        : Math.max(ChunkScheduler.FALLBACK_WINDOW_SIZE, 2 * share);
  }

  private StripePlan getPlan() {
    return stripes.orElseThrow().plan();
  }

  private Stripes startStripes(RelayAssignment assignment) {
    StripePlan plan = new StripePlan(context.manifest(), holder, assignment);
    ChunkScheduler scheduler = new ChunkScheduler(context, plan, suspendedRelays);
    long intervalMs =
        Math.ceilDiv(context.getMinimumHedgeDelay().toMillis(), CHECKS_PER_HEDGE_DELAY);
    long timerId =
        context
            .vertx()
            .setPeriodic(
                intervalMs,
                _ -> {
                  scheduler.hedgeSlowRequests();
                  pacer.releaseChunks();
                });
    return new Stripes(plan, scheduler, new ChunkRace(context, plan), timerId);
  }

  private synchronized Optional<RelayedBlob> admitBlob(
      BlobReference reference, RelayAssignment assignment, Supplier<RelayedBlob> factory) {
    boolean isExpected =
        shapes.stream()
            .filter(shape -> shape.matches(reference))
            .anyMatch(
                shape ->
                    blobs.stream()
                        .noneMatch(blob -> shape.matches(blob.descriptor().getReference())));
    // Announcing a logged blob would route its readers through this holder.
    if (isExpected
        && !blobsLoggedAtEnd.isDone()
        && !loggedBlobs.get().contains(reference)
        && allowsInput(assignment.inputHash())) {
      stripes = stripes.or(() -> Optional.of(startStripes(assignment)));
      blobs.add(factory.get());
      announcements.recordBlob(reference);
    }
    return findBlob(reference.id());
  }

  private CompletableFuture<Boolean> awaitLogging(BlobReference reference) {
    return blobsLoggedAtEnd.thenApply(logged -> logged.contains(reference));
  }

  /** Numbers the reply's chunks after the output's, so that all stripes have the same length. */
  private int getFirstSequenceNumber(BlobDescriptor descriptor) {
    return shapes.stream()
        .takeWhile(shape -> !shape.matches(descriptor.getReference()))
        .mapToInt(LeaseTransfer::countChunks)
        .sum();
  }

  private static int countChunks(BlobShape shape) {
    return BlobDescriptor.countChunks(shape.recordSize(), shape.recordCount());
  }

  private RelayedBlob startDownload(BlobDescriptor descriptor) {
    List<CompletableFuture<byte[]>> chunks =
        stripes
            .orElseThrow()
            .scheduler()
            .downloadChunks(descriptor, getFirstSequenceNumber(descriptor));
    if (getPlan().isSuccessor(context.self())) {
      stripes.orElseThrow().race().addBlob(descriptor, chunks);
    }
    long startNanos = System.nanoTime();
    var _ =
        CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () ->
                    LOGGER.info(
                        "received {} bytes of {} in {} ms",
                        descriptor.getReference().getByteCount(),
                        holder,
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    ReceivedChunks received =
        new ReceivedChunks(descriptor, chunks, context.storage(), context.readExecutor());
    // A peer that asks for a chunk later than one hedge delay is an exception.
    Executor releaseExecutor =
        CompletableFuture.delayedExecutor(
            context.getMinimumHedgeDelay().toMillis(), TimeUnit.MILLISECONDS, Runnable::run);
    // A replica acknowledges only what it has stored, so nothing before the lease.
    CompletableFuture<?> storage =
        grant
            .thenCompose(
                _ ->
                    Futures.callAsync(
                        () -> context.storage().createBlob(holder, descriptor),
                        context.storageExecutor()))
            .thenCompose(
                writer -> received.storeChunks(writer, context.storageExecutor(), releaseExecutor));
    return new RelayedBlob(
        descriptor,
        received::readChunk,
        received::watchChunk,
        storage,
        awaitLogging(descriptor.getReference()));
  }
}
