package org.mixvote.trustee.relay;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;

/** The relay's requests to the node listeners of other trustees. Connects on first use. */
final class RelayPeers implements AutoCloseable {
  static final String BLOBS_PATH = "/v1/relay/blobs";
  static final String SEED_PATH = "/v1/relay/seed";
  static final String PREVIEW_PATH = "/v1/relay/preview";
  static final String PADDING_PATH = "/v1/relay/padding";
  static final String RECEIPT_SUFFIX = "/receipt";
  static final int MAXIMUM_CONNECTION_COUNT = 16;
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PADDING_TIMEOUT = Duration.ofSeconds(3);

  private final Manifest manifest;
  private final NodeConnector connector;
  private final Map<TrusteeId, HttpEndpoint> endpoints = new ConcurrentHashMap<>();

  RelayPeers(Vertx vertx, Manifest manifest, AddressSource addresses, SigningKey ownKey) {
    this.manifest = manifest;
    this.connector = new NodeConnector(vertx, manifest, addresses, ownKey);
  }

  /** Returns a future that succeeds when {@code peer} claims to have the whole blob. */
  CompletableFuture<Response> announceBlob(TrusteeId peer, byte[] announcement) {
    return getEndpoint(peer).post(BLOBS_PATH, announcement, 0, REQUEST_TIMEOUT);
  }

  void announceSeed(TrusteeId peer, Hash seed) {
    var _ = getEndpoint(peer).post(SEED_PATH, seed.toBytes(), 0, REQUEST_TIMEOUT);
  }

  void previewOutput(TrusteeId peer, Hash outputHash) {
    var _ = getEndpoint(peer).post(PREVIEW_PATH, outputHash.toBytes(), 0, REQUEST_TIMEOUT);
  }

  /** Requests a chunk, which the caller must check. Cancelling the future aborts the request. */
  CompletableFuture<Response> requestChunk(
      TrusteeId peer, TrusteeId holder, BlobDescriptor descriptor, int chunkIndex) {
    String path = getChunkPath(holder, descriptor, chunkIndex);
    CompletableFuture<Response> response =
        getEndpoint(peer).get(path, descriptor.getChunkByteCount(chunkIndex), REQUEST_TIMEOUT);
    if (peer.equals(holder)) {
      // At once, or it would queue behind the chunk's copies. A lost one only delays another chunk.
      var _ = response.thenRun(() -> sendReceipt(holder, path));
    }
    return response;
  }

  CompletableFuture<?> sendPadding(TrusteeId peer, byte[] padding) {
    return getEndpoint(peer).post(PADDING_PATH, padding, 0, PADDING_TIMEOUT);
  }

  @Override
  public void close() {
    endpoints.values().forEach(HttpEndpoint::close);
  }

  private void sendReceipt(TrusteeId holder, String chunkPath) {
    var _ = getEndpoint(holder).post(chunkPath + RECEIPT_SUFFIX, new byte[0], 0, REQUEST_TIMEOUT);
  }

  private String getChunkPath(TrusteeId holder, BlobDescriptor descriptor, int chunkIndex) {
    int holderIndex = manifest.getTrustees().indexOf(holder);
    return BLOBS_PATH + "/" + holderIndex + "/" + descriptor.getId() + "/" + chunkIndex;
  }

  private HttpEndpoint getEndpoint(TrusteeId peer) {
    return endpoints.computeIfAbsent(
        peer, _ -> connector.openPooled(peer, MAXIMUM_CONNECTION_COUNT));
  }
}
