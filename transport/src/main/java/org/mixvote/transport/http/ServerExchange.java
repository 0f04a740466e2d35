package org.mixvote.transport.http;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxInternals;
import org.mixvote.transport.admission.AcceptedChannel;
import org.mixvote.transport.admission.Activity;
import org.mixvote.transport.admission.ClientId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response. Confined to the event loop of its connection. */
final class ServerExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerExchange.class);

  /**
   * Bodies up to this size are transferred without a permit, so that slow clients cannot occupy the
   * permits of a route. {@link TransferMonitor} bounds their number.
   */
  private static final int SMALL_BODY_BYTE_COUNT = 8192;

  /** With the page's jitter and the age of a status, this stays below the 30 s of a stale one. */
  private static final String CROWDED_POLL_INTERVAL_SECONDS = "20";

  private static final long HTTP2_CANCEL = 8;

  /** A node closes a connection on which it reads nothing, also while its own upload runs. */
  private static final long PING_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();

  private final HttpServerRequest request;
  private final TransferMonitor transferMonitor;
  private final Context context = Vertx.currentContext();
  private final AcceptedChannel channel;
  private final ClientId client;
  private @Nullable RequestLimit permitSource;
  private volatile long transferStartNanos;
  private volatile long lastReadNanos = System.nanoTime();
  private long lastPingNanos = lastReadNanos;

  /** The received part of the request's body, and then the size of the response's. */
  private volatile int transferByteCount;

  private boolean isTransferring;
  private boolean hasEnded;
  private Buffer body = Buffer.buffer(0);
  private volatile boolean isReading = true;

  ServerExchange(HttpServerRequest request, Activity activity, TransferMonitor transferMonitor) {
    this.request = request;
    this.transferMonitor = transferMonitor;
    channel =
        (AcceptedChannel)
            VertxInternals.findHandlerContext(request.connection()).orElseThrow().channel();
    client = channel.beginRequest(request.headers(), activity);
    if (activity == Activity.WATCHING && channel.isListenerCrowded()) {
      request.response().putHeader("retry-after", CROWDED_POLL_INTERVAL_SECONDS);
    }
  }

  ClientId getClient() {
    return client;
  }

  /** Returns whether the current transfer began over {@code duration} ago. Thread-safe. */
  boolean hasTransferredFor(Duration duration) {
    return System.nanoTime() - transferStartNanos > duration.toNanos();
  }

  /** Returns whether the current transfer is past its {@link TransferDeadline}. Thread-safe. */
  boolean hasTransferExpired(Duration timeout) {
    long nowNanos = System.nanoTime();
    long progressNanos = isReading ? lastReadNanos : channel.getLastWriteNanos();
    return TransferDeadline.computeRemainingNanos(
            timeout, transferByteCount, nowNanos - transferStartNanos, nowNanos - progressNanos)
        < 0;
  }

  /** Aborts the current transfer, unless it ends first. Thread-safe. */
  void revokeTransfer() {
    transferMonitor.abortTransfer(this);
  }

  void serveRoute(Route route, Map<String, String> pathParameters) {
    try {
      long declaredByteCount = getDeclaredByteCount();
      requireBodyWithinLimit(route, declaredByteCount);
      if (route.maximumBodyByteCount() > SMALL_BODY_BYTE_COUNT) {
        var _ = acquirePermit(route.limit(), /* mayWait= */ false);
      }
      body = Buffer.buffer((int) declaredByteCount);
    } catch (HttpStatusException exception) {
      sendFailure(route, exception);
      return;
    }
    startTransfer();
    request.exceptionHandler(_ -> abandonReading());
    request.handler(chunk -> appendChunk(route, chunk));
    request.endHandler(_ -> invokeHandler(route, pathParameters));
    // HTTP/1.0 has no interim responses.
    if (request.version() != HttpVersion.HTTP_1_0
        && "100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT))) {
      request.response().writeContinue();
    }
  }

  void sendResponse(Response response) {
    stopReading();
    HttpServerResponse output = request.response();
    if (output.closed()) {
      releaseResources();
      return;
    }
    transferByteCount = response.getBody().length;
    startTransfer();
    if (response.getBody().length <= SMALL_BODY_BYTE_COUNT) {
      releasePermit();
    } else if (permitSource != null) {
      permitSource.markRevocable(this);
    }
    output.setStatusCode(response.getStatusCode()).putHeader("x-content-type-options", "nosniff");
    // A cache in front of a replica must not keep "absent" or any other answer that can change.
    output.putHeader("cache-control", "no-store");
    response.getHeaders().forEach(output::putHeader);
    writeBody(response, output).onComplete(_ -> releaseResources());
  }

  private Future<Void> writeBody(Response response, HttpServerResponse output) {
    String cachedTags = request.getHeader(HttpHeaders.IF_NONE_MATCH);
    if (cachedTags != null && response.getHeader("etag").filter(cachedTags::contains).isPresent()) {
      return output.setStatusCode(304).end();
    }
    if (request.method().equals(HttpMethod.HEAD)) {
      return output.putHeader("content-length", Integer.toString(response.getBody().length)).end();
    }
    return output.end(VertxInternals.wrapBytes(response.getBody()));
  }

  /** Disconnects a client that sends or receives too slowly. Thread-safe. */
  void scheduleAbort() {
    context.runOnContext(_ -> abortTransfer());
  }

  private void abortTransfer() {
    if (!isTransferring) {
      return;
    }
    stopReading();
    releaseResources();
    if (request.version() == HttpVersion.HTTP_2 && !request.response().ended()) {
      request.response().reset(HTTP2_CANCEL);
    } else {
      channel.abortConnection();
    }
  }

  private long getDeclaredByteCount() {
    String header = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    try {
      return header == null ? 0 : Math.max(0, Long.parseLong(header));
    } catch (NumberFormatException exception) {
      throw new HttpStatusException(400, "malformed", "Content-Length is not a number: " + header);
    }
  }

  private static void requireBodyWithinLimit(Route route, long byteCount) {
    if (byteCount > route.maximumBodyByteCount()) {
      throw new HttpStatusException(
          413,
          "body_too_large",
          "the body has at least %s bytes, the limit is %s"
              .formatted(byteCount, route.maximumBodyByteCount()));
    }
  }

  private void appendChunk(Route route, Buffer chunk) {
    if (isReading) {
      try {
        requireBodyWithinLimit(route, (long) body.length() + chunk.length());
        body.appendBuffer(chunk);
        recordReadProgress();
      } catch (HttpStatusException exception) {
        sendFailure(route, exception);
      }
    }
  }

  private void recordReadProgress() {
    transferByteCount = body.length();
    lastReadNanos = System.nanoTime();
    if (request.version() == HttpVersion.HTTP_2
        && lastReadNanos - lastPingNanos > PING_INTERVAL_NANOS) {
      lastPingNanos = lastReadNanos;
      request.connection().ping(Buffer.buffer(new byte[Long.BYTES]));
    }
  }

  private void invokeHandler(Route route, Map<String, String> pathParameters) {
    if (!isReading) {
      return;
    }
    byte[] bodyBytes = body.getBytes();
    stopReading();
    try {
      Request handlerRequest = new Request(request, client, pathParameters, bodyBytes);
      if (route.method().equals(HttpMethod.GET)) {
        // A submission takes effect even if its sender leaves.
        request.response().closeHandler(_ -> handlerRequest.markAbandoned());
      }
      CompletableFuture<Response> response =
          acquirePermit(route.limit(), /* mayWait= */ true)
              .map(
                  permit ->
                      permit
                          // The limit completes it while it iterates over its queue.
                          .whenCompleteAsync(
                              (_, _) -> {}, task -> context.runOnContext(_ -> task.run()))
                          .thenCompose(_ -> route.handler().handle(handlerRequest)))
              .orElseGet(() -> route.handler().handle(handlerRequest));
      Future.fromCompletionStage(response, context)
          .onComplete(this::sendResponse, failure -> sendFailure(route, failure));
    } catch (RuntimeException exception) {
      sendFailure(route, exception);
    }
  }

  private void sendFailure(Route route, Throwable failure) {
    HttpStatusException error = translateFailure(Futures.unwrap(failure));
    if (error.getRetryAfter().isPresent()) {
      route.limit().countRefusal();
    }
    sendResponse(error.toResponse());
  }

  private HttpStatusException translateFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());

    return switch (failure) {
      case HttpStatusException exception -> exception;
      case MalformedDataException _ -> new HttpStatusException(400, "malformed", message);
      case VerificationException exception ->
          new HttpStatusException(422, exception.getCheckName(), message);
      case RejectedExecutionException _ ->
          new HttpStatusException(503, "overloaded", "the work queue for this route is full");
      case TimeoutException _ ->
          new HttpStatusException(
              503, "timeout", "the request timed out and may still take effect");
      default -> {
        LOGGER.warn("{} {} failed", request.method(), request.path(), failure);
        yield new HttpStatusException(500, "internal_error", "the cause is in the server's log");
      }
    };
  }

  private void startTransfer() {
    transferStartNanos = System.nanoTime();
    isTransferring = true;
    transferMonitor.addTransfer(this);
  }

  private void endTransfer() {
    isTransferring = false;
    transferMonitor.removeTransfer(this);
  }

  /** Returns a future if the exchange must wait for its permit. */
  private Optional<CompletableFuture<Void>> acquirePermit(RequestLimit limit, boolean mayWait) {
    if (permitSource != null) {
      return Optional.empty();
    }
    Optional<CompletableFuture<Void>> permit = limit.acquirePermit(this, mayWait);
    permitSource = limit;
    return permit;
  }

  /** A running handler keeps its permit after a disconnect, because its work continues. */
  private void abandonReading() {
    if (isReading) {
      stopReading();
      releaseResources();
    }
  }

  private void stopReading() {
    if (isReading) {
      isReading = false;
      body = Buffer.buffer(0);
      endTransfer();
    }
  }

  private void releaseResources() {
    endTransfer();
    releasePermit();
    if (!hasEnded) {
      hasEnded = true;
      channel.endRequest();
    }
  }

  private void releasePermit() {
    if (permitSource != null) {
      permitSource.releasePermit(this);
      permitSource = null;
    }
  }
}
