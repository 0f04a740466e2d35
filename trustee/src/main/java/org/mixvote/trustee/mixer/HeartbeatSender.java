package org.mixvote.trustee.mixer;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Tells every replica that this mixer runs, so that they wait for its shuffle. It needs no view of
 * the log, and has connections of its own, so neither a replay nor a transfer delays it.
 */
public final class HeartbeatSender implements AutoCloseable {
  public static final String PATH = "/v1/heartbeat";

  /** To each replica. On a congested link, one connection can pause for many seconds. */
  public static final int CONNECTION_COUNT = 4;

  private static final int HEARTBEATS_PER_TIMEOUT = 8;
  private static final long MINIMUM_INTERVAL_MS = 100;
  private static final long MAXIMUM_INTERVAL_MS = 2000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final Vertx vertx;
  private final List<HttpEndpoint> endpoints;
  private final BooleanSupplier isEnabled;
  private final long timerId;

  /** Starts to send a heartbeat in each interval in which {@code isEnabled} holds. */
  HeartbeatSender(Vertx vertx, MixerConfiguration configuration, BooleanSupplier isEnabled) {
    Manifest manifest = configuration.manifest();
    this.vertx = vertx;
    this.isEnabled = isEnabled;
    endpoints =
        manifest.getCommittee(Role.REPLICA).getMembers().stream()
            .map(replica -> openEndpoint(vertx, configuration, replica))
            .toList();
    CascadeRules rules = manifest.getRules().cascade();
    long intervalMs =
        Math.clamp(
            Math.min(rules.firstTurnMs(), rules.graceMs()) / HEARTBEATS_PER_TIMEOUT,
            MINIMUM_INTERVAL_MS,
            MAXIMUM_INTERVAL_MS);
    timerId = vertx.setPeriodic(/* initialDelay= */ 0, intervalMs, _ -> sendHeartbeats());
  }

  @Override
  public void close() {
    vertx.cancelTimer(timerId);
    endpoints.forEach(HttpEndpoint::close);
  }

  /** Ignores failures, because the next heartbeat is the retry. */
  private void sendHeartbeats() {
    if (isEnabled.getAsBoolean()) {
      for (HttpEndpoint endpoint : endpoints) {
        var _ = endpoint.post(PATH, new byte[0], 0, REQUEST_TIMEOUT);
      }
    }
  }

  private static HttpEndpoint openEndpoint(
      Vertx vertx, MixerConfiguration configuration, TrusteeId replica) {
    Manifest manifest = configuration.manifest();
    AddressSource addresses = configuration.addresses();
    HttpClientOptions options =
        new NodeTls(configuration.key().getSigningKey(), manifest.getElectionId())
            .configureClient(new HttpClientOptions(), manifest.getIdentity(replica).signingKey());
    return HttpEndpoint.open(vertx, addresses.getNodeUrl(replica), options, CONNECTION_COUNT)
        .followAddress(() -> addresses.getNodeUrl(replica));
  }
}
