package org.mixvote.transport.http;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.ProxyType;
import java.lang.ref.Reference;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.common.UrlAuthority;
import org.mixvote.transport.VertxInternals;

/**
 * A thread-safe HTTP client for one base URL, with a limit on the size and time of each response.
 *
 * <p>A path starts with a slash and is appended to the base URL's path. Futures complete on an
 * event loop, and fail with {@link HttpStatusException} for a status other than 2xx and with {@code
 * IOException} otherwise. Cancelling a future aborts its request. Redirects are not followed. A
 * client without a TLS key of its own uses the {@link ForwardProxies}.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final int DEFAULT_CONNECTION_COUNT = 8;
  private static final int MAXIMUM_QUEUED_REQUEST_COUNT = 16_384;

  /** Below the idle timeout of every listener, so that the client closes first. */
  private static final int KEEP_ALIVE_SECONDS = 6;

  /** Below the idle timeout of a node listener. */
  private static final int NODE_KEEP_ALIVE_SECONDS = 100;

  /** Closing a connection waits for its peer, which may have stopped reading. */
  private static final int CLOSE_TIMEOUT_MILLIS = 500;

  private static final Pattern NON_ASCII_TEXT = Pattern.compile("\\P{ASCII}+");

  /** Web application firewalls refuse a request without one. */
  private static final String USER_AGENT = "mixvote";

  /** The cookies and policies that gateways add can exceed the default of 8 KiB. */
  private static final int MAXIMUM_PUBLIC_HEADER_BYTE_COUNT = 65_536;

  private record Origin(URI baseUrl, UrlAuthority authority) {}

  private volatile Supplier<URI> baseUrlSource;

  /** Caches the authority of the latest base URL. */
  private volatile Origin origin;

  private final boolean isPublicClient;
  private final RequestOpener opener;
  private final String basePath;
  private final HttpClientAgent client;
  private final Context context;
  private final ResponseProgress progress = new ResponseProgress();

  private HttpEndpoint(
      Vertx vertx,
      URI baseUrl,
      HttpClientOptions options,
      int connectionCount,
      int keepAliveSeconds) {
    boolean usesTls = "https".equalsIgnoreCase(baseUrl.getScheme());
    UrlAuthority authority = UrlAuthority.ofHttpUrl(baseUrl);
    HttpClientOptions clientOptions = new HttpClientOptions(options);
    if (usesTls && options.getTrustOptions() == null) {
      CertificateAuthorities.findTrustOptions().ifPresent(clientOptions::setTrustOptions);
    }
    this.isPublicClient = options.getKeyCertOptions() == null;
    if (isPublicClient) {
      clientOptions.setMaxHeaderSize(MAXIMUM_PUBLIC_HEADER_BYTE_COUNT);
      clientOptions.getInitialSettings().setMaxHeaderListSize(MAXIMUM_PUBLIC_HEADER_BYTE_COUNT);
    }
    ProxyOptions proxy =
        isPublicClient ? new ForwardProxies(System.getenv()).findProxy(baseUrl).orElse(null) : null;
    if (proxy != null && !usesTls) {
      // A proxy does not forward HTTP/2 with prior knowledge.
      clientOptions.setProtocolVersion(HttpVersion.HTTP_1_1).setUseAlpn(false);
    }
    if (proxy != null && proxy.getType() == ProxyType.HTTPS) {
      CertificateAuthorities.findTrustOptions()
          .ifPresent(trust -> proxy.setSslOptions(new ClientSSLOptions().setTrustOptions(trust)));
    }
    this.origin = new Origin(baseUrl, authority);
    this.baseUrlSource = () -> baseUrl;
    this.basePath = baseUrl.getRawPath().replaceFirst("/+$", "");
    // A context of its own spreads the endpoints of a process over the event loops.
    this.context = VertxInternals.createEventLoopContext(vertx);
    this.client =
        vertx
            .httpClientBuilder()
            .with(
                clientOptions
                    .setSsl(usesTls)
                    .setKeepAliveTimeout(keepAliveSeconds)
                    .setHttp2KeepAliveTimeout(keepAliveSeconds))
            .with(
                new PoolOptions()
                    .setHttp1MaxSize(connectionCount)
                    .setHttp2MaxSize(connectionCount)
                    .setMaxWaitQueueSize(MAXIMUM_QUEUED_REQUEST_COUNT))
            // The requests on a failed connection report its failure.
            .withConnectHandler(
                connection -> {
                  FlushConsolidation.installHandler(connection.exceptionHandler(_ -> {}));
                  WriteFailureGuard.installGuard(connection);
                  VertxInternals.bypassStreamQueues(connection);
                })
            .build();
    this.opener = new RequestOpener(context, client, proxy);
  }

  /**
   * Opens an HTTP/1.1 client that trusts the system's certificate authorities. It decodes gzip,
   * which c2sp.org/tlog-tiles allows without negotiation; the size limit applies to the decoded
   * body.
   */
  public static HttpEndpoint open(Vertx vertx, URI baseUrl) {
    return open(vertx, baseUrl, DEFAULT_CONNECTION_COUNT);
  }

  /** Like {@link #open(Vertx, URI)}, with up to {@code connectionCount} connections. */
  public static HttpEndpoint open(Vertx vertx, URI baseUrl, int connectionCount) {
    return open(
        vertx, baseUrl, new HttpClientOptions().setDecompressionSupported(true), connectionCount);
  }

  /** Opens a client with the protocol and TLS configuration in {@code options}. */
  public static HttpEndpoint open(
      Vertx vertx, URI baseUrl, HttpClientOptions options, int connectionCount) {
    boolean isNodeClient = options.getKeyCertOptions() != null;
    return new HttpEndpoint(
        vertx,
        baseUrl,
        options,
        connectionCount,
        isNodeClient ? NODE_KEEP_ALIVE_SECONDS : KEEP_ALIVE_SECONDS);
  }

  /** Opens an HTTP/2 client. Without TLS the server must accept HTTP/2 with prior knowledge. */
  public static HttpEndpoint openMultiplexed(Vertx vertx, URI baseUrl) {
    return open(vertx, baseUrl, enableHttp2(new HttpClientOptions()), DEFAULT_CONNECTION_COUNT);
  }

  /**
   * Opens a client of a node listener. A mutual TLS handshake costs more than hundreds of requests,
   * so all requests share one HTTP/2 connection, which also survives their cancellation.
   */
  public static HttpEndpoint openNode(
      Vertx vertx, URI baseUrl, HttpClientOptions tlsOptions, int maximumRequestCount) {
    // A request's timeout resets only its stream, so this is what replaces a silent connection.
    HttpClientOptions options =
        enableHttp2(tlsOptions)
            .setHttp2MultiplexingLimit(maximumRequestCount)
            .setReadIdleTimeout(NODE_KEEP_ALIVE_SECONDS);
    return new HttpEndpoint(vertx, baseUrl, options, 1, NODE_KEEP_ALIVE_SECONDS);
  }

  /** Tells whether a request failed because the server did not answer in HTTP/2 frames. */
  public static boolean isHttp2Unsupported(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof Http2Exception error
                    && error.error() == Http2Error.PROTOCOL_ERROR);
  }

  private static HttpClientOptions enableHttp2(HttpClientOptions options) {
    return new HttpClientOptions(options)
        .setProtocolVersion(HttpVersion.HTTP_2)
        .setUseAlpn(true)
        .setHttp2ClearTextUpgrade(false)
        .setHttp2MultiplexingLimit(HttpListener.MAXIMUM_STREAM_COUNT)
        .setInitialSettings(
            new Http2Settings().setInitialWindowSize(HttpListener.HTTP2_WINDOW_BYTE_COUNT))
        .setHttp2ConnectionWindowSize(HttpListener.HTTP2_WINDOW_BYTE_COUNT);
  }

  /**
   * Sends each later request to the host and port that {@code source} then returns, and returns
   * this endpoint. The scheme, the base path and the TLS configuration stay the same.
   */
  public HttpEndpoint followAddress(Supplier<URI> source) {
    baseUrlSource = source;
    return this;
  }

  public URI getBaseUrl() {
    return baseUrlSource.get();
  }

  public CompletableFuture<Response> get(
      String path, int maximumResponseByteCount, Duration timeout) {
    return sendRequest(
        HttpMethod.GET,
        path,
        new byte[0],
        maximumResponseByteCount,
        timeout,
        /* extendsTimeout= */ false);
  }

  /** Like {@link #get}, but accepts {@code coding}, which the caller decodes. */
  public CompletableFuture<Response> getEncoded(
      String path, String coding, int maximumResponseByteCount, Duration timeout) {
    return sendRequest(
        new RequestOptions().setMethod(HttpMethod.GET).putHeader("accept-encoding", coding),
        path,
        new byte[0],
        BodyTarget.ofArray(maximumResponseByteCount),
        timeout,
        /* extendsTimeout= */ false);
  }

  /** Like {@link #get}, but the response has a {@link TransferDeadline}. */
  public CompletableFuture<Response> downloadResource(
      String path, int maximumResponseByteCount, Duration timeout) {
    return sendRequest(
        HttpMethod.GET,
        path,
        new byte[0],
        maximumResponseByteCount,
        timeout,
        /* extendsTimeout= */ true);
  }

  CompletableFuture<Response> sendGet(
      RequestOptions options,
      String path,
      BodyTarget bodyTarget,
      Duration timeout,
      boolean extendsTimeout) {
    return sendRequest(
        options.setMethod(HttpMethod.GET), path, new byte[0], bodyTarget, timeout, extendsTimeout);
  }

  public CompletableFuture<Response> post(
      String path, byte[] body, int maximumResponseByteCount, Duration timeout) {
    return sendRequest(
        HttpMethod.POST,
        path,
        body,
        maximumResponseByteCount,
        timeout,
        /* extendsTimeout= */ false);
  }

  public CompletableFuture<Response> put(
      String path, byte[] body, int maximumResponseByteCount, Duration timeout) {
    return sendRequest(
        HttpMethod.PUT, path, body, maximumResponseByteCount, timeout, /* extendsTimeout= */ false);
  }

  /**
   * Starts to close the connections. Vert.x forgets a client as soon as it starts closing, and
   * would stop the event loops that it still needs, so a hook makes {@link Vertx#close} wait for
   * it.
   */
  @Override
  public void close() {
    CompletableFuture<Void> closing =
        client
            .close()
            .toCompletionStage()
            .toCompletableFuture()
            .orTimeout(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    VertxInternals.delayClose(context.owner(), closing);
  }

  /** Encodes as browsers do. {@link URI#toASCIIString} would also normalize a file's name. */
  private static String encodeNonAscii(String target) {
    return NON_ASCII_TEXT
        .matcher(target)
        .replaceAll(match -> URLEncoder.encode(match.group(), StandardCharsets.UTF_8));
  }

  private CompletableFuture<Response> sendRequest(
      HttpMethod method,
      String path,
      byte[] body,
      int maximumResponseByteCount,
      Duration timeout,
      boolean extendsTimeout) {
    return sendRequest(
        new RequestOptions().setMethod(method),
        path,
        body,
        BodyTarget.ofArray(maximumResponseByteCount),
        timeout,
        extendsTimeout);
  }

  @SuppressWarnings("ReachabilityFenceUsage")
  private CompletableFuture<Response> sendRequest(
      RequestOptions options,
      String path,
      byte[] body,
      BodyTarget bodyTarget,
      Duration timeout,
      boolean extendsTimeout) {
    URI baseUrl = getBaseUrl();
    Origin target = origin;
    if (!target.baseUrl().equals(baseUrl)) {
      target = new Origin(baseUrl, UrlAuthority.ofHttpUrl(baseUrl));
      origin = target;
    }
    if (isPublicClient) {
      options.putHeader("user-agent", USER_AGENT);
    }
    options
        .setHost(target.authority().host())
        .setPort(target.authority().port())
        .setURI(encodeNonAscii(basePath + path));
    CompletableFuture<Response> response =
        new ClientExchange(baseUrl, options, bodyTarget, extendsTimeout, progress, opener)
            .start(context, body, timeout);
    // Vert.x closes a client that is garbage collected, which fails requests without a connection.
    var _ = response.whenComplete((_, _) -> Reference.reachabilityFence(client));
    return response;
  }
}
