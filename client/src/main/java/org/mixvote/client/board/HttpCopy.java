package org.mixvote.client.board;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.DownloadRetrier;
import org.mixvote.transport.http.Downloader;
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
 * @param downloader reads from a public URL; null for a node listener
 */
record HttpCopy(HttpEndpoint endpoint, TransferWindow uploadWindow, @Nullable Downloader downloader)
    implements BoardCopy {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /**
   * At a round trip of 40 ms, these carry entry bundles about as fast as 8 cores verify them. A
   * replica serves or queues this many downloads of one client.
   */
  static final int PUBLIC_CONNECTION_COUNT = 32;

  /** A node listener's transfer timeout. */
  static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration UPLOAD_TARGET_DURATION = Duration.ofSeconds(10);
  private static final Pattern HTML_START = Pattern.compile("\\s*<");

  HttpCopy(HttpEndpoint endpoint) {
    this(endpoint, new TransferWindow(UPLOAD_TARGET_DURATION), null);
  }

  static List<HttpCopy> openUrls(Vertx vertx, List<URI> urls) {
    // Every file is authenticated by its content, so any redirect is followed.
    return urls.stream()
        .distinct()
        .map(url -> HttpEndpoint.open(vertx, url, PUBLIC_CONNECTION_COUNT))
        .map(
            endpoint ->
                new HttpCopy(
                    endpoint,
                    new TransferWindow(UPLOAD_TARGET_DURATION),
                    new Downloader(vertx, endpoint, _ -> true)))
        .toList();
  }

  @Override
  public String getLocation(String path) {
    String baseUrl = endpoint.getBaseUrl().toString();
    return baseUrl + (baseUrl.endsWith("/") ? "" : "/") + path;
  }

  /** A cache may hold an error or a truncated body, so a failed file is revalidated once. */
  @Override
  public <T> T readResource(String path, int maximumByteCount, Decoder<T> decoder)
      throws IOException {
    try {
      return BoardCopy.super.readResource(path, maximumByteCount, decoder);
    } catch (ResourceException failure) {
      if (downloader == null) {
        throw failure;
      }
      return decodeResource(
          path,
          downloadBytes(downloader, path, maximumByteCount, /* revalidates= */ true),
          decoder);
    }
  }

  @Override
  public byte[] readBytes(String path, int maximumByteCount) throws IOException {
    if (downloader != null) {
      return downloadBytes(downloader, path, maximumByteCount, /* revalidates= */ false);
    }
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
    if (downloader == null) {
      endpoint.close();
    } else {
      downloader.close();
    }
  }

  private byte[] downloadBytes(
      Downloader source, String path, int maximumByteCount, boolean revalidates)
      throws IOException {
    byte[] bytes =
        convertFailures(
            path,
            () -> {
              if (path.equals(BoardPaths.CHECKPOINT)) {
                return source.downloadCurrentFile("/" + path, maximumByteCount, REQUEST_TIMEOUT);
              }
              return revalidates
                  ? source.revalidateFile("/" + path, maximumByteCount, REQUEST_TIMEOUT)
                  : source.downloadFile("/" + path, maximumByteCount, REQUEST_TIMEOUT);
            });
    // Binary files can start with any byte.
    if (path.equals(BoardPaths.MANIFEST)
        ? !Json.isWellFormed(bytes)
        : path.equals(BoardPaths.CHECKPOINT)
            && HTML_START.matcher(new String(bytes, StandardCharsets.ISO_8859_1)).lookingAt()) {
      throw new ResourceException(
          "file.unavailable", getLocation(path) + ": " + Downloader.FOREIGN_BODY_MESSAGE);
    }
    return bytes;
  }

  private byte[] awaitBody(String path, CompletableFuture<Response> response) throws IOException {
    try {
      return convertFailures(path, () -> Futures.await(response).getBody());
    } finally {
      // Aborts the request if this thread was interrupted.
      response.cancel(false);
    }
  }

  private byte[] convertFailures(String path, DownloadRetrier.Attempt<byte[]> request)
      throws IOException {
    try {
      return request.download();
    } catch (HttpStatusException exception) {
      int statusCode = exception.getStatusCode();
      String message =
          "%s: status %s (%s): %s"
              .formatted(
                  getLocation(path), statusCode, exception.getErrorCode(), exception.getMessage());
      // A transient status says nothing about the file, so no reader may look for a substitute.
      throw downloader != null && DownloadRetrier.isTransientStatus(statusCode)
          ? new IOException(message, exception)
          : new ResourceException(
              statusCode == 404 || statusCode == 410 ? "file.missing" : "file.unavailable",
              message,
              exception);
    } catch (IOException exception) {
      if (exception.getCause() instanceof ResponseSizeException cause) {
        throw new ResourceException(
            "file.size", getLocation(path) + ": " + cause.getMessage(), exception);
      }
      throw exception;
    }
  }
}
