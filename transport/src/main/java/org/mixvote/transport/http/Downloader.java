package org.mixvote.transport.http;

import io.vertx.core.Vertx;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;
import org.mixvote.transport.Futures;

/**
 * Reads public files from a web server, which may be behind caches, redirects and rate limits. It
 * makes one attempt; {@link DownloadRetrier} makes more. Blocking and thread-safe.
 */
public final class Downloader implements AutoCloseable {
  /** Describes a body with status 200 that does not have the syntax of the requested text file. */
  public static final String FOREIGN_BODY_MESSAGE =
      "the response is truncated, or an HTML page as from a firewall or a login";

  private static final int MAXIMUM_REDIRECT_COUNT = 10;
  private static final int MAXIMUM_RETAINED_ORIGIN_COUNT = 16;

  /** Servers leave these in a {@code Location}, and {@link URI} refuses them. */
  private static final Pattern UNESCAPED_CHARACTER = Pattern.compile("[ \"<>^`{|}]");

  private enum Mode {
    CACHED,
    REVALIDATED,
    MUTABLE
  }

  /** A response that asks this client to send nothing until {@code endNanos}. */
  private record Pause(HttpStatusException refusal, long endNanos) {}

  private final Vertx vertx;
  private final HttpEndpoint endpoint;
  private final Predicate<URI> redirectFilter;
  private final Map<URI, HttpEndpoint> endpointsByOrigin = new HashMap<>();
  private volatile @Nullable Pause pause;

  /** Takes over {@code endpoint}, and follows the redirects that {@code redirectFilter} accepts. */
  public Downloader(Vertx vertx, HttpEndpoint endpoint, Predicate<URI> redirectFilter) {
    this.vertx = vertx;
    this.endpoint = endpoint;
    this.redirectFilter = redirectFilter;
  }

  /** Reads an immutable file, with a {@link TransferDeadline}. */
  public byte[] downloadFile(String path, int maximumByteCount, Duration timeout)
      throws IOException {
    return download(path, BodyTarget.ofArray(maximumByteCount), timeout, Mode.CACHED);
  }

  /** Like {@link #downloadFile}, for a file whose cached absence or content is in doubt. */
  public byte[] revalidateFile(String path, int maximumByteCount, Duration timeout)
      throws IOException {
    return download(path, BodyTarget.ofArray(maximumByteCount), timeout, Mode.REVALIDATED);
  }

  /** Reads a small file that changes, so caches must revalidate it. */
  public byte[] downloadCurrentFile(String path, int maximumByteCount, Duration timeout)
      throws IOException {
    return download(path, BodyTarget.ofArray(maximumByteCount), timeout, Mode.MUTABLE);
  }

  /**
   * Like {@link #downloadCurrentFile}, for a file of any size. Writes to {@code output} block an
   * event loop. After a failure it may hold a part of the file.
   */
  public void copyCurrentFile(
      String path, long maximumByteCount, Duration timeout, OutputStream output)
      throws IOException {
    download(path, new BodyTarget(maximumByteCount, output), timeout, Mode.MUTABLE);
  }

  @Override
  public synchronized void close() {
    endpoint.close();
    endpointsByOrigin.values().forEach(HttpEndpoint::close);
  }

  private byte[] download(String path, BodyTarget bodyTarget, Duration timeout, Mode mode)
      throws IOException {
    requireNoPause();
    boolean extendsTimeout = mode != Mode.MUTABLE;
    URI url = URI.create(endpoint.getBaseUrl().toString().replaceFirst("/+$", "") + path);
    for (int redirectCount = 0; ; redirectCount++) {
      RequestOptions options = new RequestOptions();
      if (mode != Mode.CACHED) {
        options.putHeader("cache-control", "no-cache");
      }
      try {
        return redirectCount == 0
            ? awaitBody(endpoint.sendGet(options, path, bodyTarget, timeout, extendsTimeout))
            : readRedirectTarget(url, options, bodyTarget, timeout, extendsTimeout);
      } catch (HttpStatusException status) {
        recordPause(status);
        Optional<URI> target = resolveRedirect(url, status);
        if (target.isEmpty() || redirectCount == MAXIMUM_REDIRECT_COUNT) {
          throw status;
        }
        url = target.get();
      }
    }
  }

  private byte[] readRedirectTarget(
      URI url,
      RequestOptions options,
      BodyTarget bodyTarget,
      Duration timeout,
      boolean extendsTimeout)
      throws IOException {
    URI origin = URI.create(url.getScheme() + "://" + url.getRawAuthority());
    String target =
        (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
            + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
    try {
      Optional<HttpEndpoint> retained = findRetainedEndpoint(origin);
      HttpEndpoint server = retained.orElseGet(() -> HttpEndpoint.open(vertx, origin));
      try {
        return awaitBody(server.sendGet(options, target, bodyTarget, timeout, extendsTimeout));
      } finally {
        if (retained.isEmpty()) {
          server.close();
        }
      }
    } catch (MalformedDataException misconfiguration) {
      throw new IOException(origin + ": " + misconfiguration.getMessage(), misconfiguration);
    }
  }

  private synchronized Optional<HttpEndpoint> findRetainedEndpoint(URI origin) {
    return endpointsByOrigin.size() < MAXIMUM_RETAINED_ORIGIN_COUNT
        ? Optional.of(
            endpointsByOrigin.computeIfAbsent(origin, _ -> HttpEndpoint.open(vertx, origin)))
        : Optional.ofNullable(endpointsByOrigin.get(origin));
  }

  private Optional<URI> resolveRedirect(URI url, HttpStatusException status) {
    try {
      return status.getLocation().isEmpty()
          ? Optional.empty()
          : Optional.of(url.resolve(new URI(escapeLocation(status.getLocation().get()))))
              .filter(UrlAuthority::isHttpUrl)
              .filter(redirectFilter);
    } catch (URISyntaxException _) {
      return Optional.empty();
    }
  }

  private static String escapeLocation(String location) {
    return UNESCAPED_CHARACTER
        .matcher(location)
        .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
  }

  /** A replica's usual delay concerns only the refused request. */
  private void recordPause(HttpStatusException status) {
    status
        .getRetryAfter()
        .filter(delay -> delay.compareTo(HttpStatusException.RETRY_AFTER) > 0)
        .map(DownloadRetrier::limitDelay)
        .ifPresent(delay -> pause = new Pause(status, System.nanoTime() + delay.toNanos()));
  }

  /** Repeats the server's refusal, so that the caller can turn to another server meanwhile. */
  private void requireNoPause() {
    Pause current = pause;
    long remainingNanos = current == null ? 0 : current.endNanos() - System.nanoTime();
    if (current != null && remainingNanos > 0) {
      throw current.refusal().withRequestedDelay(Duration.ofNanos(remainingNanos));
    }
  }

  private static byte[] awaitBody(CompletableFuture<Response> future) throws IOException {
    try {
      Response response = Futures.await(future);
      // Status 203 comes from a proxy. The others, such as 202, 204 and 206, carry no whole file.
      if (response.getStatusCode() != 200 && response.getStatusCode() != 203) {
        throw new HttpStatusException(
            response.getStatusCode(), "http_error", "expected status 200");
      }
      return response.getBody();
    } finally {
      // Aborts the request if this thread was interrupted.
      future.cancel(false);
    }
  }
}
