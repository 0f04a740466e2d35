package org.mixvote.transport.http;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** One request of an {@link HttpEndpoint} and its response. Confined to one event loop. */
final class ClientExchange {
  /** An error body is read up to this size even if the expected response is smaller. */
  private static final int MAXIMUM_ERROR_BYTE_COUNT = 65_536;

  private final URI baseUrl;
  private final RequestOptions options;
  private final BodyTarget bodyTarget;
  private final boolean extendsTimeout;
  private final ResponseProgress progress;
  private final RequestOpener opener;
  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private @Nullable HttpClientRequest openRequest;
  private @Nullable SocketAddress address;
  private long receivedByteCount;
  private long startNanos;
  private long startByteCount;
  private long timerId;

  /** With {@code extendsTimeout}, the response has a {@link TransferDeadline}. */
  ClientExchange(
      URI baseUrl,
      RequestOptions options,
      BodyTarget bodyTarget,
      boolean extendsTimeout,
      ResponseProgress progress,
      RequestOpener opener) {
    this.opener = opener;
    this.progress = progress;
    this.extendsTimeout = extendsTimeout;
    this.baseUrl = baseUrl;
    this.options = options;
    this.bodyTarget = bodyTarget;
  }

  CompletableFuture<Response> start(Context context, byte[] body, Duration timeout) {
    try {
      context.runOnContext(_ -> requestConnection(context, body, Math.max(1, timeout.toMillis())));
    } catch (RejectedExecutionException exception) {
      reportFailure(exception);
    }
    return result;
  }

  private void requestConnection(Context context, byte[] body, long timeoutMillis) {
    try {
      Vertx vertx = context.owner();
      startNanos = System.nanoTime();
      startByteCount = progress.getByteCount();
      timerId = vertx.setTimer(timeoutMillis, _ -> checkTimeout(vertx, timeoutMillis));
      Future.fromCompletionStage(result, context)
          .onComplete(
              _ -> {
                vertx.cancelTimer(timerId);
                if (openRequest != null) {
                  // On a broken connection a reset fails the other streams synchronously, so
                  // without a new task their resets would recurse until the stack overflows.
                  context.runOnContext(_ -> resetOpenRequest());
                }
              });
      opener
          .openRequest(options.setConnectTimeout(timeoutMillis), this::beginAttempt)
          .onComplete(request -> sendBody(request, body), this::reportFailure);
    } catch (IllegalStateException exception) {
      reportFailure(exception);
    }
  }

  /** Returns false if the request is abandoned. */
  private boolean beginAttempt(SocketAddress attemptAddress) {
    address = attemptAddress;
    return !result.isDone();
  }

  private void checkTimeout(Vertx vertx, long timeoutMillis) {
    long byteCount = progress.getByteCount() - startByteCount;
    if (!extendsTimeout || byteCount == 0) {
      if (byteCount == 0) {
        opener.reportFailure(address);
      }
      reportFailure(new TimeoutException("no response within " + timeoutMillis + " ms"));
      return;
    }
    long nowNanos = System.nanoTime();
    long remainingMillis =
        TimeUnit.NANOSECONDS.toMillis(
            TransferDeadline.computeRemainingNanos(
                Duration.ofMillis(timeoutMillis),
                byteCount,
                nowNanos - startNanos,
                nowNanos - progress.getLastReadNanos()));
    if (remainingMillis > 0) {
      timerId = vertx.setTimer(remainingMillis, _ -> checkTimeout(vertx, timeoutMillis));
    } else {
      reportFailure(
          new TimeoutException(
              "the response is incomplete after %s ms and %s bytes"
                  .formatted(
                      TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos), receivedByteCount)));
    }
  }

  private void sendBody(HttpClientRequest request, byte[] body) {
    openRequest = request;
    request.exceptionHandler(this::reportLostRequest);
    if (result.isDone()) {
      resetOpenRequest();
      return;
    }
    Future<HttpClientResponse> response =
        options.getMethod().equals(HttpMethod.GET)
            ? request.send()
            : request.send(Buffer.buffer(body));
    response.onComplete(this::readResponse, this::reportLostRequest);
  }

  private void readResponse(HttpClientResponse response) {
    boolean isSuccess = response.statusCode() / 100 == 2;
    long maximumByteCount = isSuccess ? bodyTarget.maximumByteCount() : MAXIMUM_ERROR_BYTE_COUNT;
    OutputStream stream = isSuccess ? bodyTarget.stream() : null;
    List<Buffer> parts = new ArrayList<>();
    response.exceptionHandler(this::reportFailure);
    response.handler(
        chunk -> {
          if (chunk.length() > maximumByteCount - receivedByteCount) {
            if (isSuccess) {
              reportFailure(
                  new ResponseSizeException("the response exceeds " + maximumByteCount + " bytes"));
            } else {
              reportStatus(response, new byte[0]);
            }
          } else {
            receivedByteCount += chunk.length();
            progress.recordBytes(chunk.length());
            if (stream == null) {
              parts.add(chunk);
            } else {
              writeChunk(stream, chunk);
            }
          }
        });
    response.endHandler(
        _ -> {
          openRequest = null;
          byte[] body = concatenateParts(parts);
          if (isSuccess) {
            Map<String, String> headers = new HashMap<>();
            response
                .headers()
                .forEach((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value));
            result.complete(new Response(response.statusCode(), headers, body));
          } else {
            reportStatus(response, body);
          }
        });
  }

  private void writeChunk(OutputStream stream, Buffer chunk) {
    try {
      if (!result.isDone()) {
        stream.write(chunk.getBytes());
      }
    } catch (IOException localFailure) {
      result.completeExceptionally(localFailure);
    }
  }

  private void reportStatus(HttpClientResponse response, byte[] body) {
    result.completeExceptionally(
        HttpStatusException.fromResponse(
            response.statusCode(), response.headers(), Buffer.buffer(body)));
  }

  /** Copies each byte once, where a growing buffer would copy it three times. */
  private static byte[] concatenateParts(List<Buffer> parts) {
    byte[] body = new byte[parts.stream().mapToInt(Buffer::length).sum()];
    int offset = 0;
    for (Buffer part : parts) {
      part.getBytes(body, offset);
      offset += part.length();
    }
    return body;
  }

  private void resetOpenRequest() {
    if (openRequest != null) {
      openRequest.cancel();
    }
  }

  private void reportLostRequest(Throwable cause) {
    if (!result.isDone() && receivedByteCount == 0) {
      opener.reportFailure(address);
    }
    reportFailure(cause);
  }

  private void reportFailure(Throwable cause) {
    if (!result.isDone()) {
      String url = baseUrl.getScheme() + "://" + baseUrl.getRawAuthority() + options.getURI();
      result.completeExceptionally(
          new RequestFailedException(
              options.getMethod()
                  + " "
                  + url
                  + opener.describeProxy()
                  + " failed: "
                  + describeFailure(cause),
              cause));
    }
  }

  /** Vert.x gives every failed handshake the same message; the reason is in its cause. */
  private static String describeFailure(Throwable failure) {
    if (failure instanceof UnknownHostException) {
      // The JVM's message for a cached failure is the bare name.
      return "cannot resolve the host " + failure.getMessage();
    }
    Throwable reason = failure instanceof SSLHandshakeException ? failure.getCause() : null;
    return Objects.requireNonNullElseGet(failure.getMessage(), failure::toString)
        + (reason == null ? "" : ": " + reason);
  }
}
