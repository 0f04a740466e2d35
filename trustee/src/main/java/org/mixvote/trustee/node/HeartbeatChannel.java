package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Sends one request in each heartbeat interval to every replica other than this trustee. It has
 * connections of its own, so no transfer delays it.
 */
public final class HeartbeatChannel implements AutoCloseable {
  /** To each replica. On a congested link, one connection can pause for many seconds. */
  public static final int CONNECTION_COUNT = 4;

  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final int HEARTBEATS_PER_TIMEOUT = 8;
  private static final long MINIMUM_INTERVAL_MS = 100;
  private static final long MAXIMUM_INTERVAL_MS = 2000;

  private final Vertx vertx;
  private final Map<TrusteeId, HttpEndpoint> endpoints = new HashMap<>();
  private final long timerId;

  /** Starts to call {@code sender} in each interval in which {@code isEnabled} holds. */
  public HeartbeatChannel(
      Vertx vertx,
      Manifest manifest,
      AddressSource addresses,
      KeyFile key,
      BooleanSupplier isEnabled,
      BiConsumer<TrusteeId, HttpEndpoint> sender) {
    this.vertx = vertx;
    TrusteeId self = manifest.requireTrustee(key);
    NodeConnector connector = new NodeConnector(vertx, manifest, addresses, key.getSigningKey());
    for (TrusteeId replica : manifest.getCommittee(Role.REPLICA).getMembers()) {
      if (!replica.equals(self)) {
        endpoints.put(replica, connector.openPooled(replica, CONNECTION_COUNT));
      }
    }
    CascadeRules rules = manifest.getRules().cascade();
    long intervalMs =
        Math.clamp(
            Math.min(rules.firstTurnMs(), rules.graceMs()) / HEARTBEATS_PER_TIMEOUT,
            MINIMUM_INTERVAL_MS,
            MAXIMUM_INTERVAL_MS);
    timerId =
        vertx.setPeriodic(
            /* initialDelay= */ 0,
            intervalMs,
            _ -> {
              if (isEnabled.getAsBoolean()) {
                endpoints.forEach(sender);
              }
            });
  }

  @Override
  public void close() {
    vertx.cancelTimer(timerId);
    endpoints.values().forEach(HttpEndpoint::close);
  }
}
