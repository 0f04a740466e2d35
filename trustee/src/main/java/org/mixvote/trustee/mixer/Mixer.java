package org.mixvote.trustee.mixer;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.time.Clock;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.client.board.LogFollower;
import org.mixvote.common.VerificationException;
import org.mixvote.election.state.Phase;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.TrusteeOptions;
import org.mixvote.trustee.node.AdminExtension;
import org.mixvote.trustee.node.MetricSet;
import org.mixvote.trustee.node.NodeMonitor;
import org.mixvote.trustee.node.ResourceStack;
import org.mixvote.trustee.node.TrusteeNode;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** A running mixer: a trustee, its connections to the replicas, and its listeners. */
public final class Mixer implements AutoCloseable {
  private static final int CORES_PER_EVENT_LOOP = 4;
  private static final int MAXIMUM_EVENT_LOOP_COUNT = 2;

  private final Trustee trustee;
  private final ResourceStack resources;
  private final CompletableFuture<Void> closing = new CompletableFuture<>();

  private record NetworkReport(HttpListener listener, LinkClassifier link)
      implements AdminExtension {
    @Override
    public Optional<Integer> findLinkRateMbps() {
      return link.findRateMbps();
    }

    @Override
    public void collectMetrics(MetricSet metrics) {
      String help = "Connections that the node listener refused or evicted.";
      listener
          .getRefusalCounts()
          .forEach(
              (kind, count) ->
                  metrics.addCounter("refused_node_connections", help, count, "kind", kind));
    }
  }

  private Mixer(Trustee trustee, ResourceStack resources) {
    this.trustee = trustee;
    this.resources = resources;
  }

  /** Starts a mixer and binds its listeners. The replicas may start later. */
  public static Mixer start(MixerConfiguration configuration) throws IOException {
    return start(configuration, TrusteeDecorator.NONE);
  }

  /** Starts a mixer whose trustee has its collaborators wrapped by {@code decorator}. */
  public static Mixer start(MixerConfiguration configuration, TrusteeDecorator decorator)
      throws IOException {
    LinkClassifier link = new LinkClassifier(configuration);
    TrusteeOptions options =
        new TrusteeOptions(
            configuration.manifest(),
            configuration.key(),
            configuration.dataDirectory(),
            decorator,
            _ -> Map.of(),
            _ -> true,
            _ -> false,
            link::isSlow);
    int coreCount = Runtime.getRuntime().availableProcessors();
    ResourceStack resources = new ResourceStack();
    try {
      Vertx vertx =
          VertxFactory.createVertx(
              Math.clamp(coreCount / CORES_PER_EVENT_LOOP, 1, MAXIMUM_EVENT_LOOP_COUNT));
      // Closing Vert.x closes both listeners.
      resources.addResource(() -> vertx.close().await());
      ChunkSpool spool =
          new ChunkSpool(
              TrusteeDirectory.getCacheDirectory(configuration.dataDirectory()).resolve("relay"));
      BlobRelay relay =
          new BlobRelay(
              vertx,
              configuration.manifest(),
              configuration.addresses(),
              configuration.key(),
              spool);
      resources.addResource(relay);
      RemoteBoard board = new RemoteBoard(vertx, configuration, relay, spool);
      resources.addResource(board);
      Trustee trustee = TrusteeNode.startTrustee(vertx, configuration.addresses(), options, board);
      resources.addResource(trustee);
      spool.startDeleting(trustee::isDispensable);
      resources.addResource(
          HeartbeatSender.startSending(
              vertx, configuration, decorator.heartbeat().apply(() -> canStillShuffle(trustee))));
      LogFollower follower = board.startFollower(configuration.dataDirectory());
      resources.addResource(follower);
      NodeMonitor monitor =
          new NodeMonitor(
              vertx,
              configuration.manifest(),
              configuration.addresses(),
              configuration.key(),
              Clock.systemUTC());
      resources.addResource(monitor);

      Router router = new Router();
      monitor.addReportRoute(router);
      relay.addRoutes(router, decorator.relay());
      board.getSliceExchange().addRoute(router);
      CheckpointRoute.addRoute(router, configuration.manifest(), trustee);
      LinkProbeRoute.addRoutes(router, configuration.manifest(), () -> hasClosed(trustee));

      HttpListener listener =
          TrusteeNode.startNodeListener(
              vertx,
              configuration.manifest(),
              configuration.key(),
              configuration.getNodeAddress(),
              router);
      monitor.startMonitoring(
          trustee, configuration.dataDirectory(), new NetworkReport(listener, link));
      link.startMeasuring(vertx, trustee::findNewestSnapshot);
      resources.addResource(link);
      follower
          .getTermination()
          .exceptionally(
              failure -> {
                trustee.raiseAlarm(Futures.unwrap(failure));
                return null;
              });
      return new Mixer(trustee, resources);
    } catch (IOException | RuntimeException exception) {
      resources.close();
      throw exception;
    }
  }

  /**
   * Returns a future that completes on {@link #close}, or fails with the cause of an alarm. After a
   * fork a restart cannot help, so the mixer stays up to show its alarm and checkpoint to its
   * peers.
   */
  public CompletableFuture<Void> getTermination() {
    return trustee
        .getTermination()
        .exceptionallyCompose(
            cause ->
                cause instanceof VerificationException failed
                        && failed.getCheckName().equals("log.fork")
                    ? closing
                    : CompletableFuture.failedFuture(cause));
  }

  /** Stops the duties, persists the newest checkpoint and unlocks the data directory. */
  @Override
  public void close() {
    resources.close();
    closing.complete(null);
  }

  private static boolean hasClosed(Trustee trustee) {
    return trustee
        .findNewestSnapshot()
        .filter(snapshot -> snapshot.schedule().hasClosed())
        .isPresent();
  }

  /**
   * An earlier phase may be an outdated view, so only an alarm or the cascade's end rules it out.
   */
  private static boolean canStillShuffle(Trustee trustee) {
    return !trustee.getTermination().isDone()
        && trustee
            .findNewestSnapshot()
            .map(snapshot -> snapshot.getPhase().compareTo(Phase.MIXING) <= 0)
            .orElse(true);
  }
}
