package org.mixvote.trustee.mixer;

import static org.mixvote.trustee.mixer.LinkProbeRoute.BLOCK_BYTE_COUNT;
import static org.mixvote.trustee.mixer.LinkProbeRoute.PATH;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Measures this node's link by exchanging blocks with several mixers at once. Slow peers and other
 * traffic can only lower the result. Replicas take no part, because they serve voters.
 */
public final class LinkProbe {
  /** Half of the rate for which the default turns are made. */
  public static final int SLOW_RATE_MBPS = 500;

  /** In flight to all peers together: 1.6 Gbit/s at a round trip of 40 ms. */
  static final int REQUEST_COUNT = 32;

  /** In each direction: 256 MiB. */
  static final int MAXIMUM_BLOCK_COUNT = 1024;

  private static final int MAXIMUM_PEER_COUNT = 8;
  private static final Duration DURATION = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /** The payload rates in Mbit/s. */
  public record Rates(double downloadMbps, double uploadMbps) {}

  private LinkProbe() {}

  /** Blocks for about 5 s. Returns nothing unless other mixers answer in both directions. */
  public static Optional<Rates> measureRates(
      Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key) {
    List<TrusteeId> peers = new ArrayList<>(manifest.getCommittee(Role.MIXER).getMembers());
    peers.remove(manifest.requireTrustee(key));
    Collections.shuffle(peers);
    NodeConnector connector = new NodeConnector(vertx, manifest, addresses, key.getSigningKey());
    List<HttpEndpoint> endpoints = new ArrayList<>();
    try {
      for (TrusteeId peer : peers.subList(0, Math.min(peers.size(), MAXIMUM_PEER_COUNT))) {
        endpoints.add(connector.openMultiplexed(peer, REQUEST_COUNT));
      }
      List<HttpEndpoint> connected = connectEndpoints(endpoints);
      if (connected.isEmpty()) {
        return Optional.empty();
      }
      byte[] block = new byte[BLOCK_BYTE_COUNT];
      double downloadMbps = new Transfer(LinkProbe::downloadBlock).measureMbps(connected);
      double uploadMbps =
          new Transfer(endpoint -> endpoint.post(PATH, block, 0, REQUEST_TIMEOUT))
              .measureMbps(connected);
      return downloadMbps > 0 && uploadMbps > 0
          ? Optional.of(new Rates(downloadMbps, uploadMbps))
          : Optional.empty();
    } finally {
      endpoints.forEach(HttpEndpoint::close);
    }
  }

  /** Returns the endpoints that answer. Their handshakes are then outside the measurement. */
  private static List<HttpEndpoint> connectEndpoints(List<HttpEndpoint> endpoints) {
    List<CompletableFuture<Optional<HttpEndpoint>>> results =
        endpoints.stream()
            .map(
                endpoint ->
                    downloadBlock(endpoint)
                        .handle((_, failure) -> Optional.of(endpoint).filter(_ -> failure == null)))
            .toList();
    return results.stream().flatMap(result -> result.join().stream()).toList();
  }

  private static CompletableFuture<?> downloadBlock(HttpEndpoint endpoint) {
    return endpoint
        .get(PATH, BLOCK_BYTE_COUNT, REQUEST_TIMEOUT)
        .thenAccept(
            response -> {
              if (response.getBody().length != BLOCK_BYTE_COUNT) {
                throw new MalformedDataException(
                    "the block has %s bytes, expected %s"
                        .formatted(response.getBody().length, BLOCK_BYTE_COUNT));
              }
            });
  }

  /** One direction of a probe. */
  private static final class Transfer {
    private final Function<HttpEndpoint, CompletableFuture<?>> sender;
    private final long startNanos = System.nanoTime();
    private int requestedCount;
    private int completedCount;
    private double rateMbps;

    Transfer(Function<HttpEndpoint, CompletableFuture<?>> sender) {
      this.sender = sender;
    }

    /** Returns 0 if every peer failed before the last request. */
    double measureMbps(List<HttpEndpoint> endpoints) {
      IntStream.range(0, REQUEST_COUNT)
          .mapToObj(index -> transferBlocks(endpoints.get(index % endpoints.size())))
          .map(result -> result.exceptionally(_ -> null))
          .toList()
          .forEach(CompletableFuture::join);
      synchronized (this) {
        return rateMbps;
      }
    }

    private CompletableFuture<Void> transferBlocks(HttpEndpoint endpoint) {
      return tryStartRequest()
          ? sender
              .apply(endpoint)
              .thenRun(this::recordCompletion)
              .thenCompose(_ -> transferBlocks(endpoint))
          : CompletableFuture.completedFuture(null);
    }

    private synchronized boolean tryStartRequest() {
      if (isEnding()) {
        return false;
      }
      requestedCount++;
      return true;
    }

    /** Keeps the best average after the last request, so that a stalling peer does not lower it. */
    private synchronized void recordCompletion() {
      completedCount++;
      if (isEnding()) {
        double bitCount = (double) completedCount * BLOCK_BYTE_COUNT * Byte.SIZE;
        rateMbps = Math.max(rateMbps, bitCount * 1e3 / (System.nanoTime() - startNanos));
      }
    }

    private boolean isEnding() {
      return requestedCount >= MAXIMUM_BLOCK_COUNT
          || System.nanoTime() - startNanos >= DURATION.toNanos();
    }
  }
}
