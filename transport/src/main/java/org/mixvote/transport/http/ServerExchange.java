package org.mixvote.transport.http;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.transport.Futures;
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

  private static final long HTTP2_CANCEL = 8;

  private final HttpServerRequest request;
  private final TransferMonitor transferMonitor;
  private final Context context = Vertx.currentContext();
  private @Nullable Runnable permitRelease;
  private Buffer body = Buffer.buffer(0);
  private boolean isReading = true;

  ServerExchange(HttpServerRequest request, TransferMonitor transferMonitor) {
    this.request = request;
    this.transferMonitor = transferMonitor;
  }

  void serveRoute(Route route, Map<String, String> pathParameters) {
    try {
      long declaredByteCount = getDeclaredByteCount();
      requireBodyWithinLimit(route, declaredByteCount);
      if (route.maximumBodyByteCount() > SMALL_BODY_BYTE_COUNT) {
        acquirePermit(route.limit());
      }
      body = Buffer.buffer((int) declaredByteCount);
    } catch (HttpStatusException exception) {
      sendFailure(route, exception);
      return;
    }
    transferMonitor.addTransfer(this);
    request.exceptionHandler(_ -> abandonReading());
    request.handler(chunk -> appendChunk(route, chunk));
    request.endHandler(_ -> invokeHandler(route, pathParameters));
  }

  void sendResponse(Response response) {
    stopReading();
    HttpServerResponse output = request.response();
    if (output.closed()) {
      releaseResources();
      return;
    }
    if (response.getBody().length <= SMALL_BODY_BYTE_COUNT) {
      releaseResources();
    }
    transferMonitor.addTransfer(this);
    output.setStatusCode(response.getStatusCode()).putHeader("x-content-type-options", "nosniff");
    // A cache in front of a replica must not keep "absent" or any other answer that can change.
    output.putHeader("cache-control", "no-store");
    response.getHeaders().forEach(output::putHeader);
    output.end(Buffer.buffer(response.getBody())).onComplete(_ -> releaseResources());
  }

  /** Disconnects a client that sends or receives too slowly. */
  void abortTransfer() {
    stopReading();
    releaseResources();
    if (request.version() == HttpVersion.HTTP_2 && !request.response().ended()) {
      request.response().reset(HTTP2_CANCEL);
    } else {
      // HttpConnection.close() waits until the client has read everything that is queued.
      var _ = ((HttpServerConnection) request.connection()).channelHandlerContext().close();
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
      } catch (HttpStatusException exception) {
        sendFailure(route, exception);
      }
    }
  }

  private void invokeHandler(Route route, Map<String, String> pathParameters) {
    if (!isReading) {
      return;
    }
    byte[] bodyBytes = body.getBytes();
    stopReading();
    try {
      acquirePermit(route.limit());
      Future.fromCompletionStage(
              route.handler().handle(new Request(request, pathParameters, bodyBytes)), context)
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

  private void acquirePermit(RequestLimit limit) {
    if (permitRelease == null) {
      permitRelease = limit.acquirePermit(request);
    }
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
      transferMonitor.removeTransfer(this);
    }
  }

  private void releaseResources() {
    transferMonitor.removeTransfer(this);
    if (permitRelease != null) {
      permitRelease.run();
      permitRelease = null;
    }
  }
}
