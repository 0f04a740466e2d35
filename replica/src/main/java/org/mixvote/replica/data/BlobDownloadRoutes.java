package org.mixvote.replica.data;

import java.io.IOException;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/** Serves the descriptors and chunks of the local store. */
final class BlobDownloadRoutes {
  static final String DESCRIPTOR_PATTERN = "blob/:id/descriptor";
  static final String CHUNK_PATTERN = "blob/:id/:chunk";

  private final BlobStore store;
  private final BlobReconciler reconciler;

  BlobDownloadRoutes(BlobStore store, BlobReconciler reconciler) {
    this.store = store;
    this.reconciler = reconciler;
  }

  static Hash getBlobId(Request request) {
    return Hash.fromHex(request.getPathParameter("id"));
  }

  static int getChunkIndex(Request request, BlobDescriptor descriptor) {
    long chunkIndex = request.getLongPathParameter("chunk");
    if (chunkIndex >= descriptor.getChunkCount()) {
      throw StaticResponses.createNotFound(
          "chunk " + chunkIndex + " of blob " + descriptor.getId());
    }
    return (int) chunkIndex;
  }

  void addRoutes(Router router, ReadCapacity capacity) {
    capacity.addDownloadRoute(
        router,
        DESCRIPTOR_PATTERN,
        request -> StaticResponses.createImmutable(readDescriptor(request).toBytes()));
    capacity.addDownloadRoute(router, CHUNK_PATTERN, this::serveChunk);
  }

  private BlobDescriptor readDescriptor(Request request) throws IOException {
    Hash blobId = getBlobId(request);
    return store.findDescriptor(blobId).orElseThrow(() -> reportMissingFile(blobId));
  }

  private Response serveChunk(Request request) throws IOException {
    BlobDescriptor descriptor = readDescriptor(request);
    return StaticResponses.createImmutable(
        store
            .findChunk(descriptor, getChunkIndex(request, descriptor))
            .orElseThrow(() -> reportMissingFile(descriptor.getId())));
  }

  /** The repair runs in the background, so that two replicas never wait for each other. */
  private HttpStatusException reportMissingFile(Hash blobId) {
    return reconciler.requestRepair(blobId)
        ? new HttpStatusException(
            503, "replicating", "blob " + blobId + " is being copied from peers")
        : StaticResponses.createNotFound("blob " + blobId);
  }
}
