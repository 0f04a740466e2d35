package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.tlog.key.VerifyingKey;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.admission.DescriptorBudget;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.TrusteeOptions;
import org.mixvote.trustee.board.TrusteeBoard;

/** Starts a trustee with the network services that mixers and replicas have in common. */
public final class TrusteeNode {
  private static final Duration CHECKPOINT_COMPARISON_INTERVAL = Duration.ofSeconds(30);

  private TrusteeNode() {}

  /** Binds a node listener, which admits only the trustees of {@code manifest}. */
  public static HttpListener startNodeListener(
      Vertx vertx, Manifest manifest, KeyFile key, Address address, Router router)
      throws IOException {
    List<VerifyingKey> trusteeKeys =
        manifest.getTrustees().stream()
            .map(trustee -> manifest.getIdentity(trustee).signingKey())
            .toList();
    HttpServerOptions options =
        new NodeTls(key.getSigningKey(), manifest.getElectionId())
            .configureServer(
                new HttpServerOptions().setHost(address.host()).setPort(address.port()),
                trusteeKeys);
    DescriptorBudget budget = DescriptorBudget.ofProcess(trusteeKeys.size());
    budget.requireSufficientLimit(/* isReplica= */ false);
    ListenerLimits limits = ListenerLimits.NODE.withConnections(budget.getNodeLimits());
    return Futures.await(HttpListener.start(vertx, options, router, limits));
  }

  /** Starts the trustee and its checkpoint comparison. */
  public static Trustee startTrustee(
      Vertx vertx, AddressSource addresses, TrusteeOptions options, TrusteeBoard board)
      throws IOException {

    Trustee trustee = Trustee.start(options, board);
    try {
      trustee.startCheckpointComparison(
          new PeerCheckpoints(
              new NodeConnector(
                  vertx, options.manifest(), addresses, options.key().getSigningKey())),
          CHECKPOINT_COMPARISON_INTERVAL);

      return trustee;
    } catch (RuntimeException exception) {
      trustee.close();
      throw exception;
    }
  }
}
