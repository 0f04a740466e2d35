package org.mixvote.trustee.slice;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.board.NodeConnector;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.TrusteeRequests;

/** The exchange over node listeners, with one HTTP/2 connection to each peer from its first use. */
public final class HttpSliceExchange implements SliceExchange, AutoCloseable {
  public static final String PATH = "/v1/decryption";

  /** Below this size the replicas combine their shards in less time than the added round trips. */
  private static final int MINIMUM_BALLOT_COUNT = 200_000;

  private static final int REQUEST_COUNT_PER_CLIENT = 256;
  private static final Duration MINIMUM_REQUEST_TIMEOUT = Duration.ofSeconds(50);

  /** An answer can wait for a peer's verification and its whole share, which grow with the list. */
  private static final Duration REQUEST_TIMEOUT_PER_VOTER = Duration.ofNanos(12_500);

  private final Manifest manifest;
  private final TrusteeId self;
  private final NodeConnector connector;
  private final Duration requestTimeout;
  private final Map<TrusteeId, HttpEndpoint> endpoints = new ConcurrentHashMap<>();

  private volatile @Nullable Handler handler;

  /** One future for each request, so that those which time out before the release are freed. */
  private final Queue<CompletableFuture<Handler>> waiters = new ConcurrentLinkedQueue<>();

  public HttpSliceExchange(Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key) {
    this.manifest = manifest;
    this.self = manifest.requireTrustee(key);
    this.connector = new NodeConnector(vertx, manifest, addresses, key.getSigningKey());
    this.requestTimeout = computeRequestTimeout(manifest.getRollSize());
  }

  static Duration computeRequestTimeout(int rollSize) {
    Duration scaled = REQUEST_TIMEOUT_PER_VOTER.multipliedBy(rollSize);
    return scaled.compareTo(MINIMUM_REQUEST_TIMEOUT) > 0 ? scaled : MINIMUM_REQUEST_TIMEOUT;
  }

  /** Adds the route to a node listener. */
  public void addRoute(Router router) {
    int requestCount = manifest.getTrustees().size() * REQUEST_COUNT_PER_CLIENT;
    router.addPost(
        PATH,
        SliceRequest.MAXIMUM_BYTE_COUNT,
        new RequestLimit("decryption", requestCount, REQUEST_COUNT_PER_CLIENT),
        this::serveRequest);
  }

  @Override
  public int getMinimumBallotCount() {
    return MINIMUM_BALLOT_COUNT;
  }

  @Override
  public void serveRequests(Hash listHash, Handler releasedHandler) {
    handler = releasedHandler;
    waiters.forEach(waiter -> waiter.complete(releasedHandler));
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      TrusteeId peer, SliceRequest request, int maximumByteCount) {
    if (peer.equals(self)) {
      return answerRequest(self, request);
    }
    CompletableFuture<Response> response =
        getEndpoint(peer).post(PATH, request.toBytes(), maximumByteCount, requestTimeout);
    CompletableFuture<byte[]> body = response.thenApply(Response::getBody);
    var _ = body.whenComplete((_, _) -> response.cancel(false));
    return body;
  }

  @Override
  public void close() {
    endpoints.values().forEach(HttpEndpoint::close);
  }

  private CompletableFuture<Response> serveRequest(Request request) {
    return answerRequest(
            TrusteeRequests.identifySender(manifest, request),
            ByteReader.decodeFully(request.getBody(), SliceRequest::decode))
        .thenApply(Response::ofBytes)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new HttpStatusException(
                        409, "slice_unavailable", Futures.unwrap(failure).toString())));
  }

  private CompletableFuture<byte[]> answerRequest(TrusteeId sender, SliceRequest request) {
    CompletableFuture<Handler> waiter = new CompletableFuture<>();
    waiters.removeIf(CompletableFuture::isDone);
    waiters.add(waiter);
    Optional.ofNullable(handler).ifPresent(waiter::complete);
    return waiter
        .orTimeout(requestTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(released -> released.handleRequest(sender, request))
        .orTimeout(requestTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  private HttpEndpoint getEndpoint(TrusteeId peer) {
    return endpoints.computeIfAbsent(
        peer, _ -> connector.openMultiplexed(peer, REQUEST_COUNT_PER_CLIENT));
  }
}
