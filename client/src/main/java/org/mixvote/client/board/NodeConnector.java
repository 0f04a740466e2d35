package org.mixvote.client.board;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Opens clients of trustees' node listeners. Each accepts only the peer's key in the manifest,
 * follows changes of its address, and must be closed by the caller.
 */
public final class NodeConnector {
  private final Vertx vertx;
  private final Manifest manifest;
  private final AddressSource addresses;
  private final NodeTls tls;

  public NodeConnector(Vertx vertx, Manifest manifest, AddressSource addresses, SigningKey ownKey) {
    this.vertx = vertx;
    this.manifest = manifest;
    this.addresses = addresses;
    this.tls = new NodeTls(ownKey, manifest.getElectionId());
  }

  /** Opens an HTTP/1.1 client with up to {@code connectionCount} connections. */
  public HttpEndpoint openPooled(TrusteeId peer, int connectionCount) {
    return HttpEndpoint.open(
            vertx, addresses.getNodeUrl(peer), createOptions(peer), connectionCount)
        .followAddress(() -> addresses.getNodeUrl(peer));
  }

  /** Opens an HTTP/2 client with up to {@code requestCount} requests on one connection. */
  public HttpEndpoint openMultiplexed(TrusteeId peer, int requestCount) {
    return HttpEndpoint.openNode(
            vertx, addresses.getNodeUrl(peer), createOptions(peer), requestCount)
        .followAddress(() -> addresses.getNodeUrl(peer));
  }

  private HttpClientOptions createOptions(TrusteeId peer) {
    return tls.configureClient(new HttpClientOptions(), manifest.getIdentity(peer).signingKey());
  }
}
