package org.mixvote.trustee.relay;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/**
 * Serves announcements and chunks. Peers learn of a lease or a blob at different times, so a
 * request that arrives early waits instead of being refused and repeated.
 */
final class RelayRoutes {
  /** Leaves room for requests that a client has aborted. */
  private static final int REQUEST_COUNT_PER_CLIENT = 3 * RelayPeers.MAXIMUM_CONNECTION_COUNT;

  /** How many minimum hedge delays a request waits for its lease or blob to become known. */
  private static final int WAITING_HEDGE_COUNT = 3;

  private static final String CHUNK_PATH = RelayPeers.BLOBS_PATH + "/:holder/:id/:chunk";

  private final RelayContext context;
  private final TransferRegistry registry;

  RelayRoutes(RelayContext context, TransferRegistry registry) {
    this.context = context;
    this.registry = registry;
  }

  void addRoutes(Router router, UnaryOperator<RouteHandler> chunkDecorator) {
    int requestCount = context.manifest().getTrustees().size() * REQUEST_COUNT_PER_CLIENT;
    RequestLimit limit = new RequestLimit("relay", requestCount, REQUEST_COUNT_PER_CLIENT);
    router.addPost(
        RelayPeers.BLOBS_PATH,
        BlobAnnouncement.MAXIMUM_BYTE_COUNT,
        limit,
        this::acceptAnnouncement);
    router.addPost(RelayPeers.SEED_PATH, Hash.BYTE_COUNT, limit, this::acceptSeed);
    router.addPost(RelayPeers.PREVIEW_PATH, Hash.BYTE_COUNT, limit, this::acceptPreview);
    router.addGet(CHUNK_PATH, limit, chunkDecorator.apply(this::serveChunk));
    router.addPost(CHUNK_PATH + RelayPeers.RECEIPT_SUFFIX, 0, limit, this::acceptReceipt);
    router.addPost(
        RelayPeers.PADDING_PATH,
        ConnectionWarmer.PADDING_BYTE_COUNT,
        limit,
        _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
  }

  private CompletableFuture<Response> acceptAnnouncement(Request request) {
    TrusteeId sender = TrusteeRequests.identifySender(context.manifest(), request);
    BlobAnnouncement announcement = BlobAnnouncement.fromBytes(request.getBody());
    announcement.assignment().requireValid(context.manifest());
    Hash inputHash = announcement.assignment().inputHash();
    return awaitTransfer(
            () -> registry.findOpenTransfer(sender).filter(open -> open.allowsInput(inputHash)),
            sender + " holds no lease of list " + inputHash + " and is not next")
        .thenComposeAsync(
            transfer -> {
              CompletableFuture<?> storage = transfer.receiveBlob(announcement);
              registry.notifyWaiters();
              return translateFailure(storage.thenApply(_ -> Response.ofNoContent()));
            },
            context.chunkExecutor());
  }

  private CompletableFuture<Response> acceptSeed(Request request) {
    TrusteeId sender = TrusteeRequests.identifySender(context.manifest(), request);
    Hash seed = ByteReader.decodeFully(request.getBody(), ByteReader::readHash);
    return awaitTransfer(() -> registry.findLiveTransfer(sender), sender + " holds no lease")
        .thenAccept(transfer -> transfer.getAnnouncements().recordSeed(seed))
        .thenApply(_ -> Response.ofNoContent());
  }

  private CompletableFuture<Response> acceptPreview(Request request) {
    TrusteeId sender = TrusteeRequests.identifySender(context.manifest(), request);
    Hash outputHash = ByteReader.decodeFully(request.getBody(), ByteReader::readHash);
    return awaitTransfer(() -> registry.findOpenTransfer(sender), sender + " is not next")
        .thenAccept(transfer -> transfer.getAnnouncements().recordPreview(outputHash))
        .thenApply(_ -> Response.ofNoContent());
  }

  private CompletableFuture<Response> acceptReceipt(Request request) {
    TrusteeId sender = TrusteeRequests.identifySender(context.manifest(), request);
    Hash blobId = Hash.fromHex(request.getPathParameter("id"));
    int chunkIndex = (int) request.getLongPathParameter("chunk");
    registry
        .findTransfer(getHolder(request), blobId)
        .ifPresent(transfer -> transfer.recordReceipt(sender, blobId, chunkIndex));
    return CompletableFuture.completedFuture(Response.ofNoContent());
  }

  private CompletableFuture<Response> serveChunk(Request request) {
    TrusteeId sender = TrusteeRequests.identifySender(context.manifest(), request);
    Hash blobId = Hash.fromHex(request.getPathParameter("id"));
    long chunkIndex = request.getLongPathParameter("chunk");
    TrusteeId holder = getHolder(request);
    return awaitTransfer(
            () -> registry.findTransfer(holder, blobId), holder + " has not announced " + blobId)
        .thenCompose(transfer -> translateFailure(transfer.serveChunk(sender, blobId, chunkIndex)))
        .thenApply(Response::ofBytes);
  }

  private TrusteeId getHolder(Request request) {
    List<TrusteeId> trustees = context.manifest().getTrustees();
    long holderIndex = request.getLongPathParameter("holder");
    Constraints.requireRange("holder", holderIndex, 0, trustees.size() - 1);
    return trustees.get((int) holderIndex);
  }

  private CompletableFuture<LeaseTransfer> awaitTransfer(
      Supplier<Optional<LeaseTransfer>> query, String timeoutMessage) {
    return registry
        .awaitValue(query)
        .orTimeout(
            WAITING_HEDGE_COUNT * context.getMinimumHedgeDelay().toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            _ ->
                CompletableFuture.failedFuture(
                    new HttpStatusException(409, "no_transfer", timeoutMessage)));
  }

  /** An incomplete transfer is a consequence of other trustees' faults, not an internal error. */
  private static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> result) {
    return result.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                new HttpStatusException(
                    409, "blob_incomplete", String.valueOf(Futures.unwrap(failure).getMessage()))));
  }
}
