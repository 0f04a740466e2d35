package org.mixvote.testkit.node;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.TrusteeRequests;

/**
 * Answers 29 of a trustee's 30 requests for each file of a blob with a late 503, and also serves
 * the decoy of {@link DecoyBoard}.
 */
final class DelayingBlobRoutes {
  private static final int ATTEMPT_COUNT = 30;
  private static final long REFUSAL_DELAY_SECONDS = 2;
  private static final long DESCRIPTOR_INDEX = -1;

  private record RequestKey(TrusteeId sender, Hash blobId, long chunkIndex) {}

  private final NodeContext context;
  private final Map<RequestKey, Integer> attemptCounts = new ConcurrentHashMap<>();

  DelayingBlobRoutes(NodeContext context) {
    this.context = context;
  }

  void decorateRoutes(Router router) {
    router.decorateHandlers(
        "/blob/:id/descriptor", honest -> decorateHandler(honest, _ -> DESCRIPTOR_INDEX));
    router.decorateHandlers(
        "/blob/:id/:chunk",
        honest -> decorateHandler(honest, request -> request.getLongPathParameter("chunk")));
  }

  private RouteHandler decorateHandler(RouteHandler honest, ToLongFunction<Request> chunkIndexes) {
    return request -> {
      Optional<Fault> fault = context.getHarness().findFault(FaultMode.DELAY_BLOBS);
      if (fault.isEmpty()) {
        return honest.handle(request);
      }
      RequestKey key =
          new RequestKey(
              TrusteeRequests.identifySender(context.getManifest(), request),
              Hash.fromHex(request.getPathParameter("id")),
              chunkIndexes.applyAsLong(request));
      if (attemptCounts.merge(key, 1, Integer::sum) % ATTEMPT_COUNT != 0) {
        return refuseAfterDelay(fault.get());
      }
      Blob decoy = DecoyBoard.createDecoy(context.getSnapshot());
      return key.blobId().equals(decoy.getReference().id())
          ? Futures.callAsync(
              () -> serveFile(decoy, key.chunkIndex()), ForwardingBoard.BLOCKING_EXECUTOR)
          : honest.handle(request);
    };
  }

  private CompletableFuture<Response> refuseAfterDelay(Fault fault) {
    ForwardingBoard.BLOCKING_EXECUTOR.execute(() -> context.getHarness().confirmFault(fault));
    Response refusal = new HttpStatusException(503, "overloaded", "injected overload").toResponse();
    return new CompletableFuture<Response>()
        .completeOnTimeout(refusal, REFUSAL_DELAY_SECONDS, TimeUnit.SECONDS);
  }

  private static Response serveFile(Blob blob, long chunkIndex) throws IOException {
    return Response.ofBytes(
        chunkIndex == DESCRIPTOR_INDEX
            ? blob.getDescriptor().toBytes()
            : blob.readChunk((int) chunkIndex));
  }
}
