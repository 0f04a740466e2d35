package org.mixvote.node;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.replica.page.Brotli;
import org.mixvote.replica.page.PageConfiguration;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.DownloadRetrier;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/**
 * What a host gives to a voter's browser.
 *
 * @param electionId from the {@code election.json} beside the page, if that names one
 */
public record ServedPage(Optional<Hash> electionId) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Object stores answer 403 for an absent file. */
  private static final Set<Integer> ABSENCE_STATUS_CODES = Set.of(403, 404);

  private record HostConfiguration(@Nullable Hash electionId) {}

  /**
   * Fetches every file of {@code expectedPage}, and requires that the host serves the same bytes.
   */
  public static ServedPage verifyPage(URI pageUrl, VotingPage expectedPage) throws IOException {
    String path = pageUrl.getRawPath().isEmpty() ? "/" : pageUrl.getRawPath();
    String query = pageUrl.getRawQuery() == null ? "" : "?" + pageUrl.getRawQuery();
    Vertx vertx = VertxFactory.createVertx(1);
    try (HttpEndpoint host = HttpEndpoint.open(vertx, pageUrl.resolve("/"))) {
      byte[] page = fetchFile(host, path + query);
      requireEqualBrotliCopy(host, path + query, page);
      requireHash("a page", page, expectedPage.computeCoreHash());
      String directory = path.substring(0, path.lastIndexOf('/') + 1);
      for (Map.Entry<String, byte[]> file : expectedPage.listOptionalFiles().entrySet()) {
        requireHash(
            file.getKey(),
            fetchFile(host, directory + file.getKey()),
            Hash.compute(file.getValue()));
      }
      return new ServedPage(fetchElectionId(host, directory + "election.json"));
    } catch (HttpStatusException refusal) {
      throw new IOException(pageUrl + ": " + refusal.getMessage(), refusal);
    } finally {
      vertx.close();
    }
  }

  private static void requireHash(String name, byte[] bytes, Hash expectedHash) {
    Hash hash = Hash.compute(bytes);
    if (!hash.equals(expectedHash)) {
      throw new VerificationException(
          "page.hash",
          "the host serves %s with hash %s, expected %s".formatted(name, hash, expectedHash));
    }
  }

  public void requireElection(Hash expectedId) {
    if (!electionId.equals(Optional.of(expectedId))) {
      throw new VerificationException(
          "page.election_id",
          "the host serves %s, expected election %s".formatted(describeElection(), expectedId));
    }
  }

  public String describeElection() {
    return electionId.map(id -> "election " + id).orElse("no election.json with an election_id");
  }

  /** Browsers prefer this coding, for which a static host has a file of its own. */
  private static void requireEqualBrotliCopy(HttpEndpoint host, String path, byte[] page)
      throws IOException {
    Response response =
        awaitWithRetries(
            () -> host.getEncoded(path, Brotli.CODING, VotingPage.MAXIMUM_BYTE_COUNT, TIMEOUT));
    boolean isEncoded =
        response.getHeader("content-encoding").filter(Brotli.CODING::equals).isPresent();
    if (!Arrays.equals(
        isEncoded ? Brotli.decodePage(response.getBody()) : response.getBody(), page)) {
      throw new VerificationException(
          "page.hash", "the host serves another page to clients that accept Brotli");
    }
  }

  private static Optional<Hash> fetchElectionId(HttpEndpoint host, String path) throws IOException {
    try {
      byte[] bytes =
          awaitWithRetries(() -> host.get(path, PageConfiguration.MAXIMUM_BYTE_COUNT, TIMEOUT))
              .getBody();
      return Optional.ofNullable(
          Json.decodeIgnoringUnknownKeys(bytes, HostConfiguration.class).electionId());
    } catch (HttpStatusException | MalformedDataException failure) {
      if (failure instanceof HttpStatusException refusal
          && ABSENCE_STATUS_CODES.contains(refusal.getStatusCode())) {
        return Optional.empty();
      }
      throw new IOException(path + ": " + failure.getMessage(), failure);
    }
  }

  private static byte[] fetchFile(HttpEndpoint host, String path) throws IOException {
    return awaitWithRetries(() -> host.get(path, VotingPage.MAXIMUM_BYTE_COUNT, TIMEOUT)).getBody();
  }

  /** Retries rate limits and outages. Any other status is an {@link HttpStatusException}. */
  private static Response awaitWithRetries(Supplier<CompletableFuture<Response>> request)
      throws IOException {
    return new DownloadRetrier()
        .callWithRetries(
            () -> {
              try {
                return Futures.await(request.get());
              } catch (HttpStatusException status) {
                if (DownloadRetrier.isTransientStatus(status.getStatusCode())) {
                  throw new IOException("the host is unavailable: " + status.getMessage(), status);
                }
                throw status;
              }
            });
  }
}
