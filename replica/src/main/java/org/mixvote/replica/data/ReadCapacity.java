package org.mixvote.replica.data;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.transport.admission.FairExecutor;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/**
 * The threads and request limits of one listener's read routes. Each listener has its own, so
 * public downloads cannot delay trustees.
 *
 * @param metadataLimit for the manifest and the checkpoint, which voters need while auditors
 *     exhaust {@code downloadLimit}
 */
record ReadCapacity(
    FairExecutor executor,
    RequestLimit downloadLimit,
    RequestLimit segmentLimit,
    RequestLimit metadataLimit) {
  private static final int PUBLIC_THREAD_COUNT = 2;
  private static final int PUBLIC_REQUEST_COUNT = 64;
  private static final int NODE_THREAD_COUNT = 4;
  private static final int METADATA_REQUEST_COUNT = 4096;
  private static final int METADATA_REQUEST_COUNT_PER_CLIENT = 64;

  /** Leaves room for requests that a client has abandoned and the server has yet to notice. */
  static final int REQUEST_COUNT_PER_CLIENT = BoardConnection.MAXIMUM_REQUEST_COUNT + 4;

  static ReadCapacity createPublic() {
    ReadCapacity capacity = create("public", PUBLIC_THREAD_COUNT, PUBLIC_REQUEST_COUNT);
    capacity.downloadLimit().enableQueue();
    capacity.segmentLimit().enableQueue();
    return capacity;
  }

  /** Gives every trustee its full share, so that no set of trustees can exclude another. */
  static ReadCapacity createNode(int trusteeCount) {
    return create("node", NODE_THREAD_COUNT, trusteeCount * REQUEST_COUNT_PER_CLIENT);
  }

  void addDownloadRoute(Router router, String pattern, RouteHandler.Blocking handler) {
    router.addGet("/" + pattern, downloadLimit, RouteHandler.runOn(executor, handler));
  }

  /** Adds a route whose {@code handler} answers from memory, on the event loop. */
  void addMetadataRoute(Router router, String path, Function<Request, Response> handler) {
    router.addGet(
        "/" + path,
        metadataLimit,
        request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  private static ReadCapacity create(String name, int threadCount, int requestCount) {
    return new ReadCapacity(
        new FairExecutor(name + "-download", threadCount, 4 * requestCount),
        new RequestLimit(name + "_download", requestCount, REQUEST_COUNT_PER_CLIENT),
        new RequestLimit(name + "_segment", requestCount, REQUEST_COUNT_PER_CLIENT),
        new RequestLimit(
            name + "_metadata", METADATA_REQUEST_COUNT, METADATA_REQUEST_COUNT_PER_CLIENT));
  }
}
