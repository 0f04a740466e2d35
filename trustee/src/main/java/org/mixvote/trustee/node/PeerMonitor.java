package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import java.time.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.NodeTls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes peers continually: a replica probes every other trustee, and a mixer the replicas. */
final class PeerMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long PROBE_INTERVAL_MS = 3000;

  /** Spreads the first handshakes, which would otherwise compete with a replica's rejoin. */
  private static final long START_INTERVAL_MS = 250;

  private final Vertx vertx;
  private final Clock clock;
  private final Map<TrusteeId, PeerProbe> probes = new HashMap<>();
  private final Map<TrusteeId, Observation> observations = new ConcurrentHashMap<>();
  private final Hash startNonce = Hash.generateNonce();
  private volatile boolean isClosed;

  PeerMonitor(Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key, Clock clock) {
    this.vertx = vertx;
    this.clock = clock;
    TrusteeId self = manifest.requireTrustee(key);
    NodeTls tls = new NodeTls(key.getSigningKey(), manifest.getElectionId());
    for (TrusteeId peer : manifest.getTrustees()) {
      if (!peer.equals(self) && !(peer.isMixer() && self.isMixer())) {
        probes.put(
            peer,
            new PeerProbe(vertx, manifest, () -> addresses.getNodeUrl(peer), tls, peer, clock));
        observations.put(peer, Observation.createInitial(clock.millis()));
      }
    }
  }

  void startProbing() {
    long delayMs = 0;
    for (Map.Entry<TrusteeId, PeerProbe> entry : probes.entrySet()) {
      delayMs += START_INTERVAL_MS;
      vertx.setTimer(delayMs, _ -> probeRepeatedly(entry.getKey(), entry.getValue()));
    }
  }

  /** Returns the newest observation of each peer, in a new map. */
  Map<TrusteeId, Observation> copyObservations() {
    return new HashMap<>(observations);
  }

  @Override
  public void close() {
    isClosed = true;
    probes.values().forEach(PeerProbe::close);
  }

  private void probeRepeatedly(TrusteeId peer, PeerProbe probe) {
    if (isClosed) {
      return;
    }
    PeerProbe.Result lastResult = Objects.requireNonNull(observations.get(peer)).result();
    var _ =
        probe
            .probePeer(startNonce, lastResult.report().map(NodeReport::timeMs).orElse(0L))
            .thenAccept(
                result -> {
                  if (!isClosed) {
                    recordResult(peer, result);
                    vertx.setTimer(PROBE_INTERVAL_MS, _ -> probeRepeatedly(peer, probe));
                  }
                });
  }

  private void recordResult(TrusteeId peer, PeerProbe.Result result) {
    Observation previous = Objects.requireNonNull(observations.get(peer));
    observations.put(peer, previous.withResult(result, clock.millis()));
    if (result.state() == previous.result().state()) {
      return;
    }
    if (result.failure().isPresent()) {
      LOGGER.warn(
          "the node listener of {} is unusable: {}", peer, result.failure().get().getMessage());
    } else if (previous.result().report().isEmpty()) {
      LOGGER.info(
          "the node listener of {} answers with release {}",
          peer,
          result.report().orElseThrow().release());
    }
  }
}
