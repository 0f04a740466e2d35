package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.mixvote.client.status.Health.State;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.ElectionMismatchException;
import org.mixvote.transport.FirstReleaseException;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;

/** Requests one trustee's report over mutual TLS. Running nodes and preflight both use it. */
public final class PeerProbe implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /** A clock offset is exact to within half of the round trip. */
  private static final long MAXIMUM_TIMED_ROUND_TRIP_MS = 1000;

  /**
   * The outcome of one request.
   *
   * @param clockOffsetMs the peer's time minus this node's, if the round trip was short
   * @param failure why there is no report
   */
  public record Result(
      State state,
      Optional<NodeReport> report,
      OptionalLong clockOffsetMs,
      Optional<Throwable> failure) {
    static Result ofReport(NodeReport report, OptionalLong clockOffsetMs) {
      return new Result(
          report.ready() && report.alarm() == null ? State.READY : State.NOT_READY,
          Optional.of(report),
          clockOffsetMs,
          Optional.empty());
    }

    static Result ofFailure(State state, Throwable failure) {
      return new Result(state, Optional.empty(), OptionalLong.empty(), Optional.of(failure));
    }

    /** Returns the release in the report, or the one that a refused certificate implies. */
    public Optional<String> findRelease() {
      return report
          .map(NodeReport::release)
          .or(() -> failure.flatMap(FirstReleaseException::findRelease));
    }
  }

  private final Clock clock;
  private final HttpEndpoint endpoint;

  public PeerProbe(
      Vertx vertx, Manifest manifest, Supplier<URI> url, NodeTls tls, TrusteeId peer, Clock clock) {
    this.clock = clock;

    HttpClientOptions options =
        tls.configureClient(new HttpClientOptions(), manifest.getIdentity(peer).signingKey());
    endpoint = HttpEndpoint.openNode(vertx, url.get(), options, 1).followAddress(url);
  }

  /** Returns a future that never fails. */
  public CompletableFuture<Result> probePeer() {
    return requestReport(NodeReport.PATH);
  }

  /**
   * Probes for a running node, whose {@code startNonce} lets the peer notice a second process.
   *
   * @param lastReplyMs the time in the peer's previous report, or 0
   */
  CompletableFuture<Result> probePeer(Hash startNonce, long lastReplyMs) {
    String nonceParameter = NodeReport.START_NONCE_PARAMETER + "=" + startNonce.toHex();
    String replyParameter = NodeReport.LAST_REPLY_PARAMETER + "=" + lastReplyMs;
    return requestReport(NodeReport.PATH + "?" + nonceParameter + "&" + replyParameter);
  }

  private CompletableFuture<Result> requestReport(String path) {
    long startTimeMs = clock.millis();
    return endpoint
        .get(path, NodeReport.MAXIMUM_BYTE_COUNT, REQUEST_TIMEOUT)
        .thenApply(response -> evaluateResponse(response, startTimeMs))
        .exceptionally(
            failure ->
                ElectionMismatchException.findInCauses(failure)
                    .map(mismatch -> Result.ofFailure(State.OTHER_ELECTION, mismatch))
                    .orElseGet(() -> Result.ofFailure(State.UNREACHABLE, Futures.unwrap(failure))));
  }

  @Override
  public void close() {
    endpoint.close();
  }

  private Result evaluateResponse(Response response, long startTimeMs) {
    long roundTripMs = clock.millis() - startTimeMs;
    NodeReport report = Json.decodeIgnoringUnknownKeys(response.getBody(), NodeReport.class);

    return Result.ofReport(
        report,
        roundTripMs > MAXIMUM_TIMED_ROUND_TRIP_MS
            ? OptionalLong.empty()
            : OptionalLong.of(report.timeMs() - startTimeMs - roundTripMs / 2));
  }
}
