package org.mixvote.replica.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

@Timeout(120)
class LogRoutesTest {
  private static final TestElection ELECTION = new TestElection(7, 2, 3);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MAXIMUM_BYTE_COUNT = 1 << 20;

  /** Together these clients reach the public listener's limit on downloads. */
  private static final int AUDITOR_COUNT = 4;

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final Semaphore startedDownloads = new Semaphore(0);
  private final Queue<CompletableFuture<Response>> slowResponses = new ConcurrentLinkedQueue<>();

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void othersAreServedWhileFourClientsHoldAllDownloadPermits() throws InterruptedException {
    URI url = startListener(0);
    List<HttpEndpoint> auditors =
        Stream.generate(() -> HttpEndpoint.openMultiplexed(vertx, url))
            .limit(AUDITOR_COUNT)
            .toList();
    for (HttpEndpoint auditor : auditors) {
      for (int count = 0; count < ReadCapacity.REQUEST_COUNT_PER_CLIENT; count++) {
        var _ = auditor.get("/slow-download", MAXIMUM_BYTE_COUNT, TIMEOUT);
        startedDownloads.acquire();
      }
    }

    try (HttpEndpoint voter = HttpEndpoint.open(vertx, url)) {
      assertThat(voter.get("/tile/0/000.p/3", MAXIMUM_BYTE_COUNT, TIMEOUT).join().getBody())
          .hasSize(96);
      assertThatThrownBy(
              auditors.getFirst().get("/tile/0/000.p/3", MAXIMUM_BYTE_COUNT, TIMEOUT)::join)
          .hasMessageContaining("too many public_download requests");
      assertThat(voter.get("/manifest.json", MAXIMUM_BYTE_COUNT, TIMEOUT).join().getBody())
          .isEqualTo(ELECTION.getManifest().toBytes());
      assertThat(voter.get("/checkpoint", MAXIMUM_BYTE_COUNT, TIMEOUT).join().getBody())
          .asString(UTF_8)
          .contains("\n3\n");
    }
    auditors.forEach(HttpEndpoint::close);
  }

  /** Each connection from localhost is a network. */
  @Test
  void auditorGetsTheNextPermitWhileOtherNetworksHoldTheReserveToo() throws InterruptedException {
    URI url = startListener(0);
    List<HttpEndpoint> networks =
        Stream.generate(() -> HttpEndpoint.open(vertx, url)).limit(128).toList();
    for (HttpEndpoint network : networks) {
      var _ = network.get("/slow-download", 0, TIMEOUT);
    }
    startedDownloads.acquire(networks.size());

    try (HttpEndpoint auditor = HttpEndpoint.open(vertx, url)) {
      CompletableFuture<Response> tile =
          auditor.get("/tile/0/000.p/3", MAXIMUM_BYTE_COUNT, TIMEOUT);
      assertThatThrownBy(() -> tile.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      slowResponses.remove().complete(Response.ofNoContent());

      assertThat(tile.join().getBody()).hasSize(96);
    }
    networks.forEach(HttpEndpoint::close);
  }

  @Test
  void cacheRevalidatesTilesAndGetsThoseOfTheNextElection() throws Exception {
    String path = "/tile/0/000.p/3";
    URI rehearsal = startListener(0).resolve(path);
    HttpHeaders cached = sendRequest(rehearsal, "accept", "*/*").headers();
    String tag = cached.firstValue("etag").orElse("none");

    assertThat(cached.firstValue("cache-control")).contains("no-cache");
    assertThat(sendRequest(rehearsal, "if-none-match", tag).statusCode()).isEqualTo(304);
    assertThat(sendRequest(startListener(1).resolve(path), "if-none-match", tag).body())
        .hasSize(96);
  }

  @Test
  void manifestIsCompressedOnlyForClientsThatAcceptIt() throws Exception {
    URI url = startListener(0).resolve("/manifest.json");
    byte[] compressed = sendRequest(url, "accept-encoding", "br, gzip;q=0.5").body();

    assertThat(new GZIPInputStream(new ByteArrayInputStream(compressed)))
        .hasBinaryContent(ELECTION.getManifest().toBytes());
    assertThat(sendRequest(url, "accept-encoding", "gzip;q=0, br").body())
        .isEqualTo(ELECTION.getManifest().toBytes());
  }

  private static HttpResponse<byte[]> sendRequest(URI url, String header, String value)
      throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(url).header(header, value).build(),
          HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  private URI startListener(int firstTick) {
    MemoryLog log = new MemoryLog(ELECTION);
    log.appendEntries(MemoryLog.createTicks(firstTick, firstTick + 3));
    ReadCapacity capacity = ReadCapacity.createPublic();
    Router router =
        new Router()
            .addGet(
                "/slow-download",
                capacity.downloadLimit(),
                _ -> {
                  CompletableFuture<Response> response = new CompletableFuture<>();
                  slowResponses.add(response);
                  startedDownloads.release();
                  return response;
                });
    new LogRoutes(ELECTION.getManifest(), log, () -> true).addRoutes(router, capacity);
    HttpServerOptions options = new HttpServerOptions().setHost("127.0.0.1").setPort(0);
    HttpListener listener = HttpListener.start(vertx, options, router, ListenerLimits.NODE).join();
    return URI.create("http://127.0.0.1:" + listener.getPort());
  }
}
