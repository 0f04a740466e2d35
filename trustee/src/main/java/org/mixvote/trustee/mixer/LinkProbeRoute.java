package org.mixvote.trustee.mixer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.TrusteeRequests;

/**
 * Sends and discards the blocks of other trustees' {@link LinkProbe}s. The count needs the link, so
 * the route ends at the close; the quota also holds while a restarted mixer has an older view.
 */
final class LinkProbeRoute {
  static final String PATH = "/v1/link-probe";
  static final int BLOCK_BYTE_COUNT = 256 << 10;

  /** Two probes, in both directions, against this mixer alone. */
  static final int QUOTA_BLOCK_COUNT = 4 * LinkProbe.MAXIMUM_BLOCK_COUNT;

  private static final Duration QUOTA_INTERVAL = Duration.ofMinutes(10);

  private final Manifest manifest;
  private final BooleanSupplier hasClosed;
  private final Map<TrusteeId, Integer> blockCountsBySender = new HashMap<>();
  private long quotaStartNanos = System.nanoTime();

  private LinkProbeRoute(Manifest manifest, BooleanSupplier hasClosed) {
    this.manifest = manifest;
    this.hasClosed = hasClosed;
  }

  static void addRoutes(Router router, Manifest manifest, BooleanSupplier hasClosed) {
    LinkProbeRoute route = new LinkProbeRoute(manifest, hasClosed);
    byte[] block = new byte[BLOCK_BYTE_COUNT];
    // A response's permit is released after the client can have sent its next request.
    int requestCount = 2 * LinkProbe.REQUEST_COUNT;
    RequestLimit limit = new RequestLimit("link_probe", 4 * requestCount, requestCount);
    router.addGet(PATH, limit, request -> route.serveRequest(request, Response.ofBytes(block)));
    router.addPost(
        PATH,
        BLOCK_BYTE_COUNT,
        limit,
        request -> route.serveRequest(request, Response.ofNoContent()));
  }

  private synchronized CompletableFuture<Response> serveRequest(
      Request request, Response response) {
    TrusteeId sender = TrusteeRequests.identifySender(manifest, request);
    if (hasClosed.getAsBoolean()) {
      throw new HttpStatusException(409, "polls_closed", "links are not probed after the close");
    }
    if (System.nanoTime() - quotaStartNanos > QUOTA_INTERVAL.toNanos()) {
      quotaStartNanos = System.nanoTime();
      blockCountsBySender.clear();
    }
    if (blockCountsBySender.getOrDefault(sender, 0) >= QUOTA_BLOCK_COUNT) {
      throw new HttpStatusException(
          429,
          "overloaded",
          "%s has used its %s blocks for %s minutes"
              .formatted(sender, QUOTA_BLOCK_COUNT, QUOTA_INTERVAL.toMinutes()));
    }
    blockCountsBySender.merge(sender, 1, Integer::sum);
    return CompletableFuture.completedFuture(response);
  }
}
