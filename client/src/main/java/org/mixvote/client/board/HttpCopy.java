package org.mixvote.client.board;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.ResponseSizeException;
import org.mixvote.transport.http.TransferDeadline;

/**
 * A board at a replica or a static web server. A response with an error status becomes an
 * IOException whose cause is the {@link HttpStatusException}.
 *
 * @param uploadWindow is per replica, so that one that stalls delays no upload to another
 */
record HttpCopy(HttpEndpoint endpoint, TransferWindow uploadWindow) implements BoardCopy {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** A node listener's transfer timeout. */
  static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration UPLOAD_TARGET_DURATION = Duration.ofSeconds(10);

  HttpCopy(HttpEndpoint endpoint) {
    this(endpoint, new TransferWindow(UPLOAD_TARGET_DURATION));
  }

  static List<HttpCopy> openUrls(Vertx vertx, List<URI> urls) {
    return urls.stream()
        .distinct()
        .map(url -> new HttpCopy(HttpEndpoint.open(vertx, url)))
        .toList();
  }

  @Override
  public String getLocation(String path) {
    String baseUrl = endpoint.getBaseUrl().toString();
    return baseUrl + (baseUrl.endsWith("/") ? "" : "/") + path;
  }

  @Override
  public byte[] readBytes(String path, int maximumByteCount) throws IOException {
    // A reader awaits every copy's checkpoint, so no copy may prolong that request.
    return awaitBody(
        path,
        path.equals(BoardPaths.CHECKPOINT)
            ? endpoint.get("/" + path, maximumByteCount, REQUEST_TIMEOUT)
            : endpoint.downloadResource("/" + path, maximumByteCount, REQUEST_TIMEOUT));
  }

  /** Aborts the request once {@code cancellation} completes. Only the replica sees its progress. */
  byte[] putBytes(
      String path, byte[] body, int maximumResponseByteCount, CompletableFuture<?> cancellation)
      throws IOException {
    Duration timeout = TransferDeadline.extendTimeout(UPLOAD_TIMEOUT, body.length);
    CompletableFuture<Response> response =
        endpoint.put("/" + path, body, maximumResponseByteCount, timeout);
    var _ = cancellation.thenRun(() -> response.cancel(false));
    return awaitBody(path, response);
  }

  byte[] postBytes(String path, byte[] body, int maximumResponseByteCount, Duration timeout)
      throws IOException {
    return awaitBody(path, endpoint.post("/" + path, body, maximumResponseByteCount, timeout));
  }

  @Override
  public void close() {
    endpoint.close();
  }

  private byte[] awaitBody(String path, CompletableFuture<Response> response) throws IOException {
    try {
      return Futures.await(response).getBody();
    } catch (HttpStatusException exception) {
      throw new ResourceException(
          exception.getStatusCode() == 404 ? "file.missing" : "file.unavailable",
          "%s: status %s (%s): %s"
              .formatted(
                  getLocation(path),
                  exception.getStatusCode(),
                  exception.getErrorCode(),
                  exception.getMessage()),
          exception);
    } catch (IOException exception) {
      if (exception.getCause() instanceof ResponseSizeException cause) {
        throw new ResourceException(
            "file.size", getLocation(path) + ": " + cause.getMessage(), exception);
      }
      throw exception;
    } finally {
      // Aborts the request if this thread was interrupted.
      response.cancel(false);
    }
  }
}
