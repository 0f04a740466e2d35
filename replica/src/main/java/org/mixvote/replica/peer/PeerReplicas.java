package org.mixvote.replica.peer;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.trustee.relay.TrusteeRequests;

/** Connections to the other replicas' node listeners that no blob transfer shares. */
public final class PeerReplicas implements AutoCloseable {
  /** Long enough for the handshake of a first request, whose answer may then come too late. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAXIMUM_REQUEST_COUNT_PER_PEER = 256;

  private final Manifest manifest;
  private final int replicaIndex;
  private final Scheduler scheduler;
  private final Map<Integer, HttpEndpoint> endpoints = new HashMap<>();

  public PeerReplicas(Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key) {
    this.manifest = manifest;
    this.replicaIndex = manifest.requireIndex(key);
    this.scheduler = Scheduler.of(vertx);
    LogIdentity identity = manifest.getLogIdentity();
    NodeConnector connector = new NodeConnector(vertx, manifest, addresses, key.getSigningKey());
    for (int index = 0; index < identity.getReplicaCount(); index++) {
      if (index != replicaIndex) {
        endpoints.put(
            index,
            connector.openMultiplexed(TrusteeId.ofReplica(index), MAXIMUM_REQUEST_COUNT_PER_PEER));
      }
    }
  }

  public Set<Integer> getPeerIndexes() {
    return Set.copyOf(endpoints.keySet());
  }

  public HttpEndpoint getEndpoint(int peerIndex) {
    return Objects.requireNonNull(endpoints.get(peerIndex));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Creates a quorum of f peers, which are f + 1 signers with this replica. */
  public PeerQuorum createQuorum() {
    LogIdentity identity = manifest.getLogIdentity();
    return new PeerQuorum(
        replicaIndex, identity.getReplicaCount(), identity.getFaultCount(), scheduler);
  }

  /** Creates the limit of a route that serves peers, with room for every trustee's quota. */
  public RequestLimit createRequestLimit(String name) {
    return new RequestLimit(
        name,
        manifest.getTrustees().size() * MAXIMUM_REQUEST_COUNT_PER_PEER,
        MAXIMUM_REQUEST_COUNT_PER_PEER);
  }

  /** Refuses the requests of mixers to {@code handler}. */
  public RouteHandler restrictHandler(RouteHandler handler) {
    return request -> {
      if (TrusteeRequests.identifySender(manifest, request).isMixer()) {
        throw new HttpStatusException(403, "unauthorized", "only replicas may use this route");
      }
      return handler.handle(request);
    };
  }

  @Override
  public void close() {
    endpoints.values().forEach(HttpEndpoint::close);
  }
}
