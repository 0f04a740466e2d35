package org.mixvote.transport.http;

import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.VertxInternals;
import org.mixvote.transport.admission.AdmittingServerChannel;
import org.mixvote.transport.admission.ConnectionTable;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.resolution.SystemResolver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Router} over HTTP/2 and HTTP/1.1 within {@link ListenerLimits}. */
public final class HttpListener {
  /** Concurrent streams on one HTTP/2 connection. */
  static final int MAXIMUM_STREAM_COUNT = 1024;

  static final int HTTP2_WINDOW_BYTE_COUNT = 4 << 20;

  private static final int MAXIMUM_RESET_COUNT_PER_SECOND = 2 * MAXIMUM_STREAM_COUNT;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpListener.class);

  /** Vert.x gives all servers with the same id one ephemeral port. */
  private static final AtomicInteger EPHEMERAL_PORT_ID = new AtomicInteger();

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final long QUEUE_POLL_INTERVAL_MILLIS = 250;

  private final Vertx vertx;
  private final Router router;
  private final HttpServerOptions serverOptions;
  private final ConnectionTable connections;
  private final TransferMonitor transferMonitor;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private volatile String deploymentId = "";
  private volatile int port;

  private HttpListener(
      Vertx vertx, HttpServerOptions serverOptions, Router router, ListenerLimits limits) {
    this.router = router;
    this.serverOptions = serverOptions;
    this.vertx = vertx;
    this.connections = new ConnectionTable(limits.connections());
    this.transferMonitor =
        new TransferMonitor(limits.maximumTransferCount(), limits.transferTimeout());
  }

  /**
   * Binds a listener. Fails with an {@link IOException} if the address is unavailable, or if it is
   * not a loopback address and TLS is off.
   *
   * @param vertx an instance from {@link VertxFactory}
   * @param options host, port (0 for an ephemeral one) and TLS configuration
   */
  public static CompletableFuture<HttpListener> start(
      Vertx vertx, HttpServerOptions options, Router router, ListenerLimits limits) {
    return start(vertx, options, router, limits, TrustedProxies.NONE);
  }

  /** Binds a listener whose clients may connect through {@code proxies}. */
  public static CompletableFuture<HttpListener> start(
      Vertx vertx,
      HttpServerOptions options,
      Router router,
      ListenerLimits limits,
      TrustedProxies proxies) {
    String errorPrefix = "cannot listen on " + options.getHost() + ":" + options.getPort() + ": ";
    if (!options.isSsl() && !isLoopbackHost(options.getHost())) {
      return CompletableFuture.failedFuture(
          new IOException(
              errorPrefix + "plain HTTP is served only on loopback; configure a TLS certificate"));
    }
    String host;
    try {
      host = SystemResolver.resolveListenerHost(options.getHost()).getHostAddress();
    } catch (UnknownHostException failure) {
      return CompletableFuture.failedFuture(
          new IOException(errorPrefix + failure.getMessage(), failure));
    }
    HttpListener listener = new HttpListener(vertx, applyLimits(options), router, limits);
    SocketAddress address =
        options.getPort() == 0
            ? SocketAddress.sharedRandomPort(EPHEMERAL_PORT_ID.incrementAndGet(), host)
            : SocketAddress.inetSocketAddress(options.getPort(), host);
    // Vert.x deploys each distinct instance on its own event loop.
    Supplier<Deployable> serverFactory =
        () ->
            context -> {
              VertxInternals.setServerChannelFactory(
                  context,
                  () ->
                      new AdmittingServerChannel(
                          listener.connections, options, proxies, /* concealsAddresses= */ true));
              return listener.startServer(address, limits);
            };
    CompletableFuture<HttpListener> result = new CompletableFuture<>();
    vertx
        .deployVerticle(
            serverFactory, new DeploymentOptions().setInstances(limits.eventLoopCount()))
        .onComplete(
            deploymentId -> {
              listener.deploymentId = deploymentId;
              result.complete(listener);
            },
            failure ->
                result.completeExceptionally(
                    new IOException(errorPrefix + failure.getMessage(), failure)));
    return result;
  }

  public int getPort() {
    return port;
  }

  public int getOpenConnectionCount() {
    return connections.getDescriptorCount();
  }

  /** Returns the number of refused or evicted connections and aborted transfers, by reason. */
  public Map<String, Long> getRefusalCounts() {
    Map<String, Long> counts = connections.getRefusalCounts();
    counts.put("slow_transfer", transferMonitor.getAbortedCount());
    return counts;
  }

  /** Presents {@code certificate} on later connections. It blocks, like {@link #close}. */
  public void replaceCertificate(KeyCertOptions certificate) {
    ServerSSLOptions sslOptions =
        new HttpServerOptions(serverOptions).setKeyCertOptions(certificate).getSslOptions();
    Future.all(servers.stream().map(server -> server.updateSSLOptions(sslOptions, true)).toList())
        .await();
  }

  /**
   * Answers new requests with 503, and blocks until the admitted ones are answered or {@code
   * timeout} has passed. Vert.x's own shutdown has ended with a request in flight.
   */
  public void drainRequests(Duration timeout) throws InterruptedIOException {
    router.refuseNewRequests();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (router.getLimits().stream().anyMatch(limit -> limit.getActiveCount() > 0)
        && System.nanoTime() - deadlineNanos < 0) {
      Futures.sleep(DRAIN_POLL_INTERVAL);
    }
  }

  /** Closes the socket and all connections. It blocks, so it must not run on an event loop. */
  public void close() {
    // A failure means that the listener is closed already.
    vertx.undeploy(deploymentId).otherwiseEmpty().await();
  }

  private Future<HttpServer> startServer(SocketAddress address, ListenerLimits limits) {
    List<RequestLimit> requestLimits = router.getLimits();
    vertx.setPeriodic(
        QUEUE_POLL_INTERVAL_MILLIS, _ -> requestLimits.forEach(RequestLimit::serveQueue));
    vertx.setPeriodic(
        limits.transferTimeout().dividedBy(10).toMillis(),
        _ -> transferMonitor.abortExpiredTransfers());
    return vertx
        .createHttpServer(serverOptions)
        .connectionHandler(
            connection -> {
              FlushConsolidation.installHandler(connection);
              WriteFailureGuard.installGuard(connection);
              VertxInternals.bypassStreamQueues(connection);
              // A client's protocol errors close its connection and must not fill the log.
              connection.exceptionHandler(_ -> {});
            })
        .exceptionHandler(failure -> LOGGER.debug("connection set-up failed", failure))
        .requestHandler(request -> router.dispatchRequest(request, transferMonitor))
        .invalidRequestHandler(request -> router.dispatchRequest(request, transferMonitor))
        .listen(address)
        .onSuccess(servers::add)
        .onSuccess(server -> port = server.actualPort());
  }

  private static HttpServerOptions applyLimits(HttpServerOptions options) {
    return new HttpServerOptions(options)
        .setUseAlpn(options.isSsl())
        .setAcceptBacklog(4096)
        .setMaxInitialLineLength(RequestHeadValidator.MAXIMUM_LINE_BYTE_COUNT)
        .setMaxHeaderSize(RequestHeadValidator.MAXIMUM_HEADER_BYTE_COUNT)
        .setInitialSettings(
            new Http2Settings()
                .setMaxConcurrentStreams(MAXIMUM_STREAM_COUNT)
                .setMaxHeaderListSize(RequestHeadValidator.MAXIMUM_DECODED_BYTE_COUNT)
                .setInitialWindowSize(HTTP2_WINDOW_BYTE_COUNT))
        .setHttp2ConnectionWindowSize(HTTP2_WINDOW_BYTE_COUNT)
        // By default, 200 resets in 30 s close the connection. A reset frees no handler's permit,
        // so a client that resets its streams gets no more work done than one that waits.
        .setHttp2RstFloodMaxRstFramePerWindow(MAXIMUM_RESET_COUNT_PER_SECOND)
        .setHttp2RstFloodWindowDuration(1)
        .setHttp2RstFloodWindowDurationTimeUnit(TimeUnit.SECONDS);
  }

  private static boolean isLoopbackHost(String host) {
    try {
      return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException exception) {
      return false;
    }
  }
}
