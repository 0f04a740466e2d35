package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import java.io.IOException;
import java.time.Duration;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.trustee.checkpoint.CheckpointComparison;

/** Fetches checkpoints from other trustees' node listeners, over one short connection each. */
final class PeerCheckpoints implements CheckpointComparison.NoteFetcher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final Vertx vertx;
  private final Manifest manifest;
  private final AddressSource addresses;
  private final NodeTls tls;

  PeerCheckpoints(Vertx vertx, Manifest manifest, AddressSource addresses, SigningKey ownKey) {
    this.vertx = vertx;
    this.manifest = manifest;
    this.addresses = addresses;
    this.tls = new NodeTls(ownKey, manifest.getElectionId());
  }

  @Override
  public byte[] fetchNote(TrusteeId peer) throws IOException {
    HttpClientOptions options =
        tls.configureClient(new HttpClientOptions(), manifest.getIdentity(peer).signingKey());
    try (HttpEndpoint endpoint = HttpEndpoint.open(vertx, addresses.getNodeUrl(peer), options, 1)) {
      return Futures.await(
              endpoint.get(
                  "/" + BoardPaths.CHECKPOINT,
                  CertifiedCheckpoint.MAXIMUM_BYTE_COUNT,
                  REQUEST_TIMEOUT))
          .getBody();
    } catch (HttpStatusException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }
}
