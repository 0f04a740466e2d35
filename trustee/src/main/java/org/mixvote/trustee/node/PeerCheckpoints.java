package org.mixvote.trustee.node;

import java.io.IOException;
import java.time.Duration;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.trustee.checkpoint.CheckpointComparison;

/** Fetches checkpoints from other trustees' node listeners, over one short connection each. */
final class PeerCheckpoints implements CheckpointComparison.NoteFetcher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final NodeConnector connector;

  PeerCheckpoints(NodeConnector connector) {
    this.connector = connector;
  }

  @Override
  public byte[] fetchNote(TrusteeId peer) throws IOException {
    try (HttpEndpoint endpoint = connector.openPooled(peer, 1)) {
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
